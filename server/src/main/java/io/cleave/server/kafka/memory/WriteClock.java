package io.cleave.server.kafka.memory;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the node's thread in step with the thread that reads quiet writers' sockets only just before each write of the log. The node
 * says when it will write next, and the reader when it will have read. Either may be wrong, which costs only time.
 */
public final class WriteClock {
    public static final long NEVER = Long.MAX_VALUE;

    /** A read that is later than this misses its write. */
    static final long PATIENCE_NANOS = Duration.ofMillis(2).toNanos();

    /** A long read lets the node begin with what it has. */
    static final long MAX_HELD_NANOS = Duration.ofMillis(1).toNanos();

    private final Runnable wakeNode;
    private volatile long nextWriteNanos = System.nanoTime();
    private volatile long nextReadNanos = NEVER;
    private volatile boolean isNodeWaiting;

    /** Other threads compare this only with themselves, so they needn't see its newest value. */
    private @Nullable Thread reading;

    private long heldSinceNanos = NEVER;

    public WriteClock(Runnable wakeNode) {
        this.wakeNode = wakeNode;
    }

    /** From the node. An append that comes before that moment would only wait for it. */
    public void willWriteAt(long nanos) {
        nextWriteNanos = nanos;
    }

    public long nextWriteNanos() {
        return nextWriteNanos;
    }

    /** From the reader. */
    public void willReadAt(long nanos) {
        nextReadNanos = nanos;
    }

    /** Until when the node should wait for a read that is due, or {@link #NEVER} if none is. */
    public long readOwedUntil(long nowNanos) {
        long due = nextReadNanos;
        return due <= nowNanos && nowNanos < due + PATIENCE_NANOS ? due + PATIENCE_NANOS : NEVER;
    }

    /** From the node, which must then ask {@link #readOwedUntil} once more. */
    public void wakeAfterRead() {
        isNodeWaiting = true;
    }

    public void beginRead() {
        reading = Thread.currentThread();
    }

    /** Whether the caller is in a read, whose end wakes the node. Woken now, it would write the first append without the others. */
    public boolean holdsWake(long nowNanos) {
        if (!Thread.currentThread().equals(reading)) {
            return false;
        }
        heldSinceNanos = Math.min(heldSinceNanos, nowNanos);
        return nowNanos - heldSinceNanos < MAX_HELD_NANOS;
    }

    public void endRead() {
        reading = null;
        if (isNodeWaiting || heldSinceNanos != NEVER) {
            isNodeWaiting = false;
            heldSinceNanos = NEVER;
            wakeNode.run();
        }
    }
}
