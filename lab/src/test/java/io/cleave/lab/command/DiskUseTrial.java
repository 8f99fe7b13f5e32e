package io.cleave.lab.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.CleaveClient;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.kafka.Stock;
import io.cleave.server.config.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Takes over three minutes, so the build leaves it out: {@code mvn -Dquick verify -Dtest=none -Dit.test=DiskUseTrial}. */
class DiskUseTrial {
    private static final int KEYS = 50;
    private static final String VALUE = "x".repeat(100_000);
    private static final long BYTES_PER_SECOND = (long) KEYS * VALUE.length();
    private static final List<String> ORDINARY =
            IntStream.range(0, 100).mapToObj(i -> "ordinary-" + i).toList();

    @Test
    void aBusyChangelogsDiskUseLevelsOffAndTheNewestBackupStaysGood(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        ClusterSpec spec =
                ClusterSpec.ofNodes(3).withStoreMembers(1).withPartitions(3).with(Setting.RETENTION, "10m");
        try (Stock stock = new Stock(LocalCluster.start(folder, spec))) {
            LocalCluster cluster = stock.cluster();
            String backup = folder.resolve("table.backup").toString();
            String config = "--config=" + cluster.node(0).folder().configFile();
            try (Admin admin = stock.admin();
                    CleaveClient client = CleaveClient.connect(cluster.bootstrapServers())) {
                admin.createTopics(List.of(
                                new NewTopic("changelog", 3, (short) 3).configs(Map.of("cleanup.policy", "compact"))))
                        .all()
                        .get();
                ORDINARY.forEach(topic -> client.append(topic, new byte[100]).join());
            }

            overwriteKeys(stock, 130);
            assertThat(diskBytes(cluster)).as("with what compaction writes").isLessThan(100 * BYTES_PER_SECOND);
            Invocation.of("table", "backup", backup, config).succeeded();
            overwriteKeys(stock, 50);

            cluster.coordinators().forEach(ServerProcess::kill);
            cluster.nodes().forEach(ServerProcess::kill);
            cluster.processes().forEach(process -> process.reconfigure(Map.of(Setting.STORE_ROOT, "/after-the-loss")));
            System.out.println(Invocation.of("table", "restore", backup, config, "--accept-loss")
                    .succeeded()
                    .output());
            cluster.processes().forEach(ServerProcess::start);
            cluster.awaitServing();
            try (CleaveClient client = CleaveClient.connect(cluster.bootstrapServers())) {
                assertThat(ORDINARY)
                        .allMatch(topic -> client.read(topic, 0).join().size() == 1);
            }
        }
    }

    private static void overwriteKeys(Stock stock, int seconds) throws InterruptedException {
        try (var producer = stock.producer(Map.of())) {
            for (int second = 0; second < seconds; second++) {
                for (int key = 0; key < KEYS; key++) {
                    var unused = producer.send(new ProducerRecord<>("changelog", "key-" + key, VALUE));
                    Thread.sleep(1000 / KEYS);
                }
                if (second % 10 == 0) {
                    System.out.println(diskBytes(stock.cluster()) / 1_000_000 + " MB, "
                            + stock.cluster().admin().retention());
                }
            }
        }
    }

    private static long diskBytes(LocalCluster cluster) {
        return cluster.admin().status().nodes().get(0).disk().recordBytes();
    }
}
