package io.cleave.server.kafka.fetch;

import io.cleave.server.kafka.common.Batches;
import io.cleave.server.kafka.wire.OffHeapRecords;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds all the batches of one fetch, off the heap. It is their only copy between the
 * log's memory and the socket. The encoded response takes references of its own, so this is closed however the fetch ends.
 * Thread-safe.
 */
final class FetchedBytes implements AutoCloseable {
    private static final int FIRST_CHUNK_BYTES = 4 << 10;

    /** The allocator pools buffers of this size well. */
    private static final int CHUNK_BYTES = 128 << 10;

    private static final int MOST_KEPT_BYTES = 32 << 10;

    private final ByteBufAllocator allocator;
    private final List<ByteBuf> chunks = new ArrayList<>();
    private int bytes;
    private boolean closed;

    FetchedBytes(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    void add(long offset, ByteBuffer batch, OffHeapRecords to) {
        add(offset, batch, to, 0);
    }

    /**
     * Copies a stored batch to the end of a partition's records.
     *
     * @param expectedBytes a guess at their final size. Room is kept for it, since each separate piece is work for the socket
     */
    synchronized void add(long offset, ByteBuffer batch, OffHeapRecords to, long expectedBytes) {
        if (closed) {
            throw new IllegalStateException("the fetch has ended");
        }
        if (to.room() < Batches.MAGIC) {
            giveRoom(to, batch.remaining(), expectedBytes);
        }
        to.begin(offset, batch);
        while (batch.hasRemaining()) {
            giveRoom(to, batch.remaining(), expectedBytes);
            to.fill(batch);
        }
    }

    private void giveRoom(OffHeapRecords to, int neededBytes, long expectedBytes) {
        int wanted = (int) Math.max(neededBytes, Math.min(MOST_KEPT_BYTES, expectedBytes - to.sizeInBytes()));
        ByteBuf chunk = chunkWithRoom(wanted);
        int given = Math.min(wanted, chunk.writableBytes());
        to.giveRoom(chunk, chunk.writerIndex(), given);
        chunk.writerIndex(chunk.writerIndex() + given);
        bytes += given;
    }

    @Override
    public synchronized void close() {
        closed = true;
        chunks.forEach(ByteBuf::release);
        chunks.clear();
    }

    private ByteBuf chunkWithRoom(int wanted) {
        if (chunks.isEmpty() || chunks.get(chunks.size() - 1).writableBytes() < Batches.MAGIC) {
            int size = Math.max(FIRST_CHUNK_BYTES, Math.min(CHUNK_BYTES, Integer.highestOneBit(bytes + wanted)));
            chunks.add(allocator.directBuffer(size, size));
        }
        return chunks.get(chunks.size() - 1);
    }
}
