package io.cleave.server.log.builtin.pace;

import io.cleave.core.metrics.LatencyTotal;
import java.time.Duration;

/**
 * Limits the bytes a second that readers take from a disk, while the writes to it are slower than without them. Unlike a
 * {@link Pacer}'s work, readers want all that there is, and at once, so it decides many times a second. Thread-safe.
 */
public final class ReadPace {
    /** Readers that are slower than their writers would never catch up. */
    static final double LEAST_RATE = 64 << 20;

    private static final double FIRST_RATE = 256 << 20;
    private static final double INCREASE = 1.25;
    private static final double DECREASE = 0.7;
    private static final long INTERVAL_NANOS = Duration.ofMillis(25).toNanos();
    private static final long IDLE_NANOS = Duration.ofSeconds(1).toNanos();

    /** Makes up for oversleeping, without allowing a burst. */
    private static final long MAX_CATCH_UP_NANOS = Duration.ofMillis(1).toNanos();

    private final LatencyWatch writes;

    private double limit = FIRST_RATE;
    private long intervalBytes;
    private long intervalStartNanos;
    private long paidUntilNanos;
    private boolean heldBack;

    /** @param writes the latency of the writes that reads could delay */
    public ReadPace(LatencyTotal writes, long nowNanos) {
        this.writes = new LatencyWatch(writes);
        paidUntilNanos = nowNanos - 2 * IDLE_NANOS;
    }

    /** Returns the nanoseconds to wait before reading so many bytes. They may be negative. */
    public synchronized long admit(int bytes, long nowNanos) {
        if (nowNanos - paidUntilNanos > IDLE_NANOS) {
            limit = FIRST_RATE;
            writes.forgetUsual();
            writes.hasSlowed(true);
            startInterval(nowNanos);
        } else if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
            adjust(intervalBytes * 1e9 / (double) (nowNanos - intervalStartNanos));
            startInterval(nowNanos);
        }
        long wait = Math.max(paidUntilNanos - nowNanos, -MAX_CATCH_UP_NANOS);
        paidUntilNanos = nowNanos + wait + (long) (bytes * 1e9 / limit);
        intervalBytes += bytes;
        heldBack |= wait > 0;
        return wait;
    }

    private void adjust(double achieved) {
        if (writes.hasSlowed(Math.min(limit, achieved) <= LEAST_RATE)) {
            limit = Math.max(LEAST_RATE, DECREASE * Math.min(limit, achieved));
        } else if (heldBack) {
            limit *= INCREASE;
        }
    }

    private void startInterval(long nowNanos) {
        intervalStartNanos = nowNanos;
        intervalBytes = 0;
        heldBack = false;
    }
}
