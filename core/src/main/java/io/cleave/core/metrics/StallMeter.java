package io.cleave.core.metrics;

import java.time.Duration;

/**
 * Measures how late a thread is run, which shows a busy host, a throttled container and a pausing collector alike. It goes
 * by moments that were fixed in advance, since work that the thread sets itself is mostly due while it is still running.
 *
 * <p>A thread that is on time is woken for none of this: the moments are then those at which it has to wake anyway.
 */
final class StallMeter {
    private static final long LATE_NANOS = Duration.ofMillis(3).toNanos();
    private static final long CLOSE_LOOK_EVERY_NANOS = Duration.ofMillis(20).toNanos();
    private static final Duration CLOSE_LOOK_FOR = Duration.ofSeconds(1);
    private static final Duration LASTS = Duration.ofSeconds(5);

    private final RecentWaits lateness;
    private long dueNanos = Long.MAX_VALUE;
    private long closeLookUntilNanos;

    StallMeter(long nowNanos) {
        lateness = new RecentWaits(RecentWaits.USUAL_SPELL, LASTS, nowNanos);
        closeLookUntilNanos = nowNanos;
    }

    /** Returns when it must be called again, which is at {@code nextWakeNanos} at the latest. */
    long running(long nowNanos, long nextWakeNanos) {
        if (nowNanos >= dueNanos) {
            // Each look that a long stall has swallowed would have been late too.
            long late = Math.min(nowNanos - dueNanos, CLOSE_LOOK_FOR.toNanos());
            for (long left = late; left >= 0; left -= CLOSE_LOOK_EVERY_NANOS) {
                lateness.add(left, nowNanos - left);
            }
            if (late >= LATE_NANOS) {
                closeLookUntilNanos = nowNanos + CLOSE_LOOK_FOR.toNanos();
            }
            dueNanos = nowNanos < closeLookUntilNanos ? nowNanos + CLOSE_LOOK_EVERY_NANOS : Long.MAX_VALUE;
        }
        dueNanos = dueNanos == Long.MAX_VALUE ? nextWakeNanos : dueNanos;
        return Math.min(dueNanos, nextWakeNanos);
    }

    /** Stops come at random, so a thread that is starved still has a good spell now and then. */
    long lastingMicros(long nowNanos) {
        return lateness.lastingMicros(3, nowNanos);
    }

    long micros(long nowNanos) {
        return lateness.micros(nowNanos);
    }
}
