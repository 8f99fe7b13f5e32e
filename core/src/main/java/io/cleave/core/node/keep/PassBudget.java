package io.cleave.core.node.keep;

import java.time.Duration;

/**
 * Limits what an owner writes for the sake of large topics' {@code max.compaction.lag.ms}. One small append can make a pass copy a
 * block, and the copies stay on disk until their logs go.
 */
final class PassBudget {
    private static final long BYTES_PER_MS = 256;
    private static final long BURST_BYTES = 64 << 20;
    private static final long REPORT_INTERVAL_NANOS = Duration.ofMinutes(10).toNanos();

    private long owedBytes;
    private long owedAtNanos;
    private long nextReportNanos = Long.MIN_VALUE;

    boolean isLeft(long nowNanos) {
        return owed(nowNanos) < BURST_BYTES;
    }

    boolean isReportDue(long nowNanos) {
        boolean isDue = nowNanos >= nextReportNanos;
        nextReportNanos = isDue ? nowNanos + REPORT_INTERVAL_NANOS : nextReportNanos;
        return isDue;
    }

    void charge(long bytes, long nowNanos) {
        owedBytes = owed(nowNanos) + bytes;
        owedAtNanos = nowNanos;
    }

    private long owed(long nowNanos) {
        return owedBytes == 0 ? 0 : Math.max(0, owedBytes - (nowNanos - owedAtNanos) / 1_000_000 * BYTES_PER_MS);
    }
}
