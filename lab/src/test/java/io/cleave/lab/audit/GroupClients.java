package io.cleave.lab.audit;

import io.cleave.lab.os.Threads;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Stock consumers in groups. A confirmed commit must stand, and a group must be given every record. */
final class GroupClients {
    private static final List<String> TOPICS = ValueSource.HOT.subList(0, 9);
    private static final int COMMITTERS = 3;
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private final Evidence evidence;
    private final boolean recordsExpire;
    private final Map<String, Long> committed = new ConcurrentHashMap<>();
    private final Map<String, Long> delivered = new ConcurrentHashMap<>();
    private final AtomicLong commits = new AtomicLong();
    private final AtomicLong assignments = new AtomicLong();

    GroupClients(Evidence evidence, boolean recordsExpire) {
        this.evidence = evidence;
        this.recordsExpire = recordsExpire;
    }

    /** Each of {@code ways} gets two members of one group, and some groups of its own that only commit. */
    void start(Workers makers, Workers watchers, List<StockClients> ways) throws IOException {
        for (int way = 0; way < ways.size(); way++) {
            for (int i = 0; i < COMMITTERS; i++) {
                startCommitter(makers, ways.get(way), "committer-%d-%d".formatted(way, i));
            }
            for (int i = 0; i < 2; i++) {
                Member member = new Member(consumer(ways.get(way), "members"));
                watchers.repeat("member-%d-%d".formatted(way, i), 20, member::consume);
            }
        }
    }

    /** Each of {@code ways} gets one new consumer after another, which joins a group alone, commits once and leaves. */
    void startNewcomers(Workers workers, List<StockClients> ways) {
        for (int i = 0; i < ways.size(); i++) {
            StockClients way = ways.get(i);
            String name = "newcomer-" + i;
            AtomicLong groups = new AtomicLong();
            workers.repeat(name, 100, () -> joinAndCommit(way, name + "-" + groups.incrementAndGet()));
        }
    }

    private void joinAndCommit(StockClients way, String group) throws IOException {
        TopicPartition topic = new TopicPartition(ValueSource.COLD.get(0), 0);
        try (KafkaConsumer<byte[], byte[]> consumer = consumer(way, group);
                KafkaConsumer<byte[], byte[]> reader = consumer(way, group)) {
            consumer.subscribe(List.of(topic.topic()));
            while (!joinsAndCommits(consumer, topic)) {
                Workers.rest(10);
            }
            // The member itself could return the answer to a question that its poll had asked before the commit.
            OffsetAndMetadata found =
                    reader.committed(Set.of(topic), OwnClients.PATIENT).get(topic);
            if (found == null || found.offset() != 1) {
                evidence.complain("commit lost: %s committed 1, and then had %s".formatted(group, found));
            }
        }
    }

    private static boolean joinsAndCommits(KafkaConsumer<byte[], byte[]> consumer, TopicPartition topic) {
        consumer.poll(Duration.ofMillis(100));
        if (consumer.assignment().isEmpty()) {
            return false;
        }
        try {
            consumer.commitSync(Map.of(topic, new OffsetAndMetadata(1)), TIMEOUT);
            return true;
        } catch (CommitFailedException | RebalanceInProgressException | TimeoutException notNow) {
            return false;
        }
    }

    /** Gives the members time to commit these ends. */
    void awaitEnds(Map<String, Long> ends) {
        if (!Threads.await(
                Duration.ofSeconds(100),
                Duration.ofMillis(100),
                () -> TOPICS.stream()
                        .allMatch(topic -> committed.getOrDefault(topic, 0L) >= ends.getOrDefault(topic, 0L)))) {
            evidence.complain("left behind: the group has committed %s, of %s".formatted(committed, ends));
        }
        evidence.tell("groups had %s commits confirmed, and %s assignments".formatted(commits, assignments));
    }

    /** Commits ever higher offsets, and has another client read each back. */
    private void startCommitter(Workers workers, StockClients way, String group) throws IOException {
        KafkaConsumer<byte[], byte[]> writer = consumer(way, group);
        KafkaConsumer<byte[], byte[]> reader = consumer(way, group);
        TopicPartition topic = new TopicPartition(TOPICS.get(0), 0);
        AtomicLong offsets = new AtomicLong();
        workers.repeat(group, 100, () -> {
            long offset = offsets.incrementAndGet();
            try {
                writer.commitSync(Map.of(topic, new OffsetAndMetadata(offset)), OwnClients.PATIENT);
                commits.incrementAndGet();
                OffsetAndMetadata found =
                        reader.committed(Set.of(topic), OwnClients.PATIENT).get(topic);
                if (found == null || found.offset() != offset) {
                    evidence.complain("commit lost: %s committed %d, and then had %s".formatted(group, offset, found));
                }
            } catch (TimeoutException e) {
                evidence.complain("commit unanswered: " + group);
            }
        });
    }

    private static KafkaConsumer<byte[], byte[]> consumer(StockClients way, String group) throws IOException {
        Properties settings = way.settings();
        settings.putAll(Map.of("group.id", group, "enable.auto.commit", false, "auto.offset.reset", "earliest"));
        settings.putAll(Map.of("session.timeout.ms", 6000, "heartbeat.interval.ms", 500));
        return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    private final class Member implements ConsumerRebalanceListener {
        private static final int POLLS_PER_REBALANCE = 400;

        private final KafkaConsumer<byte[], byte[]> consumer;
        private final Map<TopicPartition, OffsetAndMetadata> uncommitted = new HashMap<>();
        private Map<String, Long> committedWhenAssigned = Map.of();
        private int polls;

        Member(KafkaConsumer<byte[], byte[]> consumer) {
            this.consumer = consumer;
            consumer.subscribe(TOPICS, this);
        }

        void consume() {
            if (++polls % POLLS_PER_REBALANCE == 0) {
                consumer.enforceRebalance();
            }
            ConsumerRecords<byte[], byte[]> records = consumer.poll(Duration.ofMillis(100));
            records.forEach(this::check);
            uncommitted.putAll(records.nextOffsets());
            if (!uncommitted.isEmpty()) {
                commit();
            }
        }

        private void check(ConsumerRecord<byte[], byte[]> record) {
            String topic = record.topic();
            if (record.offset() < committedWhenAssigned.getOrDefault(topic, 0L)) {
                evidence.complaints.add("commit lost: a member got %s at %d, though %d had been committed"
                        .formatted(topic, record.offset(), committedWhenAssigned.get(topic)));
            }
            if (!recordsExpire && record.offset() > delivered.getOrDefault(topic, 0L)) {
                evidence.complain("group skipped: %s up to %d".formatted(topic, record.offset()));
            }
            delivered.merge(topic, record.offset() + 1, Math::max);
        }

        private void commit() {
            try {
                consumer.commitSync(uncommitted, TIMEOUT);
                commits.incrementAndGet();
                uncommitted.forEach((topic, next) -> committed.merge(topic.topic(), next.offset(), Math::max));
                uncommitted.clear();
            } catch (CommitFailedException | RebalanceInProgressException | TimeoutException notNow) {
                // Either a later poll repeats it, or the records are given out again.
            }
        }

        @Override
        public void onPartitionsRevoked(Collection<TopicPartition> topics) {
            uncommitted.clear();
        }

        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> topics) {
            assignments.incrementAndGet();
            committedWhenAssigned = Map.copyOf(committed);
        }
    }
}
