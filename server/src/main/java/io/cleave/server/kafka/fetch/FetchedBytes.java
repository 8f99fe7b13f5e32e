package io.cleave.server.kafka.fetch;

import io.cleave.server.kafka.common.Batches;
import io.cleave.server.kafka.wire.OffHeapRecords;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds all the batches of one fetch, off the heap, in the order in which they were read. It is their only copy between the
 * log's memory and the socket. The encoded response takes references of its own, so this is closed however the fetch ends.
 * Thread-safe.
 */
final class FetchedBytes implements AutoCloseable {
    private static final int FIRST_CHUNK_BYTES = 4 << 10;

    /** The allocator pools buffers of this size well. */
    private static final int CHUNK_BYTES = 128 << 10;

    private final ByteBufAllocator allocator;
    private final List<ByteBuf> chunks = new ArrayList<>();
    private int bytes;
    private boolean closed;

    FetchedBytes(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    /** Copies a stored batch to the end of a partition's records. Its checksum leaves out the two fields that are written in. */
    synchronized void add(long offset, ByteBuffer batch, OffHeapRecords to) {
        if (closed) {
            throw new IllegalStateException("the fetch has ended");
        }
        int end = batch.limit();
        bytes += batch.remaining();
        for (boolean first = true; batch.position() < end; first = false) {
            ByteBuf chunk = chunkWithRoom();
            int at = chunk.writerIndex();
            int length = Math.min(chunk.writableBytes(), end - batch.position());
            chunk.writeBytes(batch.limit(batch.position() + length));
            if (first) {
                chunk.setLong(at, offset).setInt(at + Batches.LEADER_EPOCH, -1);
            }
            to.add(chunk, at, length);
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        chunks.forEach(ByteBuf::release);
        chunks.clear();
    }

    private ByteBuf chunkWithRoom() {
        if (chunks.isEmpty() || chunks.get(chunks.size() - 1).writableBytes() < Batches.MAGIC) {
            int size = Math.max(FIRST_CHUNK_BYTES, Math.min(CHUNK_BYTES, Integer.highestOneBit(bytes)));
            chunks.add(allocator.directBuffer(size, size));
        }
        return chunks.get(chunks.size() - 1);
    }
}
