package io.cleave.lab.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.CleaveClient;
import io.cleave.core.Examples;
import io.cleave.core.table.FormatLevel;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Starts this build on the frozen data folders of earlier ones, whose processes were killed. It reads everything, raises
 * the format level, writes more, is killed in turn, and reads everything again.
 */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class DataFolderIT {
    private static final Path OLDEST = Path.of("../formats/b92b4c0/data-folder.zip");
    private static final List<String> OLDEST_TOPICS = List.of("orders", "payments", "tenant-17/events.v2");
    private static final int OLDEST_RECORDS = 20;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    static List<Path> recordedClusters() throws IOException {
        return Examples.everyVersionOf(RecordedCluster.ARCHIVE);
    }

    @ParameterizedTest
    @MethodSource("recordedClusters")
    void aRecordedClusterKeepsEverything(Path archive) throws Exception {
        Path unpacked = Zips.unpack(archive, folder.resolve("unpacked"));
        List<Path> data = RecordedCluster.dataIn(unpacked);
        Properties facts = new Properties();
        try (Reader in = Files.newBufferedReader(unpacked.resolve(RecordedCluster.FACTS))) {
            facts.load(in);
        }
        try (FolderCluster cluster = new FolderCluster(folder, Build.THIS, data)) {
            cluster.open();
            try (RecordedContents contents = new RecordedContents(cluster, facts)) {
                contents.check(RecordedCluster.ROUNDS);
                raiseTheLevel(cluster, data);
                contents.writeRound(RecordedCluster.ROUNDS);
                RecordedCluster.split(cluster.admin(), RecordedContents.LONG_TOPIC);
            }
            cluster.killAll();
            cluster.open();
            try (RecordedContents contents = new RecordedContents(cluster, facts)) {
                contents.check(RecordedCluster.ROUNDS + 1);
            }
        }
    }

    /** It is one process with all three roles, and has a closed log, an open one and a deleted topic. */
    @Test
    void theFolderOfADevelopmentBuildKeepsEverything() throws Exception {
        List<Path> data = List.of(Zips.unpack(OLDEST, folder.resolve("unpacked")));
        try (FolderCluster cluster = new FolderCluster(folder, Build.THIS, data)) {
            cluster.open();
            checkAndAppend(cluster, OLDEST_RECORDS);
            raiseTheLevel(cluster, data);
            checkAndAppend(cluster, OLDEST_RECORDS + 1);
            cluster.killAll();
            cluster.open();
            checkAndAppend(cluster, OLDEST_RECORDS + 2);
        }
    }

    private static void checkAndAppend(FolderCluster cluster, int records) throws Exception {
        try (CleaveClient client = CleaveClient.connect(cluster.bootstrapServers())) {
            var values = RecordedContents.valuesOf(client, OLDEST_TOPICS);
            for (String topic : OLDEST_TOPICS) {
                assertThat(values).containsEntry(topic, RecordedContents.numbered(topic, records));
                assertThat(client.append(topic, (topic + records).getBytes(UTF_8))
                                .get())
                        .isEqualTo(records);
            }
            assertThat(client.listTopics("").get().names()).containsExactlyInAnyOrderElementsOf(OLDEST_TOPICS);
        }
        assertThat(cluster.admin().policy().splitAbove()).isEqualTo(12_345);
    }

    /** Until then the marks must let the build that wrote the folders open them again. */
    private static void raiseTheLevel(FolderCluster cluster, List<Path> data) throws IOException {
        int before = cluster.admin().format().level();
        for (Path each : data) {
            assertThat(marksIn(each)).containsExactly(markOf(before));
        }
        assertThat(cluster.admin().raiseFormatLevel(FormatLevel.newest()).level())
                .isEqualTo(FormatLevel.newest());
        for (Path each : data) {
            Awaitility.await()
                    .atMost(FolderCluster.TIMEOUT)
                    .until(() -> marksIn(each), List.of(markOf(FormatLevel.newest()))::equals);
        }
    }

    private static String markOf(int level) {
        return "format-4-level-" + level + "-r2";
    }

    private static List<String> marksIn(Path data) throws IOException {
        try (Stream<Path> files = Files.list(data)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.startsWith("format-"))
                    .toList();
        }
    }
}
