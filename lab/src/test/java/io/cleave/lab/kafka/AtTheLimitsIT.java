package io.cleave.lab.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.core.ring.Address;
import io.cleave.lab.cluster.GatewayProcess;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.command.CleaveCommand;
import io.cleave.server.kafka.wire.Api;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends every kind of request at and just past the limits, and stores the largest records in a carrier, a feed and an archive. Each request
 * is answered or loses its connection, no server fails, and what was stored outlasts a split and a failover. {@code LimitsSimulationTest}
 * fills the other kinds of item. {@code -Dlimits.seeds=100} plays more.
 */
@Timeout(1800)
class AtTheLimitsIT {
    private static final String CARRIER = "c".repeat(240);
    private static final String FEED = CARRIER + "_all";
    private static final String MEMBER = CARRIER + "m".repeat(9);
    private static final String COMPACTED = "k".repeat(249);
    private static final String LARGEST = "端".repeat((1 << 20) / 3);

    @Test
    void whateverIsAdmittedIsKept(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        try (Stock stock = Stock.start(folder)) {
            GatewayProcess gateway = stock.cluster().startGateway();
            storeTheLargestRecords(stock);
            for (int seed = 0; seed < Integer.getInteger("limits.seeds", 1); seed++) {
                sendEveryKind(
                        seed,
                        List.of(
                                gateway.address(),
                                stock.cluster().kafkaAddresses().get(seed % 3)));
            }
            List<String> names = namesIn(stock);

            stock.cutOver(stock.splitUpToCutover(FEED));
            ServerProcess owner = stock.cluster().nodes().get(stock.ownerOf(COMPACTED));
            assertThat(stock.cluster().nodes()).allMatch(ServerProcess::isRunning);
            owner.kill();
            owner.start();

            await().atMost(Stock.TIMEOUT).untilAsserted(() -> assertEachHasTheLargestRecord(stock));
            await().atMost(Stock.TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> namesIn(stock).equals(names));
            assertThat(stock.cluster().nodes()).allMatch(ServerProcess::isRunning);
            assertThat(gateway.isRunning()).isTrue();
            assertNoRequestMetABug(gateway.log());
            for (ServerProcess node : stock.cluster().nodes()) {
                assertNoRequestMetABug(node.folder().log());
            }
        }
    }

    private static void storeTheLargestRecords(Stock stock) throws Exception {
        String node = stock.cluster().kafkaAddresses().get(0).toString();
        CleaveCommand.against(stock.cluster(), 0, "family", "add", CARRIER, "--feed", "1", "--bootstrap", node);
        try (Admin admin = stock.admin();
                var producer = stock.producer(Map.of("max.request.size", 2 << 20))) {
            admin.createTopics(List.of(
                            new NewTopic(RequestsAtLimits.TOPIC, 1024, (short) 3),
                            new NewTopic(CARRIER, 1, (short) 3).configs(Map.of("carrier", "true")),
                            new NewTopic(COMPACTED, 1, (short) 3)
                                    .configs(Map.of("cleanup.policy", "compact", "segment.bytes", "14"))))
                    .all()
                    .get();
            for (String topic : List.of(CARRIER, COMPACTED, COMPACTED)) {
                producer.send(new ProducerRecord<>(topic, MEMBER, LARGEST)).get();
            }
        }
        SimpleRecord[] tooManyKeys = IntStream.rangeClosed(0, 1 << 16)
                .mapToObj(i -> new SimpleRecord((CARRIER + Integer.toString(i, 36)).getBytes(UTF_8), null))
                .toArray(SimpleRecord[]::new);
        SimpleRecord[] tooLargeAPart = {new SimpleRecord(MEMBER.getBytes(UTF_8), new byte[(1 << 20) + 1025])};
        try (RawClient client = RawClient.toOwner(stock, CARRIER)) {
            for (SimpleRecord[] records : List.of(tooManyKeys, tooLargeAPart)) {
                MemoryRecords batch =
                        MemoryRecords.withRecords(Compression.gzip().build(), records);
                assertThat(client.produce(RawClient.produceRequest(CARRIER, batch)))
                        .isEqualTo(Errors.MESSAGE_TOO_LARGE);
            }
        }
    }

    /** All at once, since some wait for seconds. */
    private static void sendEveryKind(int seed, List<Address> servers) {
        List<CompletableFuture<Void>> calls = new ArrayList<>();
        for (Api api : Api.values()) {
            byte[] frame = RequestsAtLimits.frame(api, seed);
            for (Address server : servers) {
                calls.add(CompletableFuture.runAsync(
                        () -> send(frame, server, api + ", seed " + seed), task -> new Thread(task).start()));
            }
        }
        calls.forEach(CompletableFuture::join);
    }

    /** A hang-up for a limit names a MalformedException, or the plain RuntimeException of Kafka's parser. */
    private static void assertNoRequestMetABug(Path log) throws IOException {
        assertThat(Files.readAllLines(log).stream()
                        .filter(line -> line.matches(".* v\\d+ failed: .*java\\.lang\\.(?!RuntimeException).*")))
                .isEmpty();
    }

    private static void send(byte[] frame, Address server, String what) {
        try (RawClient client = new RawClient(server)) {
            try {
                client.send(frame);
                client.receiveFrame();
            } catch (SocketException | EOFException hungUp) {
                // That is how a request is refused whose size the protocol has no error for.
            }
        } catch (IOException e) {
            throw new AssertionError(what + " got no answer from " + server, e);
        }
    }

    private static List<String> namesIn(Stock stock) throws Exception {
        try (Admin admin = stock.admin()) {
            return admin.listTopics().names().get().stream().sorted().toList();
        }
    }

    /** The compacted topic has only one once its records are in its archive. */
    private static void assertEachHasTheLargestRecord(Stock stock) {
        Map<String, Integer> ends = Map.of(CARRIER, 1, MEMBER, 1, FEED, 1, COMPACTED, 2);
        List<String> topics = new ArrayList<>();
        try (var consumer = stock.consumerOf(List.copyOf(ends.keySet()))) {
            while (ends.entrySet().stream()
                    .anyMatch(end -> consumer.position(Stock.partition(end.getKey())) < end.getValue())) {
                consumer.poll(Duration.ofMillis(100))
                        .forEach(record ->
                                topics.add(record.value().equals(LARGEST) ? record.topic() : "a wrong value"));
            }
        }
        assertThat(topics).containsExactlyInAnyOrderElementsOf(ends.keySet());
    }
}
