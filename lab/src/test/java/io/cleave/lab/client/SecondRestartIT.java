package io.cleave.lab.client;

import static org.awaitility.Awaitility.await;

import io.cleave.client.CleaveClient;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.server.config.Setting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Logs that were begun without an evicted machine can be closed without it. */
@Timeout(240)
class SecondRestartIT {
    @Test
    void withOneOfThreeMachinesDownARestartedOneServesAgainWithoutIt(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        ClusterSpec spec = ClusterSpec.ofNodes(3).withStoreMembers(1).with(Setting.GRACE, "2s");
        try (LocalCluster cluster = LocalCluster.start(folder, spec);
                CleaveClient client = CleaveClient.connect(cluster.bootstrapServers());
                CheckedWriter load = new CheckedWriter(
                        client,
                        IntStream.range(0, 300).mapToObj(i -> "load-" + i).toList())) {
            load.awaitProgress();
            cluster.node(0).kill();
            load.awaitProgress();
            load.awaitProgress();

            cluster.node(1).kill();
            cluster.node(1).start();

            load.awaitProgress();
            load.awaitProgress();

            await().atMost(Duration.ofSeconds(60))
                    .until(() -> cluster.admin().status().serving());

            cluster.node(0).start();
            cluster.awaitServing();
            load.finishAndCheck();
        }
    }

    @Test
    void soDoesOneWithAStoreMemberIfItWasToldToStop(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        try (LocalCluster cluster =
                        LocalCluster.start(folder, ClusterSpec.ofAllRoles().with(Setting.GRACE, "2s"));
                CleaveClient client = CleaveClient.connect(cluster.bootstrapServers());
                CheckedWriter load = new CheckedWriter(
                        client,
                        IntStream.range(0, 300).mapToObj(i -> "load-" + i).toList())) {
            load.awaitProgress();
            cluster.node(0).kill();
            for (int restarted : List.of(1, 2)) {
                load.awaitProgress();
                load.awaitProgress();
                await().atMost(Duration.ofSeconds(60))
                        .ignoreExceptions()
                        .until(() -> cluster.admin().status().serving());

                cluster.node(restarted).stop();
                cluster.node(restarted).start();
            }
            load.awaitProgress();
            load.awaitProgress();

            cluster.node(0).start();
            cluster.awaitServing();
            load.finishAndCheck();
        }
    }
}
