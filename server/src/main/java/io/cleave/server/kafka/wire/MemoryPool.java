package io.cleave.server.kafka.wire;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Bytes of memory that all connections share, first come first served. Whoever finds any left gets all that they ask
 * for, so a large request can't hold up the queue, and the budget is overdrawn by one request at most. Thread-safe.
 */
public final class MemoryPool {
    private record Waiter(long bytes, Runnable granted) {}

    /** At most one for each connection. */
    private final Queue<Waiter> waiters = new ArrayDeque<>();

    private final long capacity;
    private long left;

    public MemoryPool(long bytes) {
        capacity = bytes;
        left = bytes;
    }

    /** Takes the bytes and returns true, or else takes them later and then calls {@code granted}, on any thread. */
    public synchronized boolean take(long bytes, Runnable granted) {
        if (left <= 0 || !waiters.isEmpty()) {
            waiters.add(new Waiter(bytes, granted));
            return false;
        }
        left -= bytes;
        return true;
    }

    /** For memory that is already in use. */
    synchronized void charge(long bytes) {
        left -= bytes;
    }

    public void giveBack(long bytes) {
        for (Waiter next = returnAndGrant(bytes); next != null; next = returnAndGrant(0)) {
            next.granted().run();
        }
    }

    public synchronized long left() {
        return left;
    }

    synchronized long used() {
        return capacity - left;
    }

    synchronized boolean isUsedTwiceOver() {
        return left <= -capacity;
    }

    synchronized boolean isContended() {
        return !waiters.isEmpty();
    }

    private synchronized @Nullable Waiter returnAndGrant(long bytes) {
        left += bytes;
        Waiter next = left > 0 ? waiters.poll() : null;
        if (next != null) {
            left -= next.bytes();
        }
        return next;
    }
}
