package io.cleave.core.sim;

import io.cleave.core.ring.TopicNames;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.StoredBatch;
import java.nio.ByteBuffer;

/**
 * What a simulated client appends. Each attempt to send it has a number of its own in the payload, so that a read shows
 * which attempt was stored.
 *
 * @param id different for every batch in a run
 * @param producer {@link Append#NO_PRODUCER} for a batch that is sent only once
 */
record Batch(int id, String topic, long producer, int epoch, int sequence, int records, int padding) {
    Batch(int id, String topic, long producer, int sequence, int records, int padding) {
        this(id, topic, producer, 0, sequence, records, padding);
    }

    Append attempt(int attempt) {
        return attempt(attempt, id);
    }

    Append attempt(int attempt, long timestamp) {
        ByteBuffer payload =
                ByteBuffer.allocate(2 * Integer.BYTES + padding).putInt(0, id).putInt(Integer.BYTES, attempt);
        return new Append(topic, TopicNames.hash(topic), producer, epoch, sequence, records, timestamp, payload);
    }

    static int idOf(StoredBatch stored) {
        return ByteBuffer.wrap(stored.batch()).getInt(0);
    }

    static int attemptOf(StoredBatch stored) {
        return ByteBuffer.wrap(stored.batch()).getInt(Integer.BYTES);
    }
}
