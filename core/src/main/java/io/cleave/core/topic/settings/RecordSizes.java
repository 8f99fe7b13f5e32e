package io.cleave.core.topic.settings;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** How much has been appended after some of a topic's offsets, for a topic with {@code retention.bytes}. */
public final class RecordSizes {
    /** A partition keeps about one such share of its limit more than it must. */
    private static final int SHARES_OF_LIMIT = 8;

    /** It is reached when the limit has been raised, or when much is appended between two looks at the topic. */
    private static final int MAX_MARKS = 2 * SHARES_OF_LIMIT;

    private static final int BASE_HEAP_BYTES = 64;
    private static final int HEAP_BYTES_PER_MARK = 40;

    /** The topic has all that was ever appended but so many bytes from this offset on, unless compaction has thinned them since. */
    public record Mark(long offset, long bytesBefore) {}

    /** Oldest first. The first may lie at or before the topic's start, and then says how much the topic has at most. */
    private final List<Mark> marks = new ArrayList<>(0);

    /** How much had been appended when this owner last measured under the present settings, or 0. */
    private long measuredAtBytes;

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

    /**
     * The last offset after which the topic is known to have at least the limit, or 0.
     *
     * @param thinnedTo less may be left than was appended after an earlier offset
     */
    public long startFor(long bytesAppended, long limit, long thinnedTo) {
        long offset = 0;
        for (Mark mark : marks) {
            offset = mark.offset() >= thinnedTo && bytesAppended - mark.bytesBefore() >= limit ? mark.offset() : offset;
        }
        return offset;
    }

    public void forgetBefore(long start) {
        while (marks.size() > 1 && marks.get(1).offset() <= start) {
            marks.remove(0);
        }
    }

    /** Whether the marks are too few or too old to keep the topic near its limit. */
    public boolean needsMeasuring(long start, long bytesAppended, long limit) {
        long atMost = bytesAppended
                - (marks.isEmpty() || marks.get(0).offset() > start
                        ? 0
                        : marks.get(0).bytesBefore());
        return atMost - limit > limit / SHARES_OF_LIMIT
                && (measuredAtBytes == 0 || bytesAppended - measuredAtBytes > limit / MAX_MARKS);
    }

    public Optional<Mark> firstFrom(long offset) {
        return marks.stream().filter(mark -> mark.offset() >= offset).findFirst();
    }

    /** The topic's start has moved to the mark that was found by measuring back from the origin. */
    public void measured(Mark found, Mark origin, long bytesAppended) {
        measuredAtBytes = bytesAppended;
        marks.removeIf(mark -> mark.offset() < origin.offset());
        marks.add(0, found);
    }

    public void limitHasChanged() {
        measuredAtBytes = 0;
    }
}
