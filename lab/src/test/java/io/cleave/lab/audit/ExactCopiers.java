package io.cleave.lab.audit;

import io.cleave.lab.os.Threads;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * A group whose members copy a topic in transactions. Some stall until their partitions have gone to others, and then try to
 * commit. The copy must equal the original.
 */
final class ExactCopiers {
    private static final String COPY = "copy";
    private static final List<TopicPartition> SOURCES = TransactionAudit.partitionsOf(TransactionHistory.WHOLE);
    private static final int POLL_INTERVAL_MS = 4000;

    private final Stage stage;
    private final Workers members;
    private final AtomicInteger commits = new AtomicInteger();
    private final AtomicInteger failures = new AtomicInteger();

    ExactCopiers(Stage stage) {
        this.stage = stage;
        members = new Workers(stage.evidence);
    }

    void start(AdminSession admin) throws Exception {
        admin.create(new NewTopic(COPY, SOURCES.size(), (short) 3).configs(Map.of("retention.ms", "-1")));
        for (int i = 0; i < 3; i++) {
            String id = "copier-" + i;
            StockClients way = i == 0 ? stage.direct : stage.gateway;
            members.repeat(id, 100, () -> copyUntilAnError(way, id));
        }
    }

    /** Call it once the original has stopped growing. */
    void finish() throws IOException, InterruptedException {
        List<TopicPartition> copies = SOURCES.stream()
                .map(source -> new TopicPartition(COPY, source.partition()))
                .toList();
        try (Contents original = new Contents(SOURCES);
                Contents copy = new Contents(copies)) {
            // A transaction that is left to time out hides all that follows it, for longer than a poll waits.
            Map<TopicPartition, Long> ends = uncommittedEnds();
            Threads.await(Duration.ofSeconds(60), Duration.ZERO, () -> !original.poll() && original.hasReached(ends));
            Threads.await(Duration.ofSeconds(60), Duration.ZERO, () -> !copy.poll() && copy.count >= original.count);
            members.finish();
            Threads.await(Duration.ofSeconds(10), Duration.ZERO, () -> !copy.poll());
            stage.evidence.tell("the group copied %d of %d records, in %d commits and with %d errors"
                    .formatted(copy.count, original.count, commits.get(), failures.get()));
            if (original.count == 0 || !copy.names.equals(original.names)) {
                stage.evidence.complain("inexact copy: it differs from the original");
            }
        }
    }

    private Map<TopicPartition, Long> uncommittedEnds() throws IOException {
        try (var consumer = stage.gateway.consumer(Map.of("isolation.level", "read_uncommitted"))) {
            return consumer.endOffsets(SOURCES);
        }
    }

    private void copyUntilAnError(StockClients way, String id) throws IOException {
        Properties settings = way.settings();
        settings.putAll(Map.of("transactional.id", id, "request.timeout.ms", 3000, "max.block.ms", 20_000));
        var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
        Map<String, Object> group = Map.of(
                "group.id",
                COPY,
                "max.poll.interval.ms",
                POLL_INTERVAL_MS,
                "session.timeout.ms",
                6000,
                "heartbeat.interval.ms",
                500);
        try (var consumer = TransactionReaders.consumer(way, group)) {
            producer.initTransactions();
            consumer.subscribe(List.of(TransactionHistory.WHOLE));
            while (!members.isFinishing()) {
                copySome(consumer, producer);
            }
        } catch (KafkaException | IllegalStateException e) {
            failures.incrementAndGet();
        } finally {
            producer.close(Duration.ZERO);
        }
    }

    private void copySome(KafkaConsumer<byte[], byte[]> consumer, KafkaProducer<byte[], byte[]> producer) {
        var polled = consumer.poll(Duration.ofMillis(100));
        if (polled.isEmpty()) {
            return;
        }
        var membership = consumer.groupMetadata();
        producer.beginTransaction();
        for (var record : polled) {
            var unused = producer.send(
                    new ProducerRecord<>(COPY, record.partition(), record.key(), record.value(), record.headers()));
        }
        perhapsStall();
        producer.sendOffsetsToTransaction(polled.nextOffsets(), membership);
        perhapsStall();
        producer.commitTransaction();
        commits.incrementAndGet();
    }

    private void perhapsStall() {
        if (stage.random.nextInt(100) == 0 && !stage.workers.isFinishing()) {
            Workers.rest(POLL_INTERVAL_MS + stage.random.nextInt(3000));
        }
    }

    private final class Contents implements AutoCloseable {
        final Map<Integer, List<String>> names = new HashMap<>();
        int count;
        private final KafkaConsumer<byte[], byte[]> consumer;

        Contents(List<TopicPartition> partitions) throws IOException {
            consumer = TransactionReaders.consumer(stage.gateway, Map.of());
            consumer.assign(partitions);
        }

        /** Says whether more is likely to come. */
        boolean poll() {
            var polled = consumer.poll(Duration.ofSeconds(2));
            polled.forEach(record -> names.computeIfAbsent(record.partition(), partition -> new ArrayList<>())
                    .add(TransactionReaders.header(record, "n")));
            count += polled.count();
            return !polled.isEmpty() || count == 0;
        }

        boolean hasReached(Map<TopicPartition, Long> ends) {
            return ends.entrySet().stream().allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
        }

        @Override
        public void close() {
            consumer.close();
        }
    }
}
