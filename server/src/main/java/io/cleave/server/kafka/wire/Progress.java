package io.cleave.server.kafka.wire;

import java.time.Duration;

/**
 * Tells a request or a response that has stalled from one that is only slow. Whatever crosses a full link is slow, and would be
 * sent over it again if it were dropped. For one thread.
 */
final class Progress {
    static final Duration PATIENCE_WHILE_OTHERS_WAIT = Duration.ofSeconds(2);

    private static final long PATIENCE_NANOS = Duration.ofSeconds(30).toNanos();

    /** On a link that drops packets, TCP pauses for seconds. So a transfer may also pause for as long as any on its connection has been moving. */
    private static final long MOST_EARNED_NANOS = Duration.ofSeconds(8).toNanos();

    private static final int STEP_BYTES = 4 << 10;

    /** At this rate a megabyte takes two minutes, by when every stock client has given it up. */
    private static final int LEAST_BYTES_PER_SECOND = 8 << 10;

    private long beganAtNanos;
    private long movedAtNanos;
    private long earnedNanos;
    private long bytes;
    private long bytesAtLastStep;

    void begin(long nowNanos) {
        beganAtNanos = nowNanos;
        movedAtNanos = nowNanos;
        bytes = 0;
        bytesAtLastStep = 0;
    }

    void moved(long moreBytes, long nowNanos) {
        bytes += moreBytes;
        if (bytes - bytesAtLastStep >= STEP_BYTES) {
            bytesAtLastStep = bytes;
            movedAtNanos = nowNanos;
            earnedNanos = Math.max(earnedNanos, Math.min(MOST_EARNED_NANOS, nowNanos - beganAtNanos));
        }
    }

    long beganAtNanos() {
        return beganAtNanos;
    }

    long movedAtNanos() {
        return movedAtNanos;
    }

    boolean hasStalled(long nowNanos, boolean othersWait) {
        long stillNanos = nowNanos - movedAtNanos;
        if (!othersWait) {
            return stillNanos > PATIENCE_NANOS;
        }
        return stillNanos > PATIENCE_WHILE_OTHERS_WAIT.toNanos() + earnedNanos
                || bytes < (nowNanos - beganAtNanos - PATIENCE_NANOS) / 1e9 * LEAST_BYTES_PER_SECOND;
    }
}
