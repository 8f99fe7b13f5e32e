package io.cleave.client;

import io.cleave.core.ring.TopicId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A record as it was read.
 *
 * @param timestamp the one that its writer gave it, or else when the writer sent it, in milliseconds since 1970
 * @param value null for a tombstone
 * @param life as in {@link Position}
 */
public record TopicRecord(
        String topic,
        int partition,
        long offset,
        long timestamp,
        byte @Nullable [] key,
        byte @Nullable [] value,
        List<Header> headers,
        long life) {
    /** Of whichever topic has the name. */
    public TopicRecord(
            String topic,
            int partition,
            long offset,
            long timestamp,
            byte @Nullable [] key,
            byte @Nullable [] value,
            List<Header> headers) {
        this(topic, partition, offset, timestamp, key, value, headers, TopicId.ANY_LIFE);
    }

    /** In partition 0, without a key or headers. */
    public TopicRecord(String topic, long offset, long timestamp, byte[] value) {
        this(topic, 0, offset, timestamp, null, value, List.of());
    }

    /** Where to go on reading after this record. */
    public Position next() {
        return new Position(topic, partition, life, offset + 1);
    }
}
