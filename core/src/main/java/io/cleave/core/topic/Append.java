package io.cleave.core.topic;

import java.nio.ByteBuffer;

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
}
