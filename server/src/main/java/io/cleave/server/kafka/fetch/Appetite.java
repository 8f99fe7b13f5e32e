package io.cleave.server.kafka.fetch;

import java.time.Duration;

/**
 * How many bytes one connection's next response may have. A reader that is far behind and comes back quickly gets ever larger
 * ones, which cost less for each byte. A slow or throttled reader keeps the usual size, and so holds no more memory.
 */
public final class Appetite {
    private static final int LARGEST_FACTOR = 8;
    private static final long QUICK_NANOS = Duration.ofMillis(400).toNanos();

    private final int usualBytes;
    private long lastBytes;
    private long answeredAtNanos;

    public Appetite(int usualBytes) {
        this.usualBytes = usualBytes;
    }

    /** A read that isn't would be cut short if it were larger, and what was already on order would be wasted. */
    static boolean isQuick(long readNanos) {
        return readNanos < QUICK_NANOS;
    }

    public int bytesFor(long askedAtNanos) {
        long away = Math.max(QUICK_NANOS / 2, askedAtNanos - answeredAtNanos);
        return (int) Math.max(usualBytes, Math.min((long) LARGEST_FACTOR * usualBytes, lastBytes * QUICK_NANOS / away));
    }

    public void answered(long bytes, long nowNanos) {
        lastBytes = bytes;
        answeredAtNanos = nowNanos;
    }
}
