package io.cleave.core.ordering;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The parts of an item that a change is about, such as settings or offsets, each as a number. Immutable.
 *
 * <p>A connection's subjects grow by a few with each change, up to tens of thousands. So a union shares what it grew from, and copies
 * only runs of keys that are about as short as what it adds.
 */
public final class Subjects {
    public static final Subjects WHOLE_ITEM = new Subjects(new long[0], null);

    /** They rise. None stands for all. */
    private final long[] keys;

    /** Further keys, whose own run is over twice as long. */
    private final @Nullable Subjects rest;

    private final int size;

    private Subjects(long[] keys, @Nullable Subjects rest) {
        this.keys = keys;
        this.rest = rest;
        size = keys.length + (rest == null ? 0 : rest.size);
    }

    /** There must be at least one. */
    public static Subjects of(LongStream keys) {
        return new Subjects(keys.sorted().distinct().toArray(), null);
    }

    static Subjects read(ByteReader in) {
        int count = in.count();
        return count == 0 ? WHOLE_ITEM : of(LongStream.generate(in::int64).limit(count));
    }

    void writeTo(ByteWriter out) {
        out.varint(size);
        all().sorted().forEach(out::int64);
    }

    int size() {
        return size;
    }

    boolean overlaps(Subjects other) {
        if (size > other.size) {
            return other.overlaps(this);
        }
        return size == 0 || all().anyMatch(other::has);
    }

    boolean covers(Subjects other) {
        return size == 0 || (other.size > 0 && other.size <= size && other.all().allMatch(this::has));
    }

    Subjects and(Subjects other) {
        if (covers(other)) {
            return this;
        }
        if (other.covers(this)) {
            return other;
        }
        long[] run = other.all().filter(key -> !has(key)).toArray();
        Subjects longer = this;
        for (; longer != null && longer.keys.length <= 2 * run.length; longer = longer.rest) {
            run = Arrays.copyOf(run, run.length + longer.keys.length);
            System.arraycopy(longer.keys, 0, run, run.length - longer.keys.length, longer.keys.length);
        }
        Arrays.sort(run);
        return new Subjects(run, longer);
    }

    private LongStream all() {
        return rest == null ? Arrays.stream(keys) : LongStream.concat(Arrays.stream(keys), rest.all());
    }

    private boolean has(long key) {
        return Arrays.binarySearch(keys, key) >= 0 || (rest != null && rest.has(key));
    }
}
