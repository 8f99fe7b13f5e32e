package io.cleave.lab.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.kafka.RawClient;
import io.cleave.lab.kafka.Stock;
import io.cleave.server.config.Setting;
import java.io.IOException;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A node's process freezes while its machine runs on. The clients' timeouts outlast the test, so only the sentinel can free them. */
@Timeout(180)
class SentinelIT {
    private static final String TOPIC = "orders";

    @Test
    void directClientsTurnToTheHeirAndTheProcessServesAgainWhenItWakes(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        ClusterSpec spec = ClusterSpec.ofNodes(4).withMachines(4).withStoreMembers(1);
        try (Stock stock = new Stock(LocalCluster.start(folder, spec));
                var java = stock.producer(Map.of("request.timeout.ms", 200_000, "delivery.timeout.ms", 300_000));
                var consumer = stock.consumer(Map.of("request.timeout.ms", 200_000));
                Program librdkafka = Program.librdkafka(
                        stock.cluster().bootstrapServers(), "request.timeout.ms=200000,socket.timeout.ms=200000")) {
            java.send(new ProducerRecord<>(TOPIC, "before")).get();
            librdkafka.order("send " + TOPIC + " before");
            assertThat(librdkafka.order("flush")).isEqualTo("before");
            consumer.assign(List.of(Stock.partition(TOPIC)));
            consumer.seekToBeginning(consumer.assignment());
            Stock.read(consumer, count -> count >= 2);
            ServerProcess owner = stock.cluster().node(stock.ownerOf(TOPIC));
            List<ProcessHandle> sentinel =
                    ProcessHandle.of(owner.pid()).orElseThrow().children().toList();

            owner.pauseAlone();
            var append = java.send(new ProducerRecord<>(TOPIC, "java"));
            librdkafka.order("send " + TOPIC + " librdkafka");
            assertThat(append).succeedsWithin(Stock.TIMEOUT);
            assertThat(librdkafka.order("flush")).isEqualTo("librdkafka");
            await().atMost(Stock.TIMEOUT).pollInSameThread().until(() -> {
                consumer.poll(Duration.ofMillis(100));
                return consumer.position(Stock.partition(TOPIC)) == 4;
            });
            await().atMost(Stock.TIMEOUT)
                    .until(() -> !owner.folder().logged("turns others away").isEmpty());
            assertThatIOException().isThrownBy(() -> greet(owner)).isInstanceOf(SocketException.class);

            owner.resume();
            stock.cluster().awaitServing();
            await().atMost(Stock.TIMEOUT).ignoreExceptions().untilAsserted(() -> greet(owner));
            assertThat(owner.lives()).isOne();
            assertThat(java.send(new ProducerRecord<>(TOPIC, "woken")).get().offset())
                    .as("no append is stored twice")
                    .isEqualTo(4);

            assertThat(sentinel).hasSize(1).allMatch(ProcessHandle::isAlive);
            owner.kill();
            await().atMost(Stock.TIMEOUT)
                    .until(() -> sentinel.get(0).info().command().isEmpty());
        }
    }

    private static void greet(ServerProcess node) throws IOException {
        try (RawClient client = new RawClient(node.config().address(Setting.KAFKA_PORT))) {
            client.call(new ApiVersionsRequestData(), new ApiVersionsResponseData());
        }
    }
}
