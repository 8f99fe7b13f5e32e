package io.cleave.server.log.builtin.write;

import io.cleave.core.table.Retention;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * When a ledger has gone on for long enough. A chain has room for only so many ledgers, so each limit doubles with every
 * {@value #LEDGERS_PER_DOUBLING} that it holds. A ledger then stays a small part of its log, which is what expiry needs.
 *
 * @param maxNanosWithHole how long it goes on after a bookie has missed entries, which only an ended ledger gets back
 */
public record LedgerLimits(long maxBytes, long maxNanos, long maxNanosWithHole) {
    private static final int LEDGERS_PER_DOUBLING = 256;
    private static final long USUAL_BYTES = 4L << 30;
    private static final long USUAL_NANOS_WITH_HOLE = TimeUnit.SECONDS.toNanos(30);

    /** A log may be several times as busy as the average, so its ledgers are smaller than a disk's grain. */
    private static final int LEDGERS_PER_SIZE_GRAIN = 2;

    public static LedgerLimits of(Retention retention, int ledgersInChain) {
        return of(retention, retention.grain(), ledgersInChain);
    }

    static LedgerLimits of(Retention retention, Duration grain, int ledgersInChain) {
        long factor = factorFor(ledgersInChain);
        return new LedgerLimits(
                factor * Math.min(USUAL_BYTES, retention.grainBytes() / LEDGERS_PER_SIZE_GRAIN),
                Math.min(factor * grain.toNanos(), retention.longestGrain().toNanos()),
                factor * USUAL_NANOS_WITH_HOLE);
    }

    static long factorFor(int ledgersInChain) {
        return 1L << (ledgersInChain / LEDGERS_PER_DOUBLING);
    }
}
