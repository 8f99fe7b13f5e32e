package io.cleave.core.node.recovery;

import java.time.Duration;

/** How a replay of a live log is doing against its writer, judged by how long its reads take. */
final class Pursuit {
    /** A read that is quicker than this leaves too little for another to gain anything. */
    private static final long QUICK_NANOS = Duration.ofMillis(25).toNanos();

    /** The read after the seal takes about as long as those before it, and writers wait for that one. */
    private static final long BEARABLE_NANOS = Duration.ofMillis(100).toNanos();

    /** Reads that stay longer than that for so long will get no shorter, as over a slow link. */
    private static final long PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

    /** A replay that has read nothing for this long isn't caught up, so no cutover is made to a node that can't read. */
    private static final long OUT_OF_TOUCH_NANOS = Duration.ofSeconds(1).toNanos();

    private long beganAtNanos;
    private long endedAtNanos = Long.MIN_VALUE / 2;
    private long succeededAtNanos = Long.MIN_VALUE / 2;
    private long lastTookNanos = Long.MAX_VALUE;
    private long bearableAtNanos;
    private boolean isClose;
    private boolean hasFailed;

    void began(long nowNanos) {
        beganAtNanos = nowNanos;
    }

    void ended(boolean succeeded, long nowNanos) {
        endedAtNanos = nowNanos;
        hasFailed = !succeeded;
        if (succeeded) {
            long took = nowNanos - beganAtNanos;
            // Reads that have all but stopped shrinking aren't worth waiting for: the writer is keeping up.
            boolean isLevel = isClose || took >= lastTookNanos - lastTookNanos / 8;
            bearableAtNanos = took < BEARABLE_NANOS || lastTookNanos == Long.MAX_VALUE ? nowNanos : bearableAtNanos;
            isClose = took < QUICK_NANOS
                    || (isLevel && (took < BEARABLE_NANOS || nowNanos - bearableAtNanos > PATIENCE_NANOS));
            lastTookNanos = took;
            succeededAtNanos = nowNanos;
        }
    }

    boolean isCaughtUp(long nowNanos) {
        return isClose && isInTouch(nowNanos);
    }

    /** Hardly longer than the waits between the threads that a read passes through. */
    boolean isQuick() {
        return lastTookNanos < QUICK_NANOS / 2;
    }

    /** Whether the last read succeeded, but took longer than writers should wait after a seal. */
    boolean lags() {
        return !hasFailed && lastTookNanos >= BEARABLE_NANOS && lastTookNanos != Long.MAX_VALUE;
    }

    boolean isInTouch(long nowNanos) {
        return nowNanos - succeededAtNanos < OUT_OF_TOUCH_NANOS;
    }

    /** Whether the last read failed. */
    boolean hasFailed() {
        return hasFailed;
    }

    long endedAtNanos() {
        return endedAtNanos;
    }
}
