package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.table.FormatLevel;

/**
 * The size and digest of a stock producer's latest batches. Its sequence numbers alone don't prove that a batch is a retry,
 * because kafkajs gives those of a failed request to whichever records it sends next.
 */
final class LastBatches {
    static final int HEAP_BYTES = 96;
    static final int PACKED_BYTES = 32;

    // In place of a timestamp: it wasn't stored, or the producer has been seen to send equal batches, so that contents
    // show nothing.
    private static final long ANY_TIME = Long.MAX_VALUE;
    private static final long REPEATS_ITSELF = Long.MIN_VALUE;

    static final LastBatches NONE = new LastBatches(new int[0], ANY_TIME);

    /** From level 6 on, this in the count says that the timestamp follows. */
    private static final int HAS_TIME = 8;

    /** Kafka's clients keep at most five batches in flight. */
    private static final int KEPT = 5;

    enum Match {
        SAME,
        DIFFERENT,
        FORGOTTEN
    }

    /** Pairs of (records, digest), newest first. */
    private final int[] pairs;

    /** No record of these batches is stamped later. */
    private final long stampedBy;

    private LastBatches(int[] pairs, long stampedBy) {
        this.pairs = pairs;
        this.stampedBy = stampedBy;
    }

    static LastBatches readBriefly(int records, long aboutMillis, ByteReader in) {
        return new LastBatches(new int[] {records, in.int32()}, aboutMillis + in.signedVarint());
    }

    /** Says whether it has just one batch, of so many records, and has been written. */
    boolean writeBriefly(long records, long aboutMillis, ByteWriter out) {
        if (pairs.length != 2 || pairs[0] != records) {
            return false;
        }
        out.int32(pairs[1]).signedVarint(stampedBy - aboutMillis);
        return true;
    }

    static LastBatches read(ByteReader in) {
        long flagged = in.varint();
        int count = countIn(flagged);
        int[] pairs = new int[2 * count];
        for (int i = 0; i < pairs.length; i += 2) {
            pairs[i] = (int) in.varint();
            pairs[i + 1] = in.int32();
        }
        return new LastBatches(pairs, flagged == count ? ANY_TIME : in.signedVarint());
    }

    /** Passes over what {@link #read} would, and returns the number of batches. */
    static int skip(ByteReader in) {
        long flagged = in.varint();
        int count = countIn(flagged);
        for (int i = 0; i < count; i++) {
            in.skipVarints(1);
            in.skip(Integer.BYTES);
        }
        in.skipVarints(flagged == count ? 0 : 1);
        return count;
    }

    private static int countIn(long flagged) {
        long count = flagged & ~HAS_TIME;
        if (count < 0 || count > KEPT) {
            throw new MalformedException("a producer has digests of " + count + " batches");
        }
        return (int) count;
    }

    void writeTo(ByteWriter out, int formatLevel) {
        boolean hasTime = formatLevel >= FormatLevel.SIXTH;
        out.varint(pairs.length / 2 + (hasTime ? HAS_TIME : 0));
        for (int i = 0; i < pairs.length; i += 2) {
            out.varint(pairs[i]).int32(pairs[i + 1]);
        }
        if (hasTime) {
            out.signedVarint(stampedBy);
        }
    }

    boolean isEmpty() {
        return pairs.length == 0;
    }

    boolean isFull() {
        return pairs.length == 2 * KEPT;
    }

    /** @param batchStampedBy no record of this batch is stamped later */
    LastBatches followedBy(AppendRecord record, long batchStampedBy) {
        if (record.digest() == Append.NO_DIGEST) {
            return NONE;
        }
        int[] later = new int[Math.min(pairs.length + 2, 2 * KEPT)];
        later[0] = record.records();
        later[1] = record.digest();
        System.arraycopy(pairs, 0, later, 2, later.length - 2);
        if (repeatsItselfWith(record)) {
            return new LastBatches(later, REPEATS_ITSELF);
        }
        // A replay has only the topic's highest timestamp, which another producer's record may have set.
        long own = isEmpty() ? batchStampedBy : Math.max(batchStampedBy, stampedBy);
        return new LastBatches(later, Math.min(own, record.maxTimestamp()));
    }

    LastBatches beforeEpochOf(AppendRecord first) {
        return repeatsItselfWith(first) ? new LastBatches(NONE.pairs, REPEATS_ITSELF) : NONE;
    }

    /** A bit for the one of these that the batch may be, or 0. */
    int possibleOriginalOf(Append append) {
        return append.maxTimestamp() <= stampedBy ? bitOf(append.records(), append.digest()) : 0;
    }

    /** Refusing such a producer would raise its epoch for its other partitions, whose next batches would be refused in turn. */
    private boolean repeatsItselfWith(AppendRecord record) {
        return stampedBy == REPEATS_ITSELF || bitOf(record.records(), record.digest()) != 0;
    }

    private int bitOf(int records, int digest) {
        for (int i = 0; i < pairs.length; i += 2) {
            if (pairs[i] == records && pairs[i + 1] == digest) {
                return 1 << (i / 2);
            }
        }
        return 0;
    }

    /** @param behind how many records the producer has written since the first of the batch's numbers */
    Match match(Append append, int behind) {
        long covered = 0;
        for (int i = 0; i < pairs.length; i += 2) {
            covered += pairs[i];
            if (covered >= behind) {
                boolean same = covered == behind && pairs[i] == append.records() && pairs[i + 1] == append.digest();
                return same ? Match.SAME : Match.DIFFERENT;
            }
        }
        return Match.FORGOTTEN;
    }
}
