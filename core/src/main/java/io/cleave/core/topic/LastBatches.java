package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import java.util.Arrays;

/**
 * The size and digest of a stock producer's latest batches. Its sequence numbers alone don't prove that a batch is a retry,
 * because kafkajs gives those of a failed request to whichever records it sends next. It never changes.
 */
final class LastBatches {
    static final LastBatches NONE = new LastBatches(new int[0]);
    static final int HEAP_BYTES = 88;

    /** Kafka's clients keep at most five batches in flight. */
    private static final int KEPT = 5;

    enum Match {
        SAME,
        DIFFERENT,
        FORGOTTEN
    }

    /** Pairs of (records, digest), newest first. */
    private final int[] pairs;

    private LastBatches(int[] pairs) {
        this.pairs = pairs;
    }

    static LastBatches read(ByteReader in) {
        int count = in.count();
        if (count > KEPT) {
            throw new MalformedException("a producer has digests of " + count + " batches");
        }
        int[] pairs = new int[2 * count];
        for (int i = 0; i < pairs.length; i += 2) {
            pairs[i] = (int) in.varint();
            pairs[i + 1] = in.int32();
        }
        return new LastBatches(pairs);
    }

    void writeTo(ByteWriter out) {
        out.varint(pairs.length / 2);
        for (int i = 0; i < pairs.length; i += 2) {
            out.varint(pairs[i]).int32(pairs[i + 1]);
        }
    }

    boolean isEmpty() {
        return pairs.length == 0;
    }

    LastBatches followedBy(int records, int digest) {
        if (digest == Append.NO_DIGEST) {
            return NONE;
        }
        int[] later = Arrays.copyOf(new int[] {records, digest}, Math.min(pairs.length + 2, 2 * KEPT));
        System.arraycopy(pairs, 0, later, 2, later.length - 2);
        return new LastBatches(later);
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
