package io.cleave.lab.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Phase;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.SplitOrder;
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
 * in rounds, between which come a split, a failover and an orderly restart. Then all are killed.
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

    @Test
    void record(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        Path kept = Files.createDirectories(folder.resolve("kept"));
        Build build = Build.in(Path.of(System.getProperty("record.checkout")));
        Properties facts = new Properties();
        try (FolderCluster cluster = new FolderCluster(folder, build, dataIn(kept))) {
            cluster.found();
            play(cluster, facts);
        }
        try (Writer out = Files.newBufferedWriter(kept.resolve(FACTS))) {
            facts.store(out, null);
        }
        Zips.pack(kept, Path.of(System.getProperty("record.archive")));
    }

    static List<Path> dataIn(Path folder) {
        return IntStream.range(0, NODES)
                .mapToObj(node -> folder.resolve("data-" + node))
                .toList();
    }

    private static void play(FolderCluster cluster, Properties facts) throws Exception {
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
