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
 * The newest small batches of the topics that several readers follow. All readers that keep up take them from
 * here, so none has to find them in the topic's index and cut them out of the log. The node's thread adds, and any thread reads.
 *
 * <p>A batch may be here before it is durable, so a reader takes only those below the end of a view that it has been shown.
 */
final class RecentBatches {
    /** Finding a larger one costs little beside copying it. */
    static final int MAX_BATCH_BYTES = 16 << 10;

    /** Only the log can tell that a record has expired, so it may be served for this much longer. */
    static final long MAX_AGE_NANOS = Duration.ofSeconds(10).toNanos();

    /** A run is dropped whole, so it takes batches for only a part of that time. */
    static final long OPEN_NANOS = MAX_AGE_NANOS / 4;

    private static final int MOST_RUN_BYTES = 32 << 10;

    private final long maxBytes;
    private final Map<Long, RecentRun> newest = new ConcurrentHashMap<>();

    // These two belong to the node's thread.
    private final Queue<RecentRun> oldestFirst = new ArrayDeque<>();
    private long heldBytes;

    RecentBatches(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** What a transaction's batch means to a reader depends on its marker, so those are left to the log. */
    void add(long hash, long life, long offset, int records, ByteBuffer batch, long nowNanos) {
        if (batch.remaining() > MAX_BATCH_BYTES || Batches.isTransactional(batch)) {
            return;
        }
        RecentRun last = newest.get(hash);
        RecentRun before = last != null && last.life == life && last.offsetOf(last.count()) == offset ? last : null;
        boolean isOpen = before != null && nowNanos - before.beganAtNanos < OPEN_NANOS;
        if (before != null && isOpen && before.add(records, batch)) {
            return;
        }
        // A quiet topic's runs have one batch each, and a busy one's grow.
        int hoped = before == null ? 1 : isOpen ? 2 * before.count() : (before.count() + 1) / 2;
        int batches = Math.min(hoped, MOST_RUN_BYTES / batch.remaining());
        RecentRun added = new RecentRun(hash, life, offset, batches, batch.remaining(), nowNanos);
        added.add(records, batch);
        if (before != null) {
            added.previous = before;
            before.next = added;
        }
        newest.put(hash, added);
        oldestFirst.add(added);
        heldBytes += added.heapBytes();
        while (!oldestFirst.isEmpty()
                && (heldBytes > maxBytes || nowNanos - oldestFirst.element().beganAtNanos > MAX_AGE_NANOS)) {
            drop(oldestFirst.remove());
        }
    }

    /** Some of them may never become durable, and another owner may give their offsets to other records. */
    void forget(HashRange range) {
        newest.keySet().removeIf(range::contains);
    }

    /** Of the runs that lead up to the topic's newest without a gap, the first that has a batch which begins at the offset or later. */
    @Nullable
    RecentRun firstFrom(long hash, long life, long offset, long nowNanos) {
        RecentRun first = null;
        for (RecentRun run = newest.get(hash);
                run != null
                        && run.life == life
                        && run.offsetOf(run.count() - 1) >= offset
                        && nowNanos - run.beganAtNanos <= MAX_AGE_NANOS;
                run = run.offsetOf(0) <= offset ? null : run.previous) {
            first = run;
        }
        return first;
    }

    private void drop(RecentRun oldest) {
        heldBytes -= oldest.heapBytes();
        RecentRun next = oldest.next;
        if (next == null) {
            newest.remove(oldest.hash, oldest);
        } else {
            next.previous = null;
            oldest.next = null;
        }
    }
}
