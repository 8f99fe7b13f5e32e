package io.cleave.lab.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Phase;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.SplitOrder;
import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Records three nodes of another build into an archive, for {@code formats/record}. They get the {@link RecordedContents}
 * in rounds, between which come a split, a failover and an orderly restart. Then all are killed. A second archive has the
 * {@link RecordedSettings}.
 *
 * <p>The build doesn't run it, since its name is no test's. It takes two system properties: {@code record.checkout}, which is
 * built, and {@code record.archive}, which must not exist.
 */
final class RecordedCluster {
    static final String ARCHIVE = "cluster.zip";
    static final int ROUNDS = 4;

    /** What the cluster chose by itself, such as ids. It lies in the archive beside the data folders. */
    static final String FACTS = "facts.properties";

    private static final int NODES = 3;

    /** Fills a cluster, and returns the facts. */
    @FunctionalInterface
    private interface Play {
        Properties on(FolderCluster cluster) throws Exception;
    }

    @Test
    void cluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        record(folder, RecordedCluster::play);
    }

    @Test
    void settings(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        record(folder, cluster -> {
            try (RecordedSettings settings = new RecordedSettings(cluster)) {
                return settings.create();
            }
        });
    }

    private static void record(Path folder, Play play) throws Exception {
        Path kept = Files.createDirectories(folder.resolve("kept"));
        Build build = Build.in(Path.of(System.getProperty("record.checkout")));
        try (FolderCluster cluster = new FolderCluster(folder, build, dataIn(kept));
                Writer out = Files.newBufferedWriter(kept.resolve(FACTS))) {
            cluster.found();
            play.on(cluster).store(out, null);
        }
        Zips.pack(kept, Path.of(System.getProperty("record.archive")));
    }

    static Properties factsIn(Path folder) throws IOException {
        Properties facts = new Properties();
        try (Reader in = Files.newBufferedReader(folder.resolve(FACTS))) {
            facts.load(in);
        }
        return facts;
    }

    static List<Path> dataIn(Path folder) {
        return IntStream.range(0, NODES)
                .mapToObj(node -> folder.resolve("data-" + node))
                .toList();
    }

    private static Properties play(FolderCluster cluster) throws Exception {
        Properties facts = new Properties();
        try (RecordedContents contents = new RecordedContents(cluster, facts)) {
            contents.create();
            contents.writeRound(0);
            split(cluster.admin(), RecordedContents.LONG_TOPIC);
            contents.writeRound(1);

            // The first node is also the store and the coordinator.
            int victim = Math.max(
                    1,
                    cluster.admin()
                            .locate(RecordedContents.LONG_TOPIC)
                            .partition()
                            .owner());
            assertThat(cluster.admin().partitions()).anyMatch(partition -> partition.owner() == victim);
            cluster.kill(victim);
            cluster.awaitServing();
            contents.writeRound(2);
            cluster.start(victim);
            cluster.awaitServing();
            int other = NODES - victim;
            cluster.stop(other);
            cluster.start(other);
            cluster.awaitServing();
            contents.writeRound(3);
            contents.check(ROUNDS);
        }
        return facts;
    }

    static void split(AdminClient admin, String topic) {
        // A partition that is being moved can't be split yet, and has another id afterwards.
        long id = Awaitility.await()
                .atMost(FolderCluster.TIMEOUT)
                .ignoreExceptions()
                .until(
                        () -> admin.startSplit(threeWays(
                                        admin.locate(topic).partition().id()))
                                .id(),
                        started -> true);
        Awaitility.await()
                .atMost(FolderCluster.TIMEOUT)
                .until(() -> admin.split(id).phase() == Phase.DONE);
    }

    private static SplitOrder threeWays(long partition) {
        return new SplitOrder(Long.toString(partition), 3, "topics", null, null, null, null, 0, false, null, false);
    }
}
