package io.cleave.server.kafka.produce;

import io.cleave.server.kafka.common.Batches;
import java.util.function.IntConsumer;

/**
 * Counts each record's headers, and refuses a batch with too many. An empty one compresses to nothing, and takes a Java reader
 * three objects. No batch that isn't compressed has room for too many.
 */
final class HeaderLimit implements IntConsumer {
    private static final int MAX_IN_A_BATCH = 1 << 20;

    /** Each further one needs as many stored bytes as it would without compression, so a reader's limit on a fetch bounds them. */
    private static final int FREE_IN_A_RECORD = 1024;

    private static final int BYTES_OF_AN_EMPTY_ONE = 2;
    private static final String TOO_MANY =
            "a batch may have %d headers at most, and needs %d bytes for each beyond a record's first %d"
                    .formatted(MAX_IN_A_BATCH, BYTES_OF_AN_EMPTY_ONE, FREE_IN_A_RECORD);

    private long left;
    private long further;
    private int storedBytes;

    void beginBatchOf(int storedBytes) {
        left = MAX_IN_A_BATCH;
        further = 0;
        this.storedBytes = storedBytes;
    }

    /** For the headers so far. */
    int leastBytes() {
        return (int) Math.min(Integer.MAX_VALUE, further * BYTES_OF_AN_EMPTY_ONE);
    }

    boolean isExceeded() {
        return left < 0 || leastBytes() > storedBytes;
    }

    @Override
    public void accept(int ofOneRecord) {
        left -= ofOneRecord;
        further += Math.max(0, ofOneRecord - FREE_IN_A_RECORD);
        Batches.require(!isExceeded(), TOO_MANY);
    }
}
