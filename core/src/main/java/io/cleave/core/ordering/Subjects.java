package io.cleave.core.ordering;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import java.util.Arrays;
import java.util.stream.LongStream;

/** The parts of an item that a change is about, such as settings or offsets, each as a number. Immutable. */
public final class Subjects {
    public static final Subjects WHOLE_ITEM = new Subjects(new long[0]);

    /** They rise. None stands for all. */
    private final long[] keys;

    private Subjects(long[] keys) {
        this.keys = keys;
    }

    /** There must be at least one. */
    public static Subjects of(LongStream keys) {
        return new Subjects(keys.sorted().distinct().toArray());
    }

    static Subjects read(ByteReader in) {
        int count = in.count();
        return count == 0 ? WHOLE_ITEM : of(LongStream.generate(in::int64).limit(count));
    }

    void writeTo(ByteWriter out) {
        out.varint(keys.length);
        Arrays.stream(keys).forEach(out::int64);
    }

    int size() {
        return keys.length;
    }

    boolean overlaps(Subjects other) {
        if (keys.length > other.keys.length) {
            return other.overlaps(this);
        }
        return keys.length == 0 || Arrays.stream(keys).anyMatch(other::has);
    }

    boolean covers(Subjects other) {
        return keys.length == 0
                || (other.keys.length > 0 && Arrays.stream(other.keys).allMatch(this::has));
    }

    Subjects and(Subjects other) {
        if (covers(other)) {
            return this;
        }
        return other.covers(this) ? other : of(LongStream.concat(Arrays.stream(keys), Arrays.stream(other.keys)));
    }

    private boolean has(long key) {
        return Arrays.binarySearch(keys, key) >= 0;
    }
}
