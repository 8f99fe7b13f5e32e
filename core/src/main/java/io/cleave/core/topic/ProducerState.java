package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What one producer has written to one topic: enough to refuse a gap, and to answer a retry without storing it. */
final class ProducerState {
    /** Kafka's clients keep at most five batches in flight. */
    private static final int RUNS_KEPT = 5;

    /** Sequence numbers wrap from the largest int to 0. */
    private static final int SEQUENCE_MASK = Integer.MAX_VALUE;

    static final long MEMORY_SECONDS = Duration.ofDays(1).toSeconds();
    private static final long MINUTE_NANOS = Duration.ofMinutes(1).toNanos();
    private static final long WATCH_MINUTES = 60;
    private static final long WATCH_MINUTES_IN_A_CROWD = Append.SURELY_REMEMBERED.toMinutes() + 1;
    private static final long UNWATCHED = Long.MIN_VALUE;

    final long id;
    final int epoch;
    private long written;
    private long lastWriteSeconds;

    /** Since when this owner has watched it stay silent. Each owner watches afresh, so it is never written anywhere. */
    private long watchedSinceMinute = UNWATCHED;

    /**
     * Pairs of (records written before, offset), one for each stretch that no other producer interrupted. A topic's
     * only writer needs just one pair.
     */
    private long[] runs = new long[0];

    private LastBatches lastBatches = LastBatches.NONE;

    ProducerState(long id, int epoch) {
        this.id = id;
        this.epoch = epoch;
    }

    ProducerState(ByteReader in) {
        id = in.int64();
        int flaggedEpoch = (int) in.varint();
        boolean hasDigests = flaggedEpoch >= AppendRecord.HAS_DIGESTS;
        epoch = flaggedEpoch - (hasDigests ? AppendRecord.HAS_DIGESTS : 0);
        written = in.varint();
        lastWriteSeconds = in.varint();
        runs = new long[2 * in.count()];
        for (int i = 0; i < runs.length; i++) {
            runs[i] = in.varint();
        }
        lastBatches = hasDigests ? LastBatches.read(in) : LastBatches.NONE;
    }

    void writeTo(ByteWriter out, int formatLevel) {
        out.int64(id)
                .varint(epoch + (hasDigests() ? AppendRecord.HAS_DIGESTS : 0))
                .varint(written)
                .varint(lastWriteSeconds)
                .varint(runs.length / 2);
        for (long value : runs) {
            out.varint(value);
        }
        if (hasDigests()) {
            lastBatches.writeTo(out, formatLevel);
        }
    }

    boolean hasDigests() {
        return !lastBatches.isEmpty();
    }

    int touch() {
        return runs.length;
    }

    int lastSequence() {
        return (int) (written - 1) & SEQUENCE_MASK;
    }

    long lastWriteSeconds() {
        return lastWriteSeconds;
    }

    /**
     * Whether it may be forgotten. The wall clock only says when to start watching it, and the silence that follows is
     * timed by the monotonic one. Otherwise an heir with a wrong clock would forget it just as its retries arrive.
     */
    boolean hasExpired(long wallSeconds, long nowNanos, boolean crowded) {
        if (!crowded && Math.abs(wallSeconds - lastWriteSeconds) <= MEMORY_SECONDS) {
            return false;
        }
        // In whole minutes, so that a crowd expires in batches, each of which costs a rewrite of the topic.
        long minute = Math.floorDiv(nowNanos, MINUTE_NANOS);
        if (watchedSinceMinute == UNWATCHED) {
            watchedSinceMinute = minute;
        }
        return minute - watchedSinceMinute >= (crowded ? WATCH_MINUTES_IN_A_CROWD : WATCH_MINUTES);
    }

    /** Null if the batch is this producer's next; otherwise the answer that it gets instead of being stored. */
    @Nullable
    Appended answerWithoutStoring(Append append) {
        int behind = (int) (written - (append.isFirst() ? 0 : append.sequence())) & SEQUENCE_MASK;
        if (behind == 0) {
            return null;
        }
        // A producer that resumed has numbers which this topic never stored.
        long first = runs.length > 0 && runs.length < 2 * RUNS_KEPT ? runs[0] : 0;
        if (behind > Math.min(written - first, SEQUENCE_MASK / 2)) {
            return Appended.without(Outcome.OUT_OF_SEQUENCE);
        }
        long offset = offsetOf(written - behind);
        if (hasDigests() && append.digest() != Append.NO_DIGEST) {
            LastBatches.Match match = lastBatches.match(append, behind);
            if (match == LastBatches.Match.DIFFERENT) {
                return new Appended(Outcome.OUT_OF_SEQUENCE, offset);
            }
            offset = match == LastBatches.Match.SAME ? offset : -1;
        }
        if (behind < append.records()) {
            return Appended.without(Outcome.OUT_OF_SEQUENCE);
        }
        return new Appended(offset < 0 ? Outcome.OLD_DUPLICATE : Outcome.OK, offset);
    }

    /** For a {@link ConditionalFirst} of a later epoch. */
    boolean meetsConditionOf(Append append) {
        return ConditionalFirst.holds(append.sequence(), append.producerEpoch() - epoch, written);
    }

    /** Of the record that it wrote after so many others, or -1 if that is forgotten. */
    private long offsetOf(long before) {
        for (int i = runs.length - 2; i >= 0; i -= 2) {
            if (runs[i] <= before) {
                return runs[i + 1] + before - runs[i];
            }
        }
        return -1;
    }

    boolean mayHaveWrittenIn(long from, long to) {
        long after = written;
        for (int i = runs.length - 2; i >= 0; after = runs[i], i -= 2) {
            if (runs[i + 1] < to) {
                return runs[i + 1] + after - runs[i] > from;
            }
        }
        return runs.length == 2 * RUNS_KEPT;
    }

    ProducerState inNextEpoch() {
        ProducerState next = new ProducerState(id, epoch + 1);
        next.lastWriteSeconds = lastWriteSeconds;
        return next;
    }

    /** For the first batch of a later epoch, before it is {@linkplain #wrote noted}. */
    ProducerState inEpochOf(AppendRecord first) {
        ProducerState next = new ProducerState(id, first.producerEpoch());
        next.lastBatches = lastBatches.beforeEpochOf(first);
        return next;
    }

    /**
     * For the first batch of a later epoch. Java and librdkafka raise their epoch when a batch fails, and send those behind it again under
     * new numbers, even if they are stored. Equal new records look the same, so such a batch is neither stored nor confirmed.
     */
    boolean refusesAsRenumbered(Append append) {
        return append.maxTimestamp() / 1000 <= lastWriteSeconds + TopicProducers.SKEW_SECONDS
                && lastBatches.refuses(append);
    }

    void wrote(AppendRecord record, long seconds) {
        wrote(record, record.maxTimestamp(), seconds);
    }

    void wrote(AppendRecord record, long batchStampedBy, long seconds) {
        long offset = record.offset();
        written += record.resumedAt();
        int last = runs.length - 2;
        if (last < 0 || runs[last + 1] + written - runs[last] != offset) {
            if (runs.length < 2 * RUNS_KEPT) {
                runs = Arrays.copyOf(runs, runs.length + 2);
            } else {
                System.arraycopy(runs, 2, runs, 0, last);
            }
            runs[runs.length - 2] = written;
            runs[runs.length - 1] = offset;
        }
        written += record.records();
        lastBatches = lastBatches.followedBy(record, batchStampedBy);
        lastWriteSeconds = seconds;
        watchedSinceMinute = UNWATCHED;
    }
}
