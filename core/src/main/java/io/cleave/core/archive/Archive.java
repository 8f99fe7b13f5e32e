package io.cleave.core.archive;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a kept partition's metadata says of its rewritten records. Segments serve the offsets before {@code archivedTo}, and
 * the partition's index serves the rest, which is its tail. A partition is <i>secured</i> if nothing that it needs has been
 * promised to expiry.
 *
 * @param securedIn the table's epoch in which that was established. A restore begins another, and may bring old pointers back.
 *     It is {@link #LAPSED} once the partition needn't be kept any more, and has left its tail to expiry
 * @param appendedBefore about how many bytes had been appended before {@code archivedTo}
 * @param root the only segment, or the catalogue that lists several. It is null if there is none
 * @param needs the first entry that it uses of each log, so that a round can check it without a read
 */
public record Archive(
        long securedIn,
        long archivedTo,
        long appendedBefore,
        Cleaned cleaned,
        @Nullable Extent root,
        List<Need> needs,
        Gaps gaps) {
    public static final long LAPSED = -1;

    private static final Archive EMPTY = new Archive(0, 0, 0, Cleaned.NOTHING, null, List.of());
    /** In place of a log's id among the stored needs. */
    private static final long PURGED_TO = -2;

    private static final int BASE_HEAP_BYTES = 240;
    private static final int HEAP_BYTES_PER_NEED = 40;
    private static final int BASE_PACKED_BYTES = 44;
    private static final int PACKED_BYTES_PER_NEED = 12;

    public record Need(long logId, long firstEntry) {}

    public Archive(
            long securedIn,
            long archivedTo,
            long appendedBefore,
            Cleaned cleaned,
            @Nullable Extent root,
            List<Need> needs) {
        this(securedIn, archivedTo, appendedBefore, cleaned, root, needs, Gaps.NONE);
    }

    public static Archive empty(long securedIn) {
        return securedIn == 0 ? EMPTY : new Archive(securedIn, 0, 0, Cleaned.NOTHING, null, List.of());
    }

    /** @param root is the one segment, or lists them all */
    public static List<Need> needsOf(@Nullable Extent root, List<Extent> segments) {
        Map<Long, Long> firstEntries = new TreeMap<>();
        Stream.concat(Stream.ofNullable(root), segments.stream())
                .filter(each -> !each.isGap())
                .forEach(each -> firstEntries.merge(each.position().logId(), each.firstEntry(), Math::min));
        return firstEntries.entrySet().stream()
                .map(each -> new Need(each.getKey(), each.getValue()))
                .toList();
    }

    public static Archive read(ByteReader in) {
        long securedIn = in.varint();
        long archivedTo = in.varint();
        if (archivedTo == 0) {
            return empty(securedIn);
        }
        long appendedBefore = in.varint();
        Cleaned cleaned = Cleaned.read(in);
        int count = in.count();
        List<Need> needs = new ArrayList<>(count);
        Gaps gaps = Gaps.NONE;
        for (int left = count; left > 0; left--) {
            long logId = in.varint();
            if (logId == Extent.NO_LOG) {
                gaps = new Gaps(in.varint(), in.varint());
            } else if (logId == PURGED_TO) {
                cleaned = cleaned.withPurgedTo(in.varint());
            } else {
                needs.add(new Need(logId, in.varint()));
            }
        }
        return new Archive(
                securedIn,
                archivedTo,
                appendedBefore,
                cleaned,
                count == 0 ? null : Extent.read(in),
                List.copyOf(needs),
                gaps);
    }

    public void writeTo(ByteWriter out) {
        out.varint(securedIn).varint(archivedTo);
        if (archivedTo == 0) {
            return;
        }
        cleaned.writeTo(out.varint(appendedBefore));
        boolean hasGaps = !gaps.equals(Gaps.NONE);
        boolean knowsPurges = root != null && cleaned.purgedTo() != cleaned.thinnedTo();
        out.varint(needs.size() + (hasGaps ? 1 : 0) + (knowsPurges ? 1 : 0));
        if (knowsPurges) {
            out.varint(PURGED_TO).varint(cleaned.purgedTo());
        }
        if (hasGaps) {
            out.varint(Extent.NO_LOG).varint(gaps.from()).varint(gaps.to());
        }
        needs.forEach(need -> out.varint(need.logId()).varint(need.firstEntry()));
        if (root != null) {
            root.writeTo(out);
        }
    }

    /** @param cut by log id, the first entry that stays */
    public boolean reachesBelow(LongUnaryOperator cut) {
        return needs.stream().anyMatch(need -> need.firstEntry() < cut.applyAsLong(need.logId()));
    }

    public boolean hasLapsed() {
        return securedIn == LAPSED;
    }

    public Archive lapsed() {
        return new Archive(LAPSED, archivedTo, appendedBefore, cleaned, root, needs, gaps);
    }

    /** Once all of them are before the partition's start. */
    public Archive withoutSegments() {
        return root == null
                ? this
                : new Archive(securedIn, archivedTo, appendedBefore, Cleaned.NOTHING, null, List.of());
    }

    /** The size of the tail's batches from an offset on, if its records are all of one size. */
    public long tailBytesFrom(long offset, long end, long bytesAppended) {
        long records = end - Math.max(offset, archivedTo);
        return records <= 0
                ? 0
                : (long) Math.ceil((double) records / (end - archivedTo) * (bytesAppended - appendedBefore));
    }

    public long bytes() {
        return root == null ? 0 : root.bytes();
    }

    /** An estimate. An empty one counts as much as one with a segment, since it will have that. */
    public int heapBytes() {
        return BASE_HEAP_BYTES + HEAP_BYTES_PER_NEED * Math.max(1, needs.size());
    }

    /** The same for a topic that is held as bytes. */
    public int packedBytes() {
        return BASE_PACKED_BYTES + PACKED_BYTES_PER_NEED * Math.max(1, needs.size());
    }
}
