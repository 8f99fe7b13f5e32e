package io.cleave.server.log.builtin.disk.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/**
 * Adds any number of bytes to a new file, in whole {@link Blocks}. A disk that loses power may destroy the block that it
 * is writing, so a block that has been given bytes is never written again. Nothing is durable until it is synced.
 */
public final class BlockWriter {
    private static final int BUFFER_BYTES = 256 << 10;
    private static final ByteBuffer ZEROS = newBuffer().asReadOnlyBuffer();

    private final FileChannel channel;

    /** What has been added and not yet written. It begins at the start of a block. */
    private final ByteBuffer tail;

    private long tailAt;
    private boolean cutShort;

    /** @param buffer from {@link #newBuffer}. Only a collection frees one, so it is passed on from file to file */
    public BlockWriter(FileChannel channel, ByteBuffer buffer) {
        this.channel = channel;
        tail = buffer.clear();
    }

    public static ByteBuffer newBuffer() {
        return Blocks.allocate(BUFFER_BYTES);
    }

    public long end() {
        return tailAt + tail.position();
    }

    /** Whether a write has found the file shorter than what was written before, and so has left a hole. */
    public boolean wasCutShort() {
        return cutShort;
    }

    public void add(ByteBuffer bytes) throws IOException {
        for (int at = bytes.position(); at < bytes.limit(); ) {
            int taken = Math.min(bytes.limit() - at, tail.remaining());
            tail.put(tail.position(), bytes, at, taken).position(tail.position() + taken);
            at += taken;
            if (!tail.hasRemaining()) {
                write();
            }
        }
    }

    /** Sends all that was added to the file. Zeros fill up the last block, and what is added next begins a new one. */
    public void write() throws IOException {
        int filled = tail.position();
        int padding = Blocks.paddingAfter(filled);
        tail.put(filled, ZEROS, 0, padding);
        writeFully(tail.slice(0, filled + padding), tailAt);
        tail.clear();
        tailAt += filled + padding;
    }

    /** Writes at least that many zeros after the last block, and returns where they stop. */
    public long writeZeros(long bytes) throws IOException {
        long at = tailAt;
        for (long least = at + bytes; at < least; at += BUFFER_BYTES) {
            writeFully(ZEROS.duplicate(), at);
        }
        return at;
    }

    private void writeFully(ByteBuffer blocks, long at) throws IOException {
        cutShort |= channel.size() < at;
        while (blocks.hasRemaining()) {
            channel.write(blocks, at + blocks.position());
        }
    }
}
