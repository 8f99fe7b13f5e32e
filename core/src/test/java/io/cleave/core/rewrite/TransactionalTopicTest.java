package io.cleave.core.rewrite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.log.Expired;
import io.cleave.core.log.RecordKind;
import io.cleave.core.node.recovery.Replay;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TransactionRef;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.BatchFormat;
import io.cleave.core.topic.CompactionState;
import io.cleave.core.topic.FeedBatch;
import io.cleave.core.topic.KeyedParts;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicTransactions;
import io.cleave.core.topic.TopicView;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

/** One topic's transactions against a model, through rewrites, trims, expiry and replays. */
class TransactionalTopicTest {
    private static final int PRODUCERS = 4;
    private static final int STEPS = 600;
    private static final byte MARKER = -1;
    private static final BatchFormat FORMAT = new OneRecordBatches();

    private final LoneTopic lone = new LoneTopic(FORMAT);
    private final Topic topic = lone.topic;

    /** Keys by offset. */
    private final NavigableMap<Long, Byte> committed = new TreeMap<>();

    private final Map<Long, NavigableMap<Long, Byte>> open = new HashMap<>();
    private final Map<Long, Long> entryOfOffset = new HashMap<>();

    TransactionalTopicTest() {
        lone.log.raiseFormatLevel(FormatLevel.FOURTH);
    }

    @RepeatedTest(30)
    void readersAndHeirsFindEveryAbortThoughEarlierEntriesHaveExpired(RepetitionInfo repetition) {
        Random random = new Random(repetition.getCurrentRepetition());
        topic.keepWith(null);
        int checkpoint = checkpoint();
        for (int step = 1; step <= STEPS; step++) {
            write(random);
            if (step % 50 == 0) {
                assertThat(encoded(replayedFrom(checkpoint))).isEqualTo(encoded(topic));
                topic.deleteBefore(topic.start() + random.nextInt(20));
                checkpoint = checkpoint();
                expireBefore(entryOf(topic.start()));
                assertThat(readCommitted(random)).isEqualTo(committed.subMap(topic.start(), stable()));
            }
        }
    }

    @RepeatedTest(60)
    void aRewriteKeepsExactlyTheCommittedRecords(RepetitionInfo repetition) {
        Random random = new Random(repetition.getCurrentRepetition());
        boolean compacts = repetition.getCurrentRepetition() % 2 == 0;
        for (int step = 1; step <= STEPS / 2; step++) {
            write(random);
            if (random.nextInt(15) == 0) {
                long cut = random.nextLong(entryOf(stable()) + 1);
                lone.rewrite(0, compacts ? pass() : null, cut);
                expireBefore(cut);

                assertThat(topic.keptView().archive().cleaned().to()).isLessThanOrEqualTo(stable());
                Map<Long, Byte> expected = committed.headMap(stable());
                Map<Long, Byte> read = readCommitted(random);
                assertThat(expected.entrySet()).containsAll(read.entrySet());
                assertThat(compacts ? latestOf(read) : read).isEqualTo(compacts ? latestOf(expected) : expected);
            }
        }
    }

    @Test
    void anOpenTransactionInTheCutStopsARewriteUntilItHasEnded() {
        append(1, (byte) 7);
        assertThatThrownBy(() -> lone.rewrite(0, null)).hasMessageContaining("still open");

        end(1, true);
        lone.rewrite(0, null);
        expireBefore(2);

        assertThat(readCommitted(new Random(1))).containsOnlyKeys(0L);
    }

    @Test
    void compactionLeavesOneMarkerHoweverManyTransactionsThereWere() {
        for (int i = 0; i < 20; i++) {
            append(1, (byte) 7);
            end(1, i % 2 == 0);
            lone.rewrite(0, pass());
        }

        assertThat(readCommitted(new Random(1))).containsOnlyKeys(36L);
        assertThat(topic.keptBytes()).isEqualTo(4);
    }

    @Test
    void anAbortThatCannotBeReadFailsTheRead() {
        append(1, (byte) 7);
        end(1, false);
        lone.unreadable.put(1L, new IllegalStateException("too few bookies"));

        List<StoredBatch> first = topic.view().read(lone, 0, 1).join();

        assertThatThrownBy(
                        () -> topic.view().committedAmong(lone, FORMAT, first).join())
                .hasMessageContaining("too few bookies");
    }

    @Test
    void aProducerInATransactionIsNeverForgottenAndMayWriteNoPlainBatch() {
        TopicTransactions.begin(topic, new TransactionRef(9, 1, 0, 1), lone.log);
        topic.store(new Append(topic.ref(), false, 1, 0, 0, 1, 5, ByteBuffer.allocate(2)), lone.log, 0);
        long muchLaterMs = Duration.ofDays(2).toMillis();

        topic.forgetIdleProducers(muchLaterMs, 0);

        assertThat(topic.forgetIdleProducers(muchLaterMs, Duration.ofDays(1).toNanos()))
                .isFalse();
        assertThat(topic.answerWithoutStoring(new Append(topic.ref(), false, 1, 0, 1, 1, 5, ByteBuffer.allocate(2))))
                .isEqualTo(Appended.without(Outcome.NOT_IN_TRANSACTION));
    }

    /** Producer 0's transactions are long, so that many others begin and end within them. */
    private void write(Random random) {
        long producer = random.nextInt(PRODUCERS + 1) - 1L;
        if (open.containsKey(producer) && random.nextInt(producer == 0 ? 25 : 2) == 0) {
            end(producer, random.nextBoolean());
        } else {
            append(producer, (byte) random.nextInt(6));
        }
    }

    private void append(long producer, byte key) {
        if (producer != Append.NO_PRODUCER && open.putIfAbsent(producer, new TreeMap<>()) == null) {
            TopicTransactions.begin(topic, new TransactionRef(9, producer, 0, topic.end() + 1), lone.log);
        }
        open.getOrDefault(producer, committed).put(topic.end(), key);
        entryOfOffset.put(topic.end(), (long) lone.entries.size());
        ByteBuffer batch = ByteBuffer.wrap(new byte[] {(byte) producer, key});
        topic.store(new Append(topic.ref(), false, Append.NO_PRODUCER, 0, -1, 1, 5, batch), lone.log, 0);
        lone.log.flushEntry();
    }

    private void end(long producer, boolean commits) {
        Map<Long, Byte> written = Objects.requireNonNull(open.remove(producer));
        committed.putAll(commits ? written : Map.of());
        entryOfOffset.put(topic.end(), (long) lone.entries.size());
        TopicTransactions.end(topic, producer, commits, FORMAT, lone.log, 0);
        lone.log.flushEntry();
    }

    private long stable() {
        return Math.max(
                topic.start(),
                open.values().stream().mapToLong(NavigableMap::firstKey).min().orElse(topic.end()));
    }

    private RewritePlan.Pass pass() {
        return new RewritePlan.Pass(new CompactionState(topic, topic.keptView().archive()).oldEnoughBefore(), 0, 1);
    }

    private Map<Long, Byte> readCommitted(Random random) {
        TopicView view = topic.view();
        assertThat(view.stable()).isEqualTo(stable());
        Map<Long, Byte> read = new TreeMap<>();
        for (long next = view.deletedBefore(); next < view.stable(); ) {
            List<StoredBatch> run = view.read(lone, next, random.nextInt(2000)).join().stream()
                    .filter(batch -> batch.end() <= view.stable())
                    .toList();
            assertThat(run).as("what takes a reader on from offset %d", next).isNotEmpty();
            view.committedAmong(lone, FORMAT, run).join().stream()
                    .filter(batch -> batch.batch().length > 0)
                    .forEach(batch -> read.put(batch.offset(), batch.batch()[1]));
            next = run.get(run.size() - 1).end();
        }
        return read;
    }

    private static Map<Long, Byte> latestOf(Map<Long, Byte> records) {
        Map<Long, Byte> latest = new TreeMap<>();
        records.forEach((offset, key) -> {
            latest.values().remove(key);
            latest.put(offset, key);
        });
        return latest;
    }

    private long entryOf(long offset) {
        return entryOfOffset.getOrDefault(offset, (long) lone.entries.size());
    }

    private void expireBefore(long cut) {
        LongStream.range(0, cut)
                .forEach(entry -> lone.unreadable.computeIfAbsent(entry, absent -> new Expired(LoneTopic.LOG, entry)));
    }

    private int checkpoint() {
        ItemCodec.write(topic, 1, FormatLevel.FOURTH, lone.log.begin(RecordKind.TOPICS));
        lone.log.end();
        lone.log.flushEntry();
        return lone.entries.size() - 1;
    }

    private Topic replayedFrom(int checkpoint) {
        Replay replay = new Replay(LoneTopic.LOG, HashRanges.ALL);
        IntStream.range(checkpoint, lone.entries.size()).forEach(entry -> replay.apply(entry, lone.entries.get(entry)));
        return Objects.requireNonNull(replay.takeTopics(HashRange.ALL).get(topic.hash()));
    }

    private static byte[] encoded(Topic topic) {
        ByteWriter out = new ByteWriter(0);
        ItemCodec.write(topic, 1, FormatLevel.FOURTH, out);
        return out.toBytes();
    }

    /** A batch is its producer and then its one key, or {@link #MARKER}. */
    private static final class OneRecordBatches implements BatchFormat {
        @Override
        public long maxTimestamp(StoredBatch batch) {
            return -1;
        }

        @Override
        public void scan(StoredBatch batch, Consumer<BatchFormat.Keyed> each) {
            keyed(batch).ifPresent(each);
        }

        @Override
        public List<StoredBatch> filter(StoredBatch batch, Predicate<BatchFormat.Keyed> stays) {
            return keyed(batch).filter(stays).map(kept -> batch).stream().toList();
        }

        @Override
        public StoredBatch empty(long offset) {
            return OPAQUE.empty(offset);
        }

        @Override
        public KeyedParts divide(ByteBuffer batch, String carrier) {
            return OPAQUE.divide(batch, carrier);
        }

        @Override
        public ByteBuffer stamped(ByteBuffer batch, long appendTime) {
            return batch;
        }

        @Override
        public ByteBuffer marker(long producer, int epoch, boolean commits, long wallMillis) {
            return ByteBuffer.wrap(new byte[] {(byte) producer, MARKER});
        }

        @Override
        public boolean isMarker(StoredBatch batch) {
            return batch.batch().length > 0 && batch.batch()[1] == MARKER;
        }

        @Override
        public long transactionalProducerOf(StoredBatch batch) {
            return batch.batch().length == 0 ? Append.NO_PRODUCER : batch.batch()[0];
        }

        @Override
        public FeedBatch newFeedBatch() {
            return OPAQUE.newFeedBatch();
        }

        @Override
        public void origins(StoredBatch batch, ObjLongConsumer<PartitionRef> each) {}

        private Optional<BatchFormat.Keyed> keyed(StoredBatch batch) {
            return batch.batch().length == 0 || isMarker(batch)
                    ? Optional.empty()
                    : Optional.of(new BatchFormat.Keyed(batch.offset(), ByteBuffer.wrap(batch.batch(), 1, 1), false));
        }
    }
}
