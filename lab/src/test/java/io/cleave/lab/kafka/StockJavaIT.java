package io.cleave.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.cleave.client.CleaveClient;
import io.cleave.client.NewRecord;
import io.cleave.client.TopicRecord;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class StockJavaIT {
    private static final List<String> CODECS = List.of("none", "gzip", "snappy", "lz4", "zstd");

    private static Stock stock;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        stock = Stock.start(folder);
    }

    @AfterAll
    static void stop() {
        stock.close();
    }

    @Test
    void keysHeadersAndTimestampsPassBetweenCleavesClientAndKafkas() throws Exception {
        byte[] large = new byte[CleaveClient.MAX_VALUE_BYTES - 100];
        List<NewRecord> records = List.of(
                NewRecord.of(bytes("old")).withTimestamp(1_000),
                NewRecord.of(bytes("full"))
                        .withKey(bytes("key"))
                        .withHeader("größe", bytes("1"))
                        .withHeader("größe", null)
                        .withTimestamp(4_000_000_000_000L),
                NewRecord.of(bytes("empty key")).withKey(new byte[0]).withTimestamp(0),
                NewRecord.of(bytes("large")).withHeader("large", large).withTimestamp(2_000));
        try (CleaveClient client = CleaveClient.connect(stock.cluster().bootstrapServers());
                var producer = stock.producer(Map.of("max.request.size", 2 << 20))) {
            records.stream().map(each -> client.append("fields", each)).toList().forEach(CompletableFuture::join);

            try (var consumer = stock.consumerOf(List.of("fields"))) {
                while (consumer.position(Stock.partition("fields")) < records.size()) {
                    for (var read : consumer.poll(Duration.ofMillis(100))) {
                        producer.send(new ProducerRecord<>(
                                        "copied", 0, read.timestamp(), read.key(), read.value(), read.headers()))
                                .get();
                    }
                }
                assertThat(consumer.offsetsForTimes(Map.of(Stock.partition("fields"), 1_001L))
                                .values())
                        .singleElement()
                        .matches(found -> found.offset() == 1);
            }

            List<TopicRecord> copied = new CopyOnWriteArrayList<>();
            client.readAll(List.of("copied"), copied::add).get();
            assertThat(copied)
                    .usingRecursiveFieldByFieldElementComparatorOnFields("key", "value", "headers")
                    .isEqualTo(records);
            assertThat(copied)
                    .extracting(TopicRecord::timestamp)
                    .containsExactly(1_000L, 4_000_000_000_000L, 0L, 2_000L);
        }
    }

    private static byte[] bytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    @Test
    void everyCodecIsWrittenAndTailedThroughASplit() throws Exception {
        List<String> topics = stock.topicsBeside("live", "tenant/a:", 60);
        AtomicBoolean splitDone = new AtomicBoolean();
        AtomicInteger rounds = new AtomicInteger();
        ExecutorService threads = Executors.newCachedThreadPool();
        try (var consumer = stock.consumerOf(topics)) {
            Future<?> writer = threads.submit(() -> writeUntil(splitDone, topics, rounds));
            Future<Map<String, List<String>>> reader = threads.submit(() ->
                    Stock.read(consumer, count -> writer.isDone() && count >= rounds.get() * topics.size()));

            awaitMoreRounds(rounds);
            stock.cutOver(stock.splitUpToCutover(topics.get(0)));
            awaitMoreRounds(rounds);
            splitDone.set(true);

            writer.get();
            List<String> written = IntStream.range(0, rounds.get())
                    .mapToObj(StockJavaIT::value)
                    .toList();
            assertThat(reader.get())
                    .hasSize(topics.size())
                    .allSatisfy((topic, values) -> assertThat(values).isEqualTo(written));
            assertThat(consumer.endOffsets(consumer.assignment()).values()).containsOnly((long) written.size());
            assertThat(topics.stream().map(stock::ownerOf).distinct()).hasSize(2);
        } finally {
            threads.shutdownNow();
        }
    }

    @Test
    void topicsDeletedInMidSplitStayDeleted() throws Exception {
        List<String> topics = stock.topicsBeside("doomed", "doomed-", 40);
        List<String> deleted =
                IntStream.range(0, 20).mapToObj(i -> topics.get(2 * i)).toList();
        List<String> recreated = deleted.subList(0, 10);
        try (Admin admin = stock.admin()) {
            write(topics, "old");
            long split = stock.splitUpToCutover(topics.get(0));
            admin.deleteTopics(deleted).all().get();
            write(recreated, "new");
            stock.cutOver(split);

            Set<String> left = admin.listTopics().names().get();
            assertThat(left).doesNotContainAnyElementsOf(deleted.subList(10, 20));
            List<String> kept = topics.stream().filter(left::contains).toList();
            try (var consumer = stock.consumerOf(kept)) {
                assertThat(Stock.read(consumer, count -> count >= 30))
                        .hasSize(30)
                        .allSatisfy((topic, values) ->
                                assertThat(values).containsExactly(recreated.contains(topic) ? "new" : "old"));
            }
        }
    }

    @Test
    void aProducerCarriesOnAfterItsTopicIsDeleted() throws Exception {
        try (var producer = stock.producer(Map.of());
                Admin admin = stock.admin()) {
            producer.send(new ProducerRecord<>("reborn", "old")).get();
            admin.deleteTopics(List.of("reborn")).all().get();

            assertThat(producer.send(new ProducerRecord<>("reborn", "new"))
                            .get()
                            .offset())
                    .isZero();
        }
    }

    @Test
    void aProducerIsToldWhichTopicHasItsNamesHash() throws Exception {
        String elder = "twin-1fe54fabc1cd57ce";
        String younger = "twin-4a1b8c3e48690fab";
        try (var producer = stock.producer(Map.of())) {
            producer.send(new ProducerRecord<>(elder, "kept")).get();

            assertThatThrownBy(producer.send(new ProducerRecord<>(younger, "refused"))::get)
                    .hasMessageContaining("the same hash as the topic " + elder);
        }
    }

    @Test
    void anAdminCreatesDescribesAndDeletesTopics() throws Exception {
        try (Admin admin = stock.admin()) {
            List<NewTopic> made = List.of(new NewTopic("made", 1, (short) 3));
            admin.createTopics(made, new CreateTopicsOptions().validateOnly(true))
                    .all()
                    .get();
            admin.createTopics(made).all().get();

            assertThat(admin.describeCluster().nodes().get()).hasSize(3);
            assertThat(describe(admin, "made").get().values())
                    .flatMap(topic -> topic.partitions())
                    .extracting(partition -> partition.leader().id())
                    .containsExactly(stock.ownerOf("made"));
            assertFails(admin.createTopics(made).all(), TopicExistsException.class);
            assertFails(
                    admin.createTopics(List.of(new NewTopic("wide", 2000, (short) 3)))
                            .all(),
                    InvalidPartitionsException.class);
            assertFails(
                    admin.createTopics(List.of(new NewTopic("a b", 1, (short) 3)))
                            .all(),
                    InvalidTopicException.class);

            admin.deleteTopics(List.of("made")).all().get();
            assertFails(admin.deleteTopics(List.of("made")).all(), UnknownTopicOrPartitionException.class);
            assertFails(describe(admin, "made"), UnknownTopicOrPartitionException.class);
        }
    }

    @Test
    void offsetsAreFoundByTime() throws Exception {
        try (var producer = stock.producer(Map.of("compression.type", "lz4", "linger.ms", 1000));
                Admin admin = stock.admin()) {
            for (long[] batch : new long[][] {{100, 300}, {200, 900, 500}, {600}}) {
                LongStream.of(batch).forEach(time -> producer.send(new ProducerRecord<>("timed", 0, time, "k", "v")));
                producer.flush();
            }

            assertThat(offset(admin, OffsetSpec.earliest())).isEqualTo(0);
            assertThat(offset(admin, OffsetSpec.latest())).isEqualTo(6);
            assertThat(offset(admin, OffsetSpec.forTimestamp(150))).isEqualTo(1);
            assertThat(offset(admin, OffsetSpec.forTimestamp(301))).isEqualTo(3);
            assertThat(offset(admin, OffsetSpec.forTimestamp(901))).isEqualTo(-1);
            assertThat(offset(admin, OffsetSpec.maxTimestamp())).isEqualTo(3);
        }
    }

    @Test
    void weakerAcksAndTheLargestRecordsWork() {
        String large = "x".repeat(1_000_000);
        for (String acks : List.of("0", "1")) {
            try (var producer = stock.producer(Map.of("acks", acks));
                    var consumer = stock.consumerOf(List.of("acks" + acks))) {
                IntStream.range(0, 5).forEach(i -> producer.send(new ProducerRecord<>("acks" + acks, large)));
                assertThat(Stock.read(consumer, count -> count >= 5))
                        .containsEntry("acks" + acks, Collections.nCopies(5, large));
            }
        }
    }

    @Test
    void tooLongATransactionFailsInsteadOfHanging() {
        try (var producer = stock.producer(Map.of("transactional.id", "t", "transaction.timeout.ms", 3_600_001))) {
            assertThatThrownBy(producer::initTransactions).hasStackTraceContaining("transaction timeout is larger");
        }
    }

    /** Each round gives every topic a record, and each topic keeps to one codec's producer. */
    private static Integer writeUntil(AtomicBoolean stop, List<String> topics, AtomicInteger rounds) throws Exception {
        List<KafkaProducer<String, String>> producers = CODECS.stream()
                .map(codec -> stock.producer(Map.of("compression.type", codec, "linger.ms", 0)))
                .toList();
        List<Future<RecordMetadata>> sent = new ArrayList<>();
        try {
            for (; !stop.get(); rounds.incrementAndGet()) {
                for (int i = 0; i < topics.size(); i++) {
                    sent.add(producers
                            .get(i % CODECS.size())
                            .send(new ProducerRecord<>(topics.get(i), value(rounds.get()))));
                }
                Thread.sleep(2);
            }
            for (int i = 0; i < sent.size(); i++) {
                assertThat(sent.get(i).get().offset()).isEqualTo(i / topics.size());
            }
            return sent.size();
        } finally {
            producers.forEach(KafkaProducer::close);
        }
    }

    private static void awaitMoreRounds(AtomicInteger rounds) {
        int target = rounds.get() + 200;
        await().atMost(Stock.TIMEOUT).until(() -> rounds.get() >= target);
    }

    private static String value(int round) {
        return "record " + round;
    }

    private static void write(List<String> topics, String value) throws Exception {
        try (var producer = stock.producer(Map.of())) {
            for (String topic : topics) {
                producer.send(new ProducerRecord<>(topic, value)).get();
            }
        }
    }

    /** Asks again while the owner is slow to say, which Kafka's admin client leaves to its caller. */
    private static Future<Map<String, TopicDescription>> describe(Admin admin, String topic) {
        return await().atMost(Stock.TIMEOUT)
                .until(
                        () -> admin.describeTopics(List.of(topic)).allTopicNames(),
                        answer -> !(catchThrowable(answer::get) instanceof ExecutionException failed
                                && failed.getCause() instanceof LeaderNotAvailableException));
    }

    private static long offset(Admin admin, OffsetSpec spec) throws Exception {
        var timed = Stock.partition("timed");
        return admin.listOffsets(Map.of(timed, spec))
                .partitionResult(timed)
                .get()
                .offset();
    }

    private static void assertFails(Future<?> result, Class<? extends Throwable> cause) {
        assertThatThrownBy(result::get).hasCauseInstanceOf(cause);
    }
}
