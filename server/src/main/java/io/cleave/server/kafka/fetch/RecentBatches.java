package io.cleave.server.kafka.fetch;

import io.cleave.core.ring.HashRange;
import io.cleave.server.kafka.common.Batches;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The newest small batches of the topics that several readers follow, kept as they are stored. All readers that keep up take them from
 * here, so none has to find them in the topic's index and cut them out of the log. The node's thread adds, and any thread reads.
 *
 * <p>A batch may be here before it is durable, so a reader takes only those below the end of a view that it has been shown.
 */
final class RecentBatches {
    /** Finding a larger one costs little beside copying it. */
    static final int MAX_BATCH_BYTES = 16 << 10;

    /** Only the log can tell that a record has expired, so it may be served for this much longer. */
    static final long MAX_AGE_NANOS = Duration.ofSeconds(10).toNanos();

    /** For its object, and its place in the map. */
    private static final int OVERHEAD_BYTES = 160;

    /** One batch, linked to those just before and after it in its topic. */
    static final class Batch {
        final long offset;
        final int records;
        final byte[] bytes;
        private final long hash;
        private final long life;
        private final long storedAtNanos;
        private volatile @Nullable Batch previous;
        private volatile @Nullable Batch next;

        private Batch(long hash, long life, long offset, int records, byte[] bytes, long storedAtNanos) {
            this.hash = hash;
            this.life = life;
            this.offset = offset;
            this.records = records;
            this.bytes = bytes;
            this.storedAtNanos = storedAtNanos;
        }

        long end() {
            return offset + records;
        }

        /** The one that begins at its end, if that is here. */
        @Nullable
        Batch next() {
            return next;
        }
    }

    private final long maxBytes;
    private final Map<Long, Batch> newest = new ConcurrentHashMap<>();

    // These two belong to the node's thread.
    private final Queue<Batch> oldestFirst = new ArrayDeque<>();
    private long heldBytes;

    RecentBatches(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** What a transaction's batch means to a reader depends on its marker, so those are left to the log. */
    void add(long hash, long life, long offset, int records, ByteBuffer batch, long nowNanos) {
        if (batch.remaining() > MAX_BATCH_BYTES || Batches.isTransactional(batch)) {
            return;
        }
        byte[] bytes = new byte[batch.remaining()];
        batch.get(batch.position(), bytes);
        Batch added = new Batch(hash, life, offset, records, bytes, nowNanos);
        Batch before = newest.get(hash);
        if (before != null && before.life == life && before.end() == offset) {
            added.previous = before;
            before.next = added;
        }
        newest.put(hash, added);
        oldestFirst.add(added);
        heldBytes += OVERHEAD_BYTES + bytes.length;
        while (!oldestFirst.isEmpty()
                && (heldBytes > maxBytes || nowNanos - oldestFirst.element().storedAtNanos > MAX_AGE_NANOS)) {
            drop(oldestFirst.remove());
        }
    }

    /** Some of them may never become durable, and another owner may give their offsets to other records. */
    void forget(HashRange range) {
        newest.keySet().removeIf(range::contains);
    }

    /** Of the unbroken run of batches that ends with the topic's newest, the first that begins at the offset or later. */
    @Nullable
    Batch firstFrom(long hash, long life, long offset, long nowNanos) {
        Batch first = null;
        for (Batch batch = newest.get(hash);
                batch != null
                        && batch.life == life
                        && batch.offset >= offset
                        && nowNanos - batch.storedAtNanos <= MAX_AGE_NANOS;
                batch = batch.offset == offset ? null : batch.previous) {
            first = batch;
        }
        return first;
    }

    private void drop(Batch oldest) {
        heldBytes -= OVERHEAD_BYTES + oldest.bytes.length;
        Batch next = oldest.next;
        if (next == null) {
            newest.remove(oldest.hash, oldest);
        } else {
            next.previous = null;
            oldest.next = null;
        }
    }
}
