package io.cleave.client;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A record to append, when it needs more than a value: {@code NewRecord.of(value).withKey(key).withHeader("trace", id)}.
 *
 * @param timestamp in milliseconds since 1970. Without one, the record gets the time at which it is first sent.
 */
public record NewRecord(
        byte @Nullable [] key, byte @Nullable [] value, List<Header> headers, OptionalLong timestamp, int partition) {
    public NewRecord {
        headers = List.copyOf(headers);
        if (timestamp.orElse(0) < 0) {
            throw new IllegalArgumentException("a timestamp can't be negative: " + timestamp.getAsLong());
        }
    }

    public static NewRecord of(byte[] value) {
        return new NewRecord(null, value, List.of(), OptionalLong.empty(), 0);
    }

    /** A record without a value, which deletes its key from a compacted topic. */
    public static NewRecord tombstone(byte[] key) {
        return new NewRecord(key, null, List.of(), OptionalLong.empty(), 0);
    }

    public NewRecord withKey(byte @Nullable [] key) {
        return new NewRecord(key, value, headers, timestamp, partition);
    }

    /** Adds a header after those that the record has. */
    public NewRecord withHeader(String name, byte @Nullable [] headerValue) {
        List<Header> more = new ArrayList<>(headers);
        more.add(new Header(name, headerValue));
        return new NewRecord(key, value, more, timestamp, partition);
    }

    public NewRecord withTimestamp(long millis) {
        return new NewRecord(key, value, headers, OptionalLong.of(millis), partition);
    }

    /** The topic must have been given this partition. Without this call a record goes to partition 0, whatever its key. */
    public NewRecord withPartition(int index) {
        return new NewRecord(key, value, headers, timestamp, index);
    }
}
