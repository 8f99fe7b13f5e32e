package io.cleave.server.log.builtin.disk;

/** Where an entry's frame begins, and the length of the entry in it. */
public record FileLocation(long ledgerId, long id, FileId file, long offset, int length) {
    long end() {
        return offset + Frames.HEADER_BYTES + length;
    }
}
