package io.cleave.server.kafka.fetch;

import java.time.Duration;

/**
 * How many bytes one connection's next response may have. A reader that is far behind and comes back quickly gets ever larger
 * ones, which cost less for each byte. A slow or throttled reader keeps the usual size, and so holds no more memory.
 */
public final class Appetite {
    private static final int LARGEST_FACTOR = 8;
    static final int FIRST_BYTES_WHEN_SHORT = 64 << 10;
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
        return (int) Math.max(usualBytes, Math.min((long) LARGEST_FACTOR * usualBytes, takenQuickly(askedAtNanos)));
    }

    /**
     * While the memory for responses is short: what it is known to take quickly. A slow reader would otherwise keep a whole response
     * there for a minute, and so would each of hundreds that begin together. A quick one doubles this with every fetch.
     */
    int bytesWhenShort(long askedAtNanos) {
        return (int) Math.min(usualBytes, Math.max(FIRST_BYTES_WHEN_SHORT, takenQuickly(askedAtNanos)));
    }

    private long takenQuickly(long askedAtNanos) {
        return lastBytes * QUICK_NANOS / Math.max(QUICK_NANOS / 2, askedAtNanos - answeredAtNanos);
    }

    public void answered(long bytes, long nowNanos) {
        lastBytes = bytes;
        answeredAtNanos = nowNanos;
    }
}
