package io.cleave.core.archive;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;

/**
 * What a block says of itself from format level 6 on, so that it can be used after the lists that led to it are lost. The logs also
 * hold blocks that later passes have replaced, and those of passes that never finished.
 *
 * @param from the topic had no other records between this offset and the block's end
 * @param appliedTo it has no value that a tombstone before this offset has deleted
 * @param purgedTo as in {@link Cleaned}, counting the pass that wrote it
 */
public record Provenance(long from, long appliedTo, long purgedTo) {
    static Provenance read(ByteReader in) {
        return new Provenance(in.varint(), in.varint(), in.varint());
    }

    void writeTo(ByteWriter out) {
        out.varint(from).varint(appliedTo).varint(purgedTo);
    }

    public boolean fitsTheSameAs(Provenance other) {
        return appliedTo == other.appliedTo && purgedTo == other.purgedTo;
    }

    /** Whether an archive can take its records from that offset on, and bring no deleted key back. */
    public boolean fits(Cleaned archive, long offset) {
        return purgedTo <= archive.purgedTo() && archive.purgedTo() <= Math.max(offset, appliedTo);
    }
}
