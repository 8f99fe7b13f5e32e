package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.table.FormatLevel;
import java.util.Arrays;

/**
 * The size and digest of a stock producer's latest batches. Its sequence numbers alone don't prove that a batch is a retry,
 * because kafkajs gives those of a failed request to whichever records it sends next.
 */
final class LastBatches {
    static final int HEAP_BYTES = 104;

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

    /** By so much that is too late, since another producer's record has set it. The log lacks this, so an heir begins with 0. */
    private final int excessMillis;

    // A bit for each batch that has been refused as renumbered, and the last refusal. Each owner notes these afresh.
    private byte refused;
    private byte lastRefused;
    private short lastRefusedEpoch;

    private LastBatches(int[] pairs, long stampedBy) {
        this(pairs, stampedBy, 0);
    }

    private LastBatches(int[] pairs, long stampedBy, int excessMillis) {
        this.excessMillis = excessMillis;
        this.pairs = pairs;
        this.stampedBy = stampedBy;
    }

    static LastBatches read(ByteReader in) {
        long flagged = in.varint();
        long count = flagged & ~HAS_TIME;
        if (count < 0 || count > KEPT) {
            throw new MalformedException("a producer has digests of " + count + " batches");
        }
        int[] pairs = new int[2 * (int) count];
        for (int i = 0; i < pairs.length; i += 2) {
            pairs[i] = (int) in.varint();
            pairs[i + 1] = in.int32();
        }
        return new LastBatches(pairs, flagged == count ? ANY_TIME : in.signedVarint());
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

    /** @param batchStampedBy no record of this batch is stamped later */
    LastBatches followedBy(AppendRecord record, long batchStampedBy) {
        if (record.digest() == Append.NO_DIGEST) {
            return NONE;
        }
        int[] later =
                Arrays.copyOf(new int[] {record.records(), record.digest()}, Math.min(pairs.length + 2, 2 * KEPT));
        System.arraycopy(pairs, 0, later, 2, later.length - 2);
        if (repeatsItselfWith(record)) {
            return new LastBatches(later, REPEATS_ITSELF);
        }
        long own = isEmpty() ? batchStampedBy : Math.max(batchStampedBy, stampedBy - excessMillis);
        long excess = Math.max(0, record.maxTimestamp() - own);
        return new LastBatches(later, record.maxTimestamp(), (int) Math.min(excess, Integer.MAX_VALUE));
    }

    LastBatches beforeEpochOf(AppendRecord first) {
        return repeatsItselfWith(first) ? new LastBatches(NONE.pairs, REPEATS_ITSELF) : NONE;
    }

    /**
     * Whether the batch may be one of these. A producer that hears the refusal raises its epoch again, so if the same records come after
     * that, the application has sent them anew, and they are taken.
     */
    boolean refuses(Append append) {
        int batch = append.maxTimestamp() <= stampedBy - excessMillis ? bitOf(append.records(), append.digest()) : 0;
        if ((batch & ~refused) != 0) {
            refused = (byte) (refused | batch);
            lastRefused = (byte) batch;
            lastRefusedEpoch = (short) append.producerEpoch();
        }
        return batch != 0 && batch == lastRefused && append.producerEpoch() <= lastRefusedEpoch;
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
