package io.cleave.server.kafka.group;

import io.cleave.core.Clock;
import java.util.concurrent.TimeUnit;

/** Says whether offsets may be passed between nodes. No budget counts them, and they share the links with heartbeats, so large lots take turns. Thread-safe. */
final class RelayAllowance {
    /** A connection has few requests open, so these need no limit. */
    private static final int SMALL_BYTES = 128 << 10;

    /** More than a group can hold. */
    private static final int MAX_BYTES = 5 << 20;

    private static final long BYTES_PER_SECOND = 16 << 20;

    private final Clock clock;
    private long paidAtNanos;

    RelayAllowance(Clock clock) {
        this.clock = clock;
        paidAtNanos = clock.nanos();
    }

    /** @param bytes of a question or an answer, roughly */
    synchronized boolean admits(long bytes) {
        if (bytes <= SMALL_BYTES) {
            return true;
        }
        long now = clock.nanos();
        long owedNanos = Math.max(0, paidAtNanos - now) + nanosFor(bytes);
        boolean fits = owedNanos <= nanosFor(MAX_BYTES);
        paidAtNanos = fits ? now + owedNanos : paidAtNanos;
        return fits;
    }

    private static long nanosFor(long bytes) {
        return TimeUnit.SECONDS.toNanos(bytes) / BYTES_PER_SECOND;
    }
}
