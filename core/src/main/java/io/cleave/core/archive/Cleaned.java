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
 */
public record Cleaned(long to, long thinnedTo, long dirtyBytes, long firstTombstone, long lastTombstone) {
    public static final long NO_TOMBSTONE = -1;
    public static final Cleaned NOTHING = new Cleaned(0, 0, 0, NO_TOMBSTONE, NO_TOMBSTONE);

    static Cleaned read(ByteReader in) {
        return new Cleaned(in.varint(), in.varint(), in.varint(), in.signedVarint(), in.signedVarint());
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
        return new Cleaned(to, Math.max(thinnedTo, filteredTo), bytes, firstTombstone, lastTombstone);
    }

    public boolean hasTombstoneBefore(long offset) {
        return firstTombstone != NO_TOMBSTONE && firstTombstone < offset;
    }
}
