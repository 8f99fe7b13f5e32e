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
    private static final long[] NO_RUNS = {};

    final long id;
    final int epoch;
    private long written;
    private long lastWriteSeconds;

    /**
     * Pairs of (records written before, offset), one for each stretch that no other producer interrupted. A topic's
     * only writer needs just one pair.
     */
    private long[] runs = NO_RUNS;

    private LastBatches lastBatches = LastBatches.NONE;

    ProducerState(long id, int epoch) {
        this.id = id;
        this.epoch = epoch;
    }

    /** Reads what {@link #writeWithoutId} wrote. */
    ProducerState(long id, ByteReader in) {
        this.id = id;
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
        writeWithoutId(out.int64(id), formatLevel);
    }

    void writeWithoutId(ByteWriter out, int formatLevel) {
        out.varint(epoch + (hasDigests() ? AppendRecord.HAS_DIGESTS : 0))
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

    /** @param in ends where the state does */
    static ProducerState readBriefly(long id, ProducerBlock.Base base, ByteReader in) {
        ProducerState state = new ProducerState(id, 0);
        state.lastWriteSeconds = base.seconds() + in.signedVarint();
        state.runs = new long[] {0, base.offset() + in.signedVarint()};
        state.written = in.remaining() == 0 ? 1 : in.varint();
        if (in.remaining() > 0) {
            state.lastBatches = LastBatches.readBriefly((int) state.written, state.lastWriteSeconds * 1000, in);
        }
        return state;
    }

    /**
     * Most of a large crowd came, wrote once and left. That takes only a time and an offset, then the number of records unless the state
     * could end with 1, and then any digest with its time. Says whether this is such a producer. If not, what it has written is void.
     */
    boolean writeBriefly(ProducerBlock.Base base, ByteWriter out) {
        if (epoch != 0 || runs.length != 2 || runs[0] != 0) {
            return false;
        }
        out.signedVarint(lastWriteSeconds - base.seconds()).signedVarint(runs[1] - base.offset());
        if (written != 1 || hasDigests()) {
            out.varint(written);
        }
        return !hasDigests() || lastBatches.writeBriefly(written, lastWriteSeconds * 1000, out);
    }

    boolean hasDigests() {
        return !lastBatches.isEmpty();
    }

    /** The offset after its last record, or 0 if it has none in this epoch. */
    long endOfLastWrite() {
        int last = runs.length - 2;
        return last < 0 ? 0 : runs[last + 1] + written - runs[last];
    }

    /** Whether it would have more to remember after a batch at that offset. */
    boolean growsWith(Append append, long offset) {
        return (runs.length < 2 * RUNS_KEPT && endOfLastWrite() != offset)
                || (append.digest() != Append.NO_DIGEST && !lastBatches.isFull());
    }

    int lastSequence() {
        return (int) (written - 1) & SEQUENCE_MASK;
    }

    long lastWriteSeconds() {
        return lastWriteSeconds;
    }

    boolean isOld(long wallSeconds) {
        return !PushedOut.isRecent(lastWriteSeconds, wallSeconds);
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
     * Returns a bit for the one of its last batches that this may be, or 0.
     */
    int possibleOriginalOf(Append append) {
        return append.maxTimestamp() / 1000 <= lastWriteSeconds + TopicProducers.SKEW_SECONDS
                ? lastBatches.possibleOriginalOf(append)
                : 0;
    }

    void wrote(AppendRecord record, long seconds) {
        wrote(record, record.maxTimestamp(), seconds);
    }

    void wrote(AppendRecord record, long batchStampedBy, long seconds) {
        long offset = record.offset();
        written += record.resumedAt();
        int last = runs.length - 2;
        if (last < 0 || endOfLastWrite() != offset) {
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
    }
}
