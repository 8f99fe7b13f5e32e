package io.cleave.server.log.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Adds any number of bytes to a new file, and writes only whole {@link Blocks}. Nothing is durable until it is synced. */
final class BlockWriter {
    private static final int BUFFER_BYTES = 256 << 10;
    private static final ByteBuffer ZEROS = newBuffer().asReadOnlyBuffer();

    private final FileChannel channel;

    /** The file's end, from the start of a block. A block that is partly filled stays here, and is written again. */
    private final ByteBuffer tail;

    private long tailAt;

    /** @param buffer from {@link #newBuffer}. Only a collection frees one, so it is passed on from file to file */
    BlockWriter(FileChannel channel, ByteBuffer buffer) {
        this.channel = channel;
        tail = buffer.clear();
    }

    static ByteBuffer newBuffer() {
        return Blocks.allocate(BUFFER_BYTES);
    }

    long end() {
        return tailAt + tail.position();
    }

    void add(ByteBuffer bytes) throws IOException {
        for (int at = bytes.position(); at < bytes.limit(); ) {
            int taken = Math.min(bytes.limit() - at, tail.remaining());
            tail.put(tail.position(), bytes, at, taken).position(tail.position() + taken);
            at += taken;
            if (!tail.hasRemaining()) {
                write();
            }
        }
    }

    /** Sends all that was added to the file. */
    void write() throws IOException {
        int filled = tail.position();
        int partial = filled % Blocks.BYTES;
        int padding = Blocks.paddingAfter(filled);
        tail.put(filled, ZEROS, 0, padding);
        writeFully(tail.slice(0, filled + padding), tailAt);
        tail.put(0, tail, filled - partial, partial).position(partial);
        tailAt += filled - partial;
    }

    /** Writes at least that many zeros after the last block, and returns where they stop. */
    long writeZeros(long bytes) throws IOException {
        long at = end() + Blocks.paddingAfter(end());
        for (long least = at + bytes; at < least; at += BUFFER_BYTES) {
            writeFully(ZEROS.duplicate(), at);
        }
        return at;
    }

    private void writeFully(ByteBuffer blocks, long at) throws IOException {
        while (blocks.hasRemaining()) {
            channel.write(blocks, at + blocks.position());
        }
    }
}
