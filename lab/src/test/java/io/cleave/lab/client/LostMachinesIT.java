package io.cleave.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.client.CleaveClient;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.server.admin.api.NodeView;
import io.cleave.server.admin.api.StatusView;
import io.cleave.server.config.Setting;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Repair among real processes, with no operator. */
@Timeout(300)
class LostMachinesIT {
    private static final List<String> TOPICS =
            IntStream.range(0, 300).mapToObj(i -> "topic/" + i).toList();
    private static final int RECORDS_PER_ROUND = 10;

    /** The first records are written while there are only three nodes, so every one of their first copies is lost. */
    @Test
    void threeMachinesAreLostOneAfterAnotherAndEverythingReadsBack(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        ClusterSpec spec =
                ClusterSpec.ofNodes(3).withMachines(6).withStoreMembers(1).with(Setting.REPAIR_DELAY, "2s");
        try (LocalCluster cluster = LocalCluster.start(folder, spec);
                CleaveClient client = CleaveClient.connect(cluster.bootstrapServers())) {
            appendRound(client, 0).join();
            IntStream.range(0, 3).forEach(added -> cluster.addNode());
            cluster.awaitServing();

            for (int lost = 0; lost < 3; lost++) {
                CompletableFuture<Void> inFlight = appendRound(client, lost + 1);
                cluster.node(lost).kill();
                cluster.node(lost).emptyDisk();
                // First, since the shortage that it must see may be over before the last append is answered.
                awaitRepair(cluster, 5 - lost);
                inFlight.join();
            }

            Map<String, List<String>> read = new HashMap<>();
            client.readAll(
                            TOPICS,
                            record -> read.computeIfAbsent(record.topic(), topic -> new ArrayList<>())
                                    .add(new String(record.value(), StandardCharsets.UTF_8)))
                    .join();
            for (String topic : TOPICS) {
                assertThat(read.get(topic))
                        .isEqualTo(IntStream.range(0, 4 * RECORDS_PER_ROUND)
                                .mapToObj(n -> topic + " " + n)
                                .toList());
            }
            assertThat(cluster.processes()).noneMatch(ServerProcess::hasCrashed);
        }
    }

    private static CompletableFuture<Void> appendRound(CleaveClient client, int round) {
        return CompletableFuture.allOf(IntStream.range(round * RECORDS_PER_ROUND, (round + 1) * RECORDS_PER_ROUND)
                .boxed()
                .flatMap(n -> TOPICS.stream()
                        .map(topic -> client.append(topic, (topic + " " + n).getBytes(StandardCharsets.UTF_8))))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Goes by what an operator would see in the status. */
    private static void awaitRepair(LocalCluster cluster, int nodesLeft) {
        await().atMost(Duration.ofSeconds(30))
                .until(
                        () -> cluster.admin().status(),
                        status -> isShortOfCopies(status)
                                && status.nodes().stream()
                                                .filter(NodeView::live)
                                                .count()
                                        == nodesLeft);
        await().atMost(Duration.ofSeconds(90))
                .until(() -> cluster.admin().status(), status -> status.serving() && !isShortOfCopies(status));
    }

    private static boolean isShortOfCopies(StatusView status) {
        return status.problems().stream().anyMatch(problem -> problem.contains("copies"));
    }
}
