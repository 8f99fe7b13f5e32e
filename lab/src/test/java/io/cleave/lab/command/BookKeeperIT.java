package io.cleave.lab.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cleave.client.CleaveClient;
import io.cleave.core.table.EngineKind;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.monitoring.Prometheus;
import io.cleave.server.admin.api.RetentionOrder;
import io.cleave.server.config.Setting;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A cluster on stock bookies, each a process of its own. */
class BookKeeperIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @Test
    void keepsEveryPromiseOverTlsWhileBookiesFail(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        Path report = folder.resolve("bookie-loss.json");

        Invocation run = Invocation.of(
                "lab",
                "run",
                "../workloads/ci/bookie-loss.yaml",
                "--engine=bookkeeper",
                "--secure",
                "--report=" + report);

        assertThat(run.succeeded().output()).contains("pause: bookie-").doesNotContain("ended by itself");
        assertThat(report).content().containsPattern("\"ok\" ?: ?true");
    }

    @Test
    void anOperatorsMistakesAreNamedAndLoseNothing(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        ClusterSpec spec = ClusterSpec.ofNodes(3).withStoreMembers(1).withPartitions(3);
        try (LocalCluster cluster = LocalCluster.start(folder, spec.withEngine(EngineKind.BOOKKEEPER));
                CleaveClient client = CleaveClient.connect(cluster.bootstrapServers())) {
            client.append("orders", new byte[100]).join();
            assertThat(cluster.node(0).folder().data().resolve("bookie")).doesNotExist();
            assertThat(metricsOf(cluster.node(0))).containsPattern("cleave_bookkeeper_connected.* 1");
            assertThatThrownBy(() -> cluster.admin().setRetention(new RetentionOrder(null, 1L << 30, true, false)))
                    .hasMessageContaining("log.engine=bookkeeper");
            aBackupThatLacksBookKeepersMetadataIsRefused(cluster.node(0), folder.resolve("table.backup"));

            try (Prometheus prometheus = new Prometheus(folder, cluster)) {
                tooFewBookiesHoldAppendsUp(cluster, client, prometheus);
            }
            aNodeWithAnotherEngineStops(cluster.node(0));

            assertThat(client.append("orders", new byte[100]).get(2, TimeUnit.MINUTES))
                    .isEqualTo(2);
        }
    }

    private static void aBackupThatLacksBookKeepersMetadataIsRefused(ServerProcess node, Path file) throws Exception {
        String config = "--config=" + node.folder().configFile();

        assertThat(Invocation.of("table", "backup", file.toString(), config).output())
                .contains("no backup was taken", "--store-stays");
        assertThat(file).doesNotExist();
        assertThat(Invocation.of("table", "forget-backup", config).succeeded().output())
                .contains("knows of no backup");
        Invocation.of("table", "backup", file.toString(), config, "--store-stays")
                .succeeded();
    }

    private static void tooFewBookiesHoldAppendsUp(LocalCluster cluster, CleaveClient client, Prometheus prometheus)
            throws Exception {
        List<ServerProcess> lost =
                cluster.bookies().subList(1, cluster.bookies().size());
        lost.forEach(ServerProcess::kill);
        lost.forEach(ServerProcess::awaitExit);
        CompletableFuture<?> waiting = client.append("orders", new byte[100]);
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(cluster.admin().status().problems())
                        .anyMatch(problem -> problem.contains("has 1 writable bookies, and a ledger needs 3")));
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(prometheus.firingAlerts())
                        .contains("CleaveIsDownToOneCopy")
                        .anyMatch(alert -> alert.startsWith("CleaveLogIsStalled")));
        assertThat(waiting).isNotDone();

        lost.forEach(ServerProcess::start);
        waiting.get(2, TimeUnit.MINUTES);
        await().atMost(TIMEOUT).untilAsserted(() -> {
            assertThat(cluster.admin().status().problems()).isEmpty();
            assertThat(prometheus.firingAlerts()).isEmpty();
        });
    }

    private static void aNodeWithAnotherEngineStops(ServerProcess node) {
        node.kill();
        node.reconfigure(Map.of(Setting.LOG_ENGINE, "builtin"));
        node.start();
        await().atMost(TIMEOUT).until(node::hasCrashed);
        assertThat(node.folder().logged("was founded with log.engine=bookkeeper"))
                .isNotEmpty();
    }

    private static String metricsOf(ServerProcess process) throws IOException {
        URI metrics = URI.create("http://127.0.0.1:" + process.host().metricsPort() + "/metrics");
        try (InputStream in = metrics.toURL().openStream()) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
