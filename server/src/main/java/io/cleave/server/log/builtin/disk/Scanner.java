package io.cleave.server.log.builtin.disk;

import io.cleave.server.log.builtin.disk.io.Blocks;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/** Finds the sound frames of a file, in order, passing over whatever is torn, damaged or unreadable. */
final class Scanner {

    private final FileChannel channel;
    private final FileId file;
    private final long size;
    private final ByteBuf frame = Unpooled.buffer();
    private final ByteBuffer searched = ByteBuffer.allocate(Blocks.BYTES + Long.BYTES);
    private long offset;

    Scanner(FileChannel channel, FileId file, long from) throws IOException {
        this.channel = channel;
        this.file = file;
        size = channel.size();
        offset = from;
    }

    /** Null at the end. */
    @Nullable
    FileLocation next() throws IOException {
        while (offset < size) {
            if (readFrame()) {
                FileLocation found = Frames.placeOf(frame, file, offset);
                offset = found.end();
                return found;
            }
            offset = nextSalt(offset + 1);
        }
        return null;
    }

    private boolean readFrame() throws ClosedChannelException {
        try {
            int length = Frames.lengthAt(channel, file, offset);
            return length >= 0 && Frames.read(channel, file, offset, length, frame.clear());
        } catch (ClosedChannelException e) {
            throw e;
        } catch (IOException badBlock) {
            return false;
        }
    }

    /** Or else a later place to search from. It reads a block at a time, so that a bad one costs no other. */
    private long nextSalt(long from) throws IOException {
        // The salt may begin in one block and end in the next.
        long until = (from + Long.BYTES - 1) / Blocks.BYTES * Blocks.BYTES + Blocks.BYTES;
        try {
            Frames.fill(searched.clear().limit((int) (until - from)), channel, from);
        } catch (ClosedChannelException e) {
            throw e;
        } catch (IOException badBlock) {
            return from / Blocks.BYTES * Blocks.BYTES + Blocks.BYTES;
        }
        int at = 0;
        while (at + Long.BYTES <= searched.position() && searched.getLong(at) != file.salt()) {
            at++;
        }
        return from + at;
    }
}
