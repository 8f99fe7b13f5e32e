package io.cleave.core.topic;

import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * One batch of records for one topic, which is created if need be.
 *
 * @param producer {@link #NO_PRODUCER} if the batch isn't idempotent
 * @param batch opaque to the owner, and left alone by the caller until the append is answered
 */
public record Append(
        String topic,
        long hash,
        long producer,
        int producerEpoch,
        int sequence,
        int records,
        long maxTimestamp,
        ByteBuffer batch) {
    public static final long NO_PRODUCER = -1;
    public static final int MAX_BATCH_BYTES = (1 << 20) + 1024;

    /** However crowded a topic is, and whatever the wall clocks say, it remembers a producer this long after a write. */
    public static final Duration SURELY_REMEMBERED = Duration.ofMinutes(10);

    /** Stands for sequence 0 in a retry that comes so late that its producer may have been forgotten. */
    public static final int LATE_FIRST = Integer.MIN_VALUE;

    boolean isFirst() {
        return sequence == 0 || sequence == LATE_FIRST;
    }
}
