package io.cleave.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.client.CleaveClient;
import io.cleave.client.Tail;
import io.cleave.client.TopicRecord;
import io.cleave.lab.command.Invocation;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What each kind of reader is shown of transactions. */
class CommittedReadsIT {
    private static final Map<String, Object> COMMITTED = Map.of("isolation.level", "read_committed");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path folder;

    private static Stock stock;
    private static String gateway;

    @BeforeAll
    static void start() {

        stock = Stock.start(folder);
        gateway = stock.cluster().startGateway().address().toString();
    }

    @AfterAll
    static void stop() {

        stock.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReaderWaitsAtAnOpenTransactionThroughAMoveAndSkipsWhatIsAborted(boolean viaGateway) throws Exception {
        String topic = "waits-" + viaGateway;
        String servers = viaGateway ? gateway : stock.cluster().bootstrapServers();
        try (var first = producer(servers, topic + "-1");
                var second = producer(servers, topic + "-2");
                Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
            begin(first, topic, "a", "before");
            first.commitTransaction();
            begin(first, topic, "b", "slow");
            begin(second, topic, "c", "aborted");
            second.abortTransaction();
            begin(second, topic, "d", "quick");
            second.commitTransaction();
            try (var reader = consumer(servers, topic, COMMITTED);
                    var dirty = consumer(servers, topic, Map.of())) {
                assertThat(readTo(7, dirty)).containsExactly("before", "slow", "aborted", "quick");
                assertThat(readTo(2, reader)).containsExactly("before");
                stock.move(topic);
                assertThat(reader.poll(Duration.ofSeconds(1))).isEmpty();
                assertThat(reader.endOffsets(reader.assignment())).containsValue(2L);
                assertThat(dirty.endOffsets(dirty.assignment())).containsValue(7L);
                assertThat(admin.describeProducers(reader.assignment())
                                .partitionResult(Stock.partition(topic))
                                .get()
                                .activeProducers())
                        .extracting(ProducerState::currentTransactionStartOffset)
                        .containsExactlyInAnyOrder(OptionalLong.of(2), OptionalLong.empty());

                first.commitTransaction();

                assertThat(readTo(8, reader)).containsExactly("slow", "quick");
            }
            try (var batchByBatch = consumer(
                    servers, topic, Map.of("isolation.level", "read_committed", "max.partition.fetch.bytes", 1))) {
                assertThat(readTo(8, batchByBatch)).containsExactly("before", "slow", "quick");
            }
        }
    }

    @Test
    void cleavesOwnReadersGetOnlyCommittedRecords() throws Exception {
        String topic = "own";
        String servers = stock.cluster().bootstrapServers();
        List<String> tailed = new CopyOnWriteArrayList<>();
        List<String> read = new CopyOnWriteArrayList<>();
        try (var producer = producer(servers, topic);
                CleaveClient client = CleaveClient.connect(servers);
                Tail tail = client.tail(record -> tailed.add(valueOf(record)))) {
            tail.follow(topic, 0);
            begin(producer, topic, "a", "aborted");
            producer.abortTransaction();
            begin(producer, topic, "a", "one");
            producer.commitTransaction();
            begin(producer, topic, "a", "two");

            client.readAll(List.of(topic), record -> read.add(valueOf(record))).get();
            assertThat(read).containsExactly("one");
            assertThat(client.read(topic, 3).get()).isEmpty();
            assertThat(Invocation.of("topic", "consume", topic, "--bootstrap", servers)
                            .succeeded()
                            .output())
                    .endsWith("one\n")
                    .doesNotContain("aborted");

            producer.commitTransaction();

            await().atMost(Stock.TIMEOUT).until(() -> tailed.contains("two"));
            assertThat(tailed).containsExactly("one", "two");
        }
    }

    @Test
    void aGatewayOrClientFromBeforeTransactionsIsRefusedTheirBatches() throws Exception {
        String topic = "old-reader";
        try (var producer = producer(stock.cluster().bootstrapServers(), topic)) {
            begin(producer, topic, "a", "aborted");
            producer.abortTransaction();
        }
        try (RawClient old = new RawClient(stock.cluster().kafkaAddresses().get(stock.ownerOf(topic)))) {
            var answer = old.call(
                            RawClient.onRing(0, RawClient.fetchRequest(List.of(topic), 0)), new FetchResponseData())
                    .responses()
                    .get(0)
                    .partitions()
                    .get(0);

            assertThat(Errors.forCode(answer.errorCode())).isEqualTo(Errors.UNSUPPORTED_VERSION);
            assertThat(answer.records().sizeInBytes()).isZero();
        }
    }

    @Test
    void compactionLetsNeitherAnAbortedNorAnOpenValueReplaceACommittedOne() throws Exception {
        String topic = "compacted";
        String servers = stock.cluster().bootstrapServers();
        try (var producer = producer(servers, topic);
                Admin admin = stock.admin()) {
            admin.createTopics(List.of(new NewTopic(topic, 1, (short) 3)
                            .configs(Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "1"))))
                    .all()
                    .get();
            for (String value : List.of("old", "committed")) {
                begin(producer, topic, "key", value);
                producer.commitTransaction();
            }
            begin(producer, topic, "key", "aborted");
            producer.abortTransaction();
            begin(producer, topic, "key", "open");

            await().atMost(Stock.TIMEOUT).untilAsserted(() -> {
                try (var dirty = consumer(servers, topic, Map.of())) {
                    assertThat(readTo(7, dirty)).containsExactly("committed", "open");
                }
            });
            try (var reader = consumer(gateway, topic, COMMITTED)) {
                assertThat(readTo(6, reader)).containsExactly("committed");
                producer.abortTransaction();
                assertThat(readTo(8, reader)).isEmpty();
            }
        }
    }

    private static KafkaProducer<String, String> producer(String servers, String id) {
        KafkaProducer<String, String> producer =
                stock.producer(Map.of("bootstrap.servers", servers, "transactional.id", id));
        producer.initTransactions();
        return producer;
    }

    private static void begin(KafkaProducer<String, String> producer, String topic, String key, String value)
            throws Exception {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(topic, key, value)).get();
    }

    private static KafkaConsumer<String, String> consumer(String servers, String topic, Map<String, Object> settings) {
        Map<String, Object> all = new HashMap<>(settings);
        all.put("bootstrap.servers", servers);
        KafkaConsumer<String, String> consumer = stock.consumer(all);
        consumer.assign(List.of(Stock.partition(topic)));
        consumer.seek(Stock.partition(topic), 0);
        return consumer;
    }

    private static List<String> readTo(long position, KafkaConsumer<String, String> consumer) {
        List<String> values = new ArrayList<>();
        await().atMost(Stock.TIMEOUT)
                .pollInSameThread()
                .pollInterval(Duration.ofMillis(1))
                .until(() -> {
                    consumer.poll(Duration.ofMillis(50)).forEach(record -> values.add(record.value()));
                    return consumer.position(consumer.assignment().iterator().next()) >= position;
                });
        return values;
    }

    private static String valueOf(TopicRecord record) {
        return new String(Objects.requireNonNull(record.value()), StandardCharsets.UTF_8);
    }
}
