package io.cleave.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.client.Attempt;
import io.cleave.client.CleaveClient;
import io.cleave.client.ClientListener;
import io.cleave.client.ClientOptions;
import io.cleave.client.NewRecord;
import io.cleave.lab.Needs;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.os.Programs;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Unchanged producers write to many topics through one. */
@Timeout(180)
class CarrierIT {
    private static final int MEMBERS = 200;

    private static Stock stock;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        stock = Stock.start(folder);
    }

    @AfterAll
    static void stop() {
        if (stock != null) {
            stock.close();
        }
    }

    @Test
    void javasRecordsReachTheirMembersOnceAndInOrderThroughAMoveAndAKill() throws Exception {
        createCarrier("java.");
        List<Future<RecordMetadata>> sent = new ArrayList<>();
        CompletableFuture<Void> faults = CompletableFuture.runAsync(() -> {
            stock.move("java.");
            ServerProcess owner = stock.cluster().nodes().get(stock.ownerOf("java."));
            owner.kill();
            owner.start();
        });
        int rounds = 0;
        try (var producer = stock.producer(Map.of("compression.type", "zstd"))) {
            for (; rounds < 5 || !faults.isDone(); rounds++) {
                for (String member : membersOf("java.")) {
                    sent.add(producer.send(new ProducerRecord<>("java.", member, Integer.toString(rounds))));
                }
                producer.flush();
            }
        }
        faults.get();
        for (Future<RecordMetadata> each : sent) {
            each.get();
        }

        assertEachMemberCountsTo("java.", rounds);
    }

    @Test
    void soDoKcatsThroughAGateway() throws Exception {
        String kcat = Needs.program("kcat", "kcat");
        createCarrier("kcat.");
        String lines = IntStream.range(0, 3)
                .boxed()
                .flatMap(round -> membersOf("kcat.").stream().map(member -> member + ":" + round + "\n"))
                .collect(Collectors.joining());

        Programs.run(
                List.of(
                        kcat,
                        "-b",
                        stock.cluster().startGateway().address().toString(),
                        "-P",
                        "-t",
                        "kcat.",
                        "-K",
                        ":"),
                lines);

        assertEachMemberCountsTo("kcat.", 3);
    }

    @Test
    void soDoThoseOfCleavesClientThoughTheyAreSentBackFromItsSharedConnection() throws Exception {
        createCarrier("own.");
        Set<Attempt.Result> results = ConcurrentHashMap.newKeySet();
        ClientOptions options = ClientOptions.DEFAULTS.withListener(new ClientListener() {
            @Override
            public void attemptEnded(String topic, byte[] value, Attempt attempt, long offset) {
                results.add(attempt.result());
            }
        });
        try (CleaveClient client = CleaveClient.connect(stock.cluster().kafkaAddresses(), options)) {
            for (int round = 0; round < 3; round++) {
                NewRecord record = NewRecord.of(Integer.toString(round).getBytes(StandardCharsets.UTF_8));
                List<CompletableFuture<Long>> offsets = membersOf("own.").stream()
                        .map(member -> client.append("own.", record.withKey(member.getBytes(StandardCharsets.UTF_8))))
                        .toList();
                offsets.forEach(CompletableFuture::join);
            }
        }

        assertThat(results).contains(Attempt.Result.REFUSED);
        assertEachMemberCountsTo("own.", 3);
    }

    @Test
    void aRecordKeepsItsKeyHeadersAndTimestampAndABadKeyStoresNothing() throws Exception {
        createCarrier("kept.");
        List<Header> headers = List.of(new RecordHeader("trace", new byte[] {1, 2}));
        try (var producer = stock.producer(Map.of())) {
            for (String bad : Arrays.asList(null, "kept.", "other.1", "kept. 1")) {
                assertThatThrownBy(() -> producer.send(new ProducerRecord<>("kept.", 0, bad, "lost"))
                                .get())
                        .hasCauseInstanceOf(InvalidRecordException.class)
                        .hasMessageContaining("carrier")
                        .hasMessageContaining("key [" + bad + "]");
            }
            try (var lingering = stock.producer(Map.of("linger.ms", 60_000))) {
                var good = lingering.send(new ProducerRecord<>("kept.", 0, "kept.1", "lost"));
                var bad = lingering.send(new ProducerRecord<>("kept.", 0, "other.1", "lost"));
                lingering.flush();
                assertThatThrownBy(bad::get).hasCauseInstanceOf(InvalidRecordException.class);
                assertThatThrownBy(good::get).hasMessageContaining("part of a batch");
            }
            assertThat(producer.send(new ProducerRecord<>("kept.", 0, 1234L, "kept.1", null, headers))
                            .get()
                            .offset())
                    .isZero();
        }

        try (var consumer = stock.consumerOf(List.of("kept.1"))) {
            ConsumerRecord<String, String> read =
                    consumer.poll(Stock.TIMEOUT).iterator().next();
            assertThat(read.key()).isEqualTo("kept.1");
            assertThat(read.value()).isNull();
            assertThat(read.timestamp()).isEqualTo(1234);
            assertThat(read.headers()).containsExactlyElementsOf(headers);
        }
    }

    @Test
    void noEditMakesOrUnmakesACarrier() throws Exception {
        createCarrier("fixed.");
        try (Admin admin = stock.admin()) {
            for (AlterConfigOp.OpType operation : List.of(AlterConfigOp.OpType.SET, AlterConfigOp.OpType.DELETE)) {
                var edit = new AlterConfigOp(new ConfigEntry("carrier", "false"), operation);
                assertThatThrownBy(
                                () -> admin.incrementalAlterConfigs(Map.of(Calls.settingsOf("fixed."), List.of(edit)))
                                        .all()
                                        .get())
                        .hasCauseInstanceOf(InvalidConfigurationException.class);
            }
        }
    }

    @Test
    void aMemberGetsTheTimeThatItsCarrierHasStamped() throws Exception {
        createCarrier("stamped.", Map.of("carrier", "true", "message.timestamp.type", "LogAppendTime"));
        long told;
        try (var producer = stock.producer(Map.of())) {
            told = producer.send(new ProducerRecord<>("stamped.", 0, 1234L, "stamped.1", "value"))
                    .get()
                    .timestamp();
        }
        try (var consumer = stock.consumerOf(List.of("stamped.1"))) {
            assertThat(consumer.poll(Stock.TIMEOUT).iterator().next().timestamp())
                    .isEqualTo(told)
                    .isNotEqualTo(1234);
        }
    }

    private static void createCarrier(String name) throws Exception {
        createCarrier(name, Map.of("carrier", "true"));
    }

    private static void createCarrier(String name, Map<String, String> settings) throws Exception {
        try (Admin admin = stock.admin()) {
            admin.createTopics(List.of(new NewTopic(name, 4, (short) 3).configs(settings)))
                    .all()
                    .get();
        }
    }

    private static List<String> membersOf(String carrier) {
        return IntStream.range(0, MEMBERS).mapToObj(number -> carrier + number).toList();
    }

    private static void assertEachMemberCountsTo(String carrier, int rounds) {
        List<String> numbers =
                IntStream.range(0, rounds).mapToObj(Integer::toString).toList();
        try (var consumer = stock.consumerOf(membersOf(carrier))) {
            assertThat(consumer.endOffsets(consumer.assignment()).values()).containsOnly((long) rounds);
            assertThat(Stock.read(consumer, count -> count >= MEMBERS * rounds).values())
                    .hasSize(MEMBERS)
                    .allMatch(numbers::equals);
        }
    }
}
