package io.cleave.core.topic.settings;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** How much has been appended after some of a topic's offsets, for a topic with {@code retention.bytes}. */
public final class RecordSizes {
    /** A partition keeps about one such share of its limit more than it must. */
    private static final int SHARES_OF_LIMIT = 8;

    /** It is reached only after the limit has been raised, or in a compacted topic. */
    private static final int MAX_MARKS = 2 * SHARES_OF_LIMIT;

    private static final int BASE_HEAP_BYTES = 64;
    private static final int HEAP_BYTES_PER_MARK = 40;

    private record Mark(long offset, long bytesBefore) {}

    /** Oldest first. */
    private final List<Mark> marks = new ArrayList<>(0);

    public static RecordSizes read(ByteReader in) {
        RecordSizes sizes = new RecordSizes();
        for (int left = in.count(); left > 0; left--) {
            sizes.marks.add(new Mark(in.varint(), in.varint()));
        }
        return sizes;
    }

    public void writeTo(ByteWriter out) {
        out.varint(marks.size());
        marks.forEach(mark -> out.varint(mark.offset()).varint(mark.bytesBefore()));
    }

    public int heapBytes() {
        return BASE_HEAP_BYTES + marks.size() * HEAP_BYTES_PER_MARK;
    }

    /** Says whether the marks have changed. */
    public boolean count(long end, long bytesAppended, long limit) {
        long marked = marks.isEmpty() ? 0 : marks.get(marks.size() - 1).bytesBefore();
        if (bytesAppended - marked <= limit / SHARES_OF_LIMIT) {
            return false;
        }
        if (marks.size() >= MAX_MARKS) {
            marks.remove(1);
        }
        return marks.add(new Mark(end, bytesAppended));
    }

    /** Forgets the offsets after which at least the limit has been appended, and returns the last of them, or 0. */
    public long expire(long bytesAppended, long limit) {
        long offset = 0;
        while (!marks.isEmpty() && bytesAppended - marks.get(0).bytesBefore() >= limit) {
            offset = marks.remove(0).offset();
        }
        return offset;
    }
}
