package io.cleave.core.node.keep;

import java.time.Duration;

/**
 * Spreads a round's rewrites over time. Topics that were rewritten together fall due together, and at full speed tens of
 * thousands of them make appends wait. See journal/archives.md.
 */
final class SweepPace {
    private static final long LONGEST_GAP_NANOS = 250_000;

    /** However many topics there are, the pace delays a round by no more than nodes ask for it in advance. */
    private static final int MOST_GRAINS = 2;

    /** So much unused time can be made up for at once. */
    private static final long BURST_NANOS = 4_000_000;

    private long gapNanos;
    private long paidUntilNanos = Long.MIN_VALUE;

    void roundBegins(Duration grain, long topics) {
        gapNanos = Math.min(LONGEST_GAP_NANOS, MOST_GRAINS * grain.toNanos() / Math.max(1, topics));
    }

    /** From when another rewrite may begin. */
    long nextNanos() {
        return paidUntilNanos;
    }

    boolean admits(long nowNanos) {
        if (nowNanos < paidUntilNanos) {
            return false;
        }
        paidUntilNanos = Math.max(paidUntilNanos, nowNanos - BURST_NANOS) + gapNanos;
        return true;
    }
}
