package io.cleave.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.client.CleaveClient;
import io.cleave.core.knownbugs.KnownBug;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.server.admin.api.NodeView;
import io.cleave.server.config.Setting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Waits that the servers can't end, since the sentinel is frozen too, or isn't concerned. Each is given a few times as long as a failover takes. */
@Timeout(180)
class UnreachableOwnerIT {
    private static final String TOPIC = "orders";
    private static final String DEAD_END = "127.0.0.1:1";
    private static final Duration FAILOVERS = Duration.ofSeconds(4);

    @Test
    void aStockProducerGoesOnWaitingForAFrozenOwnerThatHasAnHeir(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        ClusterSpec spec = ClusterSpec.ofNodes(4).withMachines(4).withStoreMembers(1);
        try (Stock stock = new Stock(LocalCluster.start(folder, spec));
                CleaveClient client = CleaveClient.connect(stock.cluster().bootstrapServers());
                // Its timeout outlasts the test, however busy the machine is.
                var producer = stock.producer(Map.of("request.timeout.ms", 200_000, "delivery.timeout.ms", 300_000))) {
            producer.send(new ProducerRecord<>(TOPIC, "before")).get();
            stock.cluster().node(stock.ownerOf(TOPIC)).freeze();
            var append = producer.send(new ProducerRecord<>(TOPIC, "after"));
            client.append(TOPIC, new byte[1]).join();

            assertThat(append).failsWithin(FAILOVERS).withThrowableOfType(TimeoutException.class);
            producer.close(Duration.ZERO);
        }
    }

    @Test
    void anAppendWaitsWhenOnlyClientsCannotReachItsOwner(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        try (Stock stock = Stock.start(folder)) {
            ServerProcess node = stock.cluster().node(0);
            node.kill();
            node.reconfigure(Map.of(Setting.ADVERTISED_KAFKA, DEAD_END));
            node.start();
            await().atMost(Stock.TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> stock.cluster().admin().status().nodes().stream()
                            .anyMatch(UnreachableOwnerIT::ownsBehindTheDeadEnd));
            stock.cluster().awaitServing();
            String topic = IntStream.range(0, 100)
                    .mapToObj(i -> TOPIC + i)
                    .filter(name -> stock.ownerOf(name) == 0)
                    .findFirst()
                    .orElseThrow();

            try (var producer = stock.producer(Map.of())) {
                var append = producer.send(new ProducerRecord<>(topic, "record"));
                assertThat(append).failsWithin(FAILOVERS).withThrowableOfType(TimeoutException.class);
                KnownBug.stillShows(
                        "kb25-unreachable-owner", () -> assertThat(append).isDone());
                producer.close(Duration.ZERO);
            }
        }
    }

    private static boolean ownsBehindTheDeadEnd(NodeView node) {
        return node.live() && node.kafka().equals(DEAD_END) && node.partitions() > 0;
    }
}
