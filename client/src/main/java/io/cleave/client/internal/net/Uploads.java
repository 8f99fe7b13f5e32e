package io.cleave.client.internal.net;

/**
 * Keeps a large request that is crossing a slow link from being taken for a dead connection. A node says nothing until it has
 * the whole request, and one that is given up would only be sent over the same link again.
 */
final class Uploads {
    private static final int LARGE_BYTES = 32 << 10;
    private static final int MOST_PATIENCE = 16;

    /** What the kernel's buffer holds leaves unseen. So each large request that is given up doubles the time for the next. */
    private int patience = 1;

    private long unsentBytes;
    private boolean hasMoved;
    private long movedAtNanos;

    /** Says how much the socket has yet to take. */
    void noteUnsent(long bytes, long nowNanos) {
        if (bytes < unsentBytes) {
            hasMoved = true;
            movedAtNanos = nowNanos;
        }
        unsentBytes = bytes;
    }

    /** @param requestBytes of the oldest request that has no answer */
    boolean givesUp(int requestBytes, long quietNanos, long limitNanos, long nowNanos) {
        if (requestBytes < LARGE_BYTES) {
            return quietNanos > limitNanos;
        }
        long stillNanos = hasMoved ? Math.min(quietNanos, nowNanos - movedAtNanos) : quietNanos;
        if (stillNanos <= patience * limitNanos) {
            return false;
        }
        patience = Math.min(MOST_PATIENCE, 2 * patience);
        return true;
    }

    void answered(int requestBytes, boolean promptly) {
        if (promptly && requestBytes >= LARGE_BYTES) {
            patience = Math.max(1, patience - 1);
        }
    }
}
