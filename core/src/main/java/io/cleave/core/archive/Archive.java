package io.cleave.core.archive;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a kept partition's metadata says of its rewritten records. Segments serve the offsets before {@code archivedTo}, and
 * the partition's index serves the rest, which is its tail. A partition that has an archive, even an empty one, is secured:
 * nothing that it needs has been promised to expiry.
 *
 * @param securedIn the table's epoch in which that was established. A restore begins another, and may bring old pointers back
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
        List<Need> needs) {
    private static final Archive EMPTY = new Archive(0, 0, 0, Cleaned.NOTHING, null, List.of());
    private static final int BASE_HEAP_BYTES = 240;
    private static final int HEAP_BYTES_PER_NEED = 40;

    public record Need(long logId, long firstEntry) {}

    public static Archive empty(long securedIn) {
        return securedIn == 0 ? EMPTY : new Archive(securedIn, 0, 0, Cleaned.NOTHING, null, List.of());
    }

    /** @param root is the one segment, or lists them all */
    public static List<Need> needsOf(@Nullable Extent root, List<Extent> segments) {
        Map<Long, Long> firstEntries = new TreeMap<>();
        Stream.concat(Stream.ofNullable(root), segments.stream())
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
        Need[] needs = new Need[in.count()];
        Arrays.setAll(needs, index -> new Need(in.varint(), in.varint()));
        return new Archive(
                securedIn,
                archivedTo,
                appendedBefore,
                cleaned,
                needs.length == 0 ? null : Extent.read(in),
                List.of(needs));
    }

    public void writeTo(ByteWriter out) {
        out.varint(securedIn).varint(archivedTo);
        if (archivedTo == 0) {
            return;
        }
        cleaned.writeTo(out.varint(appendedBefore));
        out.varint(needs.size());
        needs.forEach(need -> out.varint(need.logId()).varint(need.firstEntry()));
        if (root != null) {
            root.writeTo(out);
        }
    }

    /** @param cut by log id, the first entry that stays */
    public boolean reachesBelow(LongUnaryOperator cut) {
        return needs.stream().anyMatch(need -> need.firstEntry() < cut.applyAsLong(need.logId()));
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
}
