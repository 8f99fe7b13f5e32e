package io.cleave.lab.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import io.cleave.client.CleaveClient;
import io.cleave.core.Examples;
import io.cleave.core.table.FormatLevel;
import io.cleave.lab.command.Invocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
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
    private static final Path EMPTIED = Path.of("../formats/3aceeb6", RecordedSettings.ARCHIVE);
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
        Properties facts = RecordedCluster.factsIn(unpacked);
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

    static List<Path> recordedSettings() throws IOException {
        return Examples.everyVersionOf(RecordedSettings.ARCHIVE);
    }

    @ParameterizedTest
    @MethodSource("recordedSettings")
    void everySettingKeepsItsMeaning(Path archive) throws Exception {
        Path unpacked = Zips.unpack(archive, folder.resolve("unpacked"));
        List<Path> data = RecordedCluster.dataIn(unpacked);
        Map<String, String> expected = new TreeMap<>(Maps.fromProperties(RecordedCluster.factsIn(unpacked)));
        // Commit 3aceeb6 stored this limit as 5ad369d stored none, so it is read in the way that keeps records.
        String ambiguous = RecordedSettings.nameOf("retention.bytes", "0");
        String limit = archive.endsWith(EMPTIED.subpath(2, 4)) ? "-1" : "0";
        expected.replace(ambiguous, limit + " []");
        try (FolderCluster cluster = new FolderCluster(folder, Build.THIS, data)) {
            cluster.open();
            try (RecordedSettings settings = new RecordedSettings(cluster)) {
                assertThat(settings.shown()).containsExactlyEntriesOf(expected);
                raiseTheLevel(cluster, data);
                settings.append("second");
                expected.replaceAll((topic, shown) -> shown.replace("[first]", "[first, second]"));
                expected.replace(ambiguous, limit.equals("-1") ? "-1 [second]" : "0 []");
                // A true limit of 0 takes the new record only at the owner's next look.
                if (limit.equals("0") && expected.containsKey(ambiguous)) {
                    await().atMost(Duration.ofMinutes(1))
                            .until(() -> settings.shown()
                                    .getOrDefault(ambiguous, "0 []")
                                    .equals("0 []"));
                }
                assertThat(settings.shown()).containsExactlyEntriesOf(expected);
            }
        }
    }

    @Test
    void recordsThatAMisreadLimitHidComeBack() throws Exception {
        Path unpacked = Zips.unpack(EMPTIED, folder.resolve("unpacked"));
        String emptied = RecordedSettings.nameOf("retention.bytes", "0");
        String unharmed = RecordedSettings.nameOf("retention.bytes", "-1");
        List<String> both = List.of(emptied, unharmed);
        try (FolderCluster cluster = new FolderCluster(folder, Build.THIS, RecordedCluster.dataIn(unpacked))) {
            cluster.open();
            undelete(cluster, emptied).succeeded();
            cluster.killAll();
            cluster.open();
            try (CleaveClient client = CleaveClient.connect(cluster.bootstrapServers());
                    Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.bootstrapServers()))) {
                assertThat(RecordedContents.valuesOf(client, both))
                        .isEqualTo(Map.of(emptied, List.of("first"), unharmed, List.of("first")));
                for (String topic : both) {
                    admin.deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(1)))
                            .all()
                            .get();
                    assertThat(undelete(cluster, topic).output()).contains("can't be given back");
                }
                assertThat(RecordedContents.valuesOf(client, both)).isEmpty();
            }
        }
    }

    private static Invocation undelete(FolderCluster cluster, String topic) throws Exception {
        return Invocation.of("topic", "undelete", topic, "--bootstrap", cluster.bootstrapServers());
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
