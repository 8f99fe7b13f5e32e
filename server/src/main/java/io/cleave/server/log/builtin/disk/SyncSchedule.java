package io.cleave.server.log.builtin.disk;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Lets a quiet log's entry wait a moment for the next entry of a busy log on the same disk. The two then share one sync, and the
 * busy log, for which far more appends are waiting, doesn't find the disk taken.
 */
final class SyncSchedule {
    /** A log is busy if its entries usually come closer together than this. No entry waits for longer. */
    static final long BUSY_GAP_NANOS = TimeUnit.MICROSECONDS.toNanos(1500);

    /** A log is quiet if its entries usually come further apart than this, so that its writer has gathered for longer already. */
    private static final long QUIET_GAP_NANOS = 2 * BUSY_GAP_NANOS;

    /** A third copy's entries come in bursts that far apart. */
    private static final long LONGEST_GAP_COUNTED_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final int GAPS_AVERAGED = 32;
    private static final int MAX_LEDGERS = 1024;

    private static final class Rhythm {
        long lastAtNanos;
        long usualGapNanos = QUIET_GAP_NANOS;

        Rhythm(long nowNanos) {
            lastAtNanos = nowNanos;
        }
    }

    private final Map<Long, Rhythm> byLedger = new HashMap<>();
    private long busyAtNanos;

    SyncSchedule(long nowNanos) {
        busyAtNanos = nowNanos - BUSY_GAP_NANOS;
    }

    /** Notes an entry's arrival, and returns how long it may wait for another. */
    long patienceNanos(long ledgerId, long nowNanos) {
        if (byLedger.size() > MAX_LEDGERS) {
            byLedger.clear();
        }
        Rhythm rhythm = byLedger.computeIfAbsent(ledgerId, unknown -> new Rhythm(nowNanos));
        long gap = Math.min(LONGEST_GAP_COUNTED_NANOS, nowNanos - rhythm.lastAtNanos);
        rhythm.lastAtNanos = nowNanos;
        rhythm.usualGapNanos += (gap - rhythm.usualGapNanos) / GAPS_AVERAGED;
        if (rhythm.usualGapNanos < BUSY_GAP_NANOS) {
            busyAtNanos = nowNanos;
        }
        return rhythm.usualGapNanos > QUIET_GAP_NANOS ? Math.max(0, busyAtNanos + BUSY_GAP_NANOS - nowNanos) : 0;
    }
}
