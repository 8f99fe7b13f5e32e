package io.cleave.server.kafka.fetch;

import java.time.Duration;

/**
 * How many bytes one connection's next response may have. A reader that is far behind and comes back quickly gets ever larger
 * ones, which cost less for each byte. A slow or throttled reader keeps the usual size, and so holds no more memory. We go by the
 * time until its next fetch, because a socket takes a small response at once however slow its reader is.
 */
public final class Appetite {
    private static final int LARGEST_FACTOR = 8;
    private static final int FIRST_BYTES_WHEN_SHORT = 64 << 10;
    private static final long QUICK_NANOS = Duration.ofMillis(400).toNanos();

    private final int usualBytes;
    private long lastBytes;
    private boolean mayGrow;
    private long answeredAtNanos;

    public Appetite(int usualBytes) {
        this.usualBytes = usualBytes;
    }

    /** A read that isn't would be cut short if it were larger, and what was already on order would be wasted. */
    static boolean isQuick(long readNanos) {
        return readNanos < QUICK_NANOS;
    }

    public int bytesFor(long askedAtNanos) {
        long hoped = mayGrow ? takenQuickly(askedAtNanos, 2) : 0;
        return (int) Math.max(usualBytes, Math.min((long) LARGEST_FACTOR * usualBytes, hoped));
    }

    /**
     * While the memory for responses is short: what it is known to take quickly. A slow reader would otherwise keep a whole response
     * there for a minute, and so would each of hundreds that begin together.
     */
    public int bytesWhenShort(long askedAtNanos) {
        return (int) Math.min(usualBytes, Math.max(FIRST_BYTES_WHEN_SHORT, takenQuickly(askedAtNanos, 4)));
    }

    /** Whether it came back soon after a response that was large enough to show that. */
    public boolean isProvedQuick(long askedAtNanos) {
        return lastBytes >= FIRST_BYTES_WHEN_SHORT / 2 && askedAtNanos - answeredAtNanos < QUICK_NANOS;
    }

    private long takenQuickly(long askedAtNanos, int mostGrowth) {
        return lastBytes * QUICK_NANOS / Math.max(QUICK_NANOS / mostGrowth, askedAtNanos - answeredAtNanos);
    }

    /** @param mayGrow whether a response of over the usual size could be read in time */
    public void answered(long bytes, boolean mayGrow, long nowNanos) {
        lastBytes = bytes;
        this.mayGrow = mayGrow;
        answeredAtNanos = nowNanos;
    }
}
