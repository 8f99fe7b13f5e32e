package io.cleave.core.archive;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;

/**
 * How far compaction has come.
 *
 * @param to no key has two records before this offset
 * @param thinnedTo no record has been removed from this offset on. It is beyond {@code to} after a pass that didn't finish
 * @param dirtyBytes of the batches from {@code to} on that lie in segments
 * @param firstTombstone the offset of the first that is left before {@code to}, or {@link #NO_TOMBSTONE}
 * @param lastTombstone likewise
 * @param purgedTo no tombstone from this offset on has been dropped for its age. Below format level 6 it is {@code thinnedTo}
 */
public record Cleaned(
        long to, long thinnedTo, long dirtyBytes, long firstTombstone, long lastTombstone, long purgedTo) {
    public static final long NO_TOMBSTONE = -1;
    public static final Cleaned NOTHING = new Cleaned(0, 0, 0, NO_TOMBSTONE, NO_TOMBSTONE, 0);

    static Cleaned read(ByteReader in) {
        long to = in.varint();
        long thinnedTo = in.varint();
        return new Cleaned(to, thinnedTo, in.varint(), in.signedVarint(), in.signedVarint(), thinnedTo);
    }

    void writeTo(ByteWriter out) {
        out.varint(to)
                .varint(thinnedTo)
                .varint(dirtyBytes)
                .signedVarint(firstTombstone)
                .signedVarint(lastTombstone);
    }

    /** After a rewrite that hasn't finished a pass. */
    public Cleaned unfinished(long filteredTo, long bytes) {
        return new Cleaned(to, Math.max(thinnedTo, filteredTo), bytes, firstTombstone, lastTombstone, purgedTo);
    }

    /** After older copies have taken the place of lost records, so that any key may have several again. */
    public Cleaned undone(long bytes) {
        return new Cleaned(0, thinnedTo, bytes, NO_TOMBSTONE, NO_TOMBSTONE, purgedTo);
    }

    public Cleaned withPurgedTo(long offset) {
        return new Cleaned(to, thinnedTo, dirtyBytes, firstTombstone, lastTombstone, offset);
    }

    public boolean hasTombstoneBefore(long offset) {
        return firstTombstone != NO_TOMBSTONE && firstTombstone < offset;
    }
}
