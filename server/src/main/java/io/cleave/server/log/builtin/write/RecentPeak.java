package io.cleave.server.log.builtin.write;

import java.util.concurrent.TimeUnit;

/** The longest of some recent waits. It counts for half as much after every four seconds. */
final class RecentPeak {
    private static final long HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(4);
    private static final int STEPS = 32;

    private long peakNanos;
    private long peakAt;

    void note(long waitNanos, long now) {
        if (waitNanos >= nanosAt(now)) {
            peakNanos = waitNanos;
            peakAt = now;
        }
    }

    long nanosAt(long now) {
        long halvings = (now - peakAt) / HALF_LIFE_NANOS;
        return halvings < STEPS ? peakNanos >> Math.max(0, halvings) : 0;
    }
}
