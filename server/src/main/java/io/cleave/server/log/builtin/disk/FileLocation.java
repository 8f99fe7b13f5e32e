package io.cleave.server.log.builtin.disk;

import org.jspecify.annotations.Nullable;

/**
 * Where an entry's frame begins, and the length of the entry in it.
 *
 * @param sums null for a small or unsound entry, and for one that an earlier version has indexed
 */
public record FileLocation(
        long ledgerId,
        long id,
        FileId file,
        long offset,
        int length,
        @Nullable BlockSums sums) {
    long end() {
        return offset + Frames.HEADER_BYTES + length;
    }

    /** In its file. */
    public long payloadOffset() {
        return offset + Frames.HEADER_BYTES + BlockSums.ENVELOPE_BYTES;
    }

    public int payloadBytes() {
        return length - BlockSums.ENVELOPE_BYTES;
    }
}
