package io.cleave.lab.history;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * The one clock of a run: microseconds since 1970. It is set from the wall clock once, so that machines can compare
 * times, and then follows the monotonic clock, so that it never jumps.
 */
public final class LabClock {
    public static final long MILLISECOND = 1_000;
    public static final long SECOND = 1_000_000;

    private static final long ORIGIN_MICROS = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    private static final long ORIGIN_NANOS = System.nanoTime();

    private LabClock() {}

    public static long now() {
        return fromNanoTime(System.nanoTime());
    }

    public static long fromNanoTime(long nanoTime) {
        return ORIGIN_MICROS + (nanoTime - ORIGIN_NANOS) / 1000;
    }

    public static long micros(Duration duration) {
        return duration.toNanos() / 1000;
    }

    public static void sleepUntil(long moment) throws InterruptedException {
        for (long left = moment - now(); left > 0; left = moment - now()) {
            LockSupport.parkNanos(left * 1000);
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
        }
    }
}
