package io.cleave.server.kafka.fetch;

import io.cleave.server.kafka.wire.OffHeapRecords;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Some of one topic's {@link RecentBatches}, without a gap and as a response has them. So a reader takes any number with one copy.
 * The node's thread adds, and what is below {@link #count} never changes.
 */
final class RecentRun {
    /** For its objects, and its place in the map. */
    private static final int OVERHEAD_BYTES = 240;

    final long hash;
    final long life;
    final long beganAtNanos;
    final ByteBuf bytes;

    /** The runs that end where it begins, and that begin where it ends. */
    volatile @Nullable RecentRun previous;

    volatile @Nullable RecentRun next;

    // Where each batch begins, and where the last one ends.
    private final long[] offsets;
    private final int[] positions;

    private volatile int count;

    /** It has room for so many batches of the given size. */
    RecentRun(long hash, long life, long offset, int batches, int batchBytes, long nowNanos) {
        this.hash = hash;
        this.life = life;
        beganAtNanos = nowNanos;
        bytes = Unpooled.wrappedBuffer(new byte[batches * batchBytes]);
        offsets = new long[batches + 1];
        positions = new int[batches + 1];
        offsets[0] = offset;
    }

    /** False if it doesn't fit. */
    boolean add(int records, ByteBuffer batch) {
        int last = count;
        int at = positions[last];
        if (last + 1 == offsets.length || batch.remaining() > bytes.capacity() - at) {
            return false;
        }
        batch.get(batch.position(), bytes.array(), at, batch.remaining());
        OffHeapRecords.place(bytes, at, offsets[last]);
        offsets[last + 1] = offsets[last] + records;
        positions[last + 1] = at + batch.remaining();
        count = last + 1;
        return true;
    }

    int count() {
        return count;
    }

    /** @param batch up to its count, which gives its end */
    long offsetOf(int batch) {
        return offsets[batch];
    }

    int positionOf(int batch) {
        return positions[batch];
    }

    /** The first batch that begins at the offset or later, or else its count at that moment. */
    int firstFrom(long offset) {
        int found = Arrays.binarySearch(offsets, 0, count, offset);
        return found < 0 ? -found - 1 : found;
    }

    /** The batch after the last one from {@code first} on that ends by the offset, and within so many bytes. */
    int endOfWhatFits(int first, long endOffset, int mostBytes) {
        int most = count;
        int end = first;
        while (end < most && offsets[end + 1] <= endOffset && positions[end + 1] - positions[first] <= mostBytes) {
            end++;
        }
        return end;
    }

    long heapBytes() {
        return OVERHEAD_BYTES + bytes.capacity() + (long) offsets.length * (Long.BYTES + Integer.BYTES);
    }
}
