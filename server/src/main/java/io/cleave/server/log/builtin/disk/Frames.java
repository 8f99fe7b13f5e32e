package io.cleave.server.log.builtin.disk;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32C;

/**
 * A file holds a frame for each entry: the file's salt, a length, a checksum, and the entry, which begins with its
 * ledger's id and its own. The salt lets a scan find the next frame after damage. Nobody outside knows it, so neither a
 * client's record nor a block of some older file passes for a frame.
 */
final class Frames {
    static final int HEADER_BYTES = Long.BYTES + 2 * Integer.BYTES;
    static final int MIN_ENTRY_BYTES = 2 * Long.BYTES;

    /** More than a bookie's connections let through. */
    static final int MAX_ENTRY_BYTES = 8 << 20;

    private static final int LENGTH_AT = Long.BYTES;

    private Frames() {}

    static void putHeader(ByteBuffer out, FileId file, ByteBuf entry) {
        out.putLong(file.salt()).putInt(entry.readableBytes()).putInt(checksumOf(entry));
    }

    static FileLocation placeOf(ByteBuf entry, FileId file, long offset) {
        int at = entry.readerIndex();
        return new FileLocation(
                entry.getLong(at),
                entry.getLong(at + Long.BYTES),
                file,
                offset,
                entry.readableBytes(),
                BlockSums.ofEntry(entry, offset + HEADER_BYTES));
    }

    /** The length of entry that the header at an offset announces, or -1 if there is no header. */
    static int lengthAt(FileChannel channel, FileId file, long offset) throws IOException {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        int length = fill(header, channel, offset) && header.getLong(0) == file.salt() ? header.getInt(LENGTH_AT) : -1;
        return length >= MIN_ENTRY_BYTES && length <= MAX_ENTRY_BYTES ? length : -1;
    }

    /** Reads a frame into an empty buffer. If it is sound, the buffer's readable bytes are its entry. */
    static boolean read(FileChannel channel, FileId file, long offset, int length, ByteBuf into) throws IOException {
        int bytes = HEADER_BYTES + length;
        into.ensureWritable(bytes);
        if (!fill(into.nioBuffer(0, bytes), channel, offset)) {
            return false;
        }
        return unwrap(into.setIndex(0, bytes), file, length);
    }

    /** Whether a buffer holds the sound frame that belongs there. If so, its readable bytes are then the entry. */
    static boolean unwrap(ByteBuf frame, FileLocation place) {
        return unwrap(frame, place.file(), place.length())
                && frame.getLong(frame.readerIndex()) == place.ledgerId()
                && frame.getLong(frame.readerIndex() + Long.BYTES) == place.id();
    }

    private static boolean unwrap(ByteBuf frame, FileId file, int length) {
        return frame.readableBytes() == HEADER_BYTES + length
                && frame.readLong() == file.salt()
                && frame.readInt() == length
                && frame.readInt() == checksumOf(frame);
    }

    /** False if the file ends first. */
    static boolean fill(ByteBuffer buffer, FileChannel channel, long offset) throws IOException {
        for (long at = offset; buffer.hasRemaining(); ) {
            int read = channel.read(buffer, at);
            if (read < 0) {
                return false;
            }
            at += read;
        }
        return true;
    }

    private static int checksumOf(ByteBuf entry) {
        CRC32C checksum = new CRC32C();
        for (ByteBuffer part : entry.nioBuffers()) {
            checksum.update(part);
        }
        return (int) checksum.getValue();
    }
}
