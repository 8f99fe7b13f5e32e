package io.cleave.core.archive;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
/**
 * How far compaction has come.
 *
 * @param to no key has two records before this offset
 * @param dirtyBytes of the batches from there on that lie in segments
 * @param firstTombstone the offset of the first that is left before {@code to}, or {@link #NO_TOMBSTONE}
 * @param lastTombstone likewise
 */
public record Cleaned(long to, long dirtyBytes, long firstTombstone, long lastTombstone) {
    public static final long NO_TOMBSTONE = -1;
    public static final Cleaned NOTHING = new Cleaned(0, 0, NO_TOMBSTONE, NO_TOMBSTONE);

    static Cleaned read(ByteReader in) {
        return new Cleaned(in.varint(), in.varint(), in.signedVarint(), in.signedVarint());
    }

    void writeTo(ByteWriter out) {
        out.varint(to).varint(dirtyBytes).signedVarint(firstTombstone).signedVarint(lastTombstone);
    }

    public Cleaned withDirtyBytes(long bytes) {
        return new Cleaned(to, bytes, firstTombstone, lastTombstone);
    }

    public boolean hasTombstoneBefore(long offset) {
        return firstTombstone != NO_TOMBSTONE && firstTombstone < offset;
    }
}
