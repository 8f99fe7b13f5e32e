package io.cleave.server.log.disk;

/** Where an entry's frame begins, and the length of the entry in it. */
record Place(long ledgerId, long id, FileId file, long offset, int length) {
    long end() {
        return offset + Frames.HEADER_BYTES + length;
    }
}
