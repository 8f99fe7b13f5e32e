package io.cleave.core.node.keep;

import io.cleave.core.log.DiskUsage;
import io.cleave.core.table.Retention;
import java.time.Duration;

/**
 * Limits what an owner writes for the sake of large topics' {@code max.compaction.lag.ms}. One small append can make a pass copy a
 * block, and the copies stay on disk until their logs go. So it may write as much as the disks can spare for that long.
 */
final class PassBudget {
    private static final long LEAST_BYTES_PER_MS = 256;
    private static final long LEAST_BURST_BYTES = 64 << 20;

    /** Three copies of a burst, and of as much again in each reclaim age, then take half of what a disk can spare. */
    private static final int BURSTS_IN_SPARE_ROOM = 12;

    private static final long REPORT_INTERVAL_NANOS = Duration.ofMinutes(10).toNanos();

    private long bytesPerMs = LEAST_BYTES_PER_MS;
    private long burstBytes = LEAST_BURST_BYTES;
    private long owedBytes;
    private long owedAtNanos;
    private long nextReportNanos = Long.MIN_VALUE;

    /**
     * Under a size limit nothing is spare, since the copies would take the place of other topics' records.
     *
     * @param disk the node's own, which stands for those of its log
     */
    void fitTo(DiskUsage disk, Retention ofLogs) {
        long affordable = ofLogs.limitsSize() ? 0 : disk.spareBytes() / BURSTS_IN_SPARE_ROOM;
        burstBytes = Math.max(LEAST_BURST_BYTES, affordable);
        bytesPerMs = Math.max(LEAST_BYTES_PER_MS, affordable / Math.max(1, ofLogs.ageMs()));
    }

    boolean isLeft(long nowNanos) {
        return owed(nowNanos) < burstBytes;
    }

    /** In words for an operator, or nothing while some is left. */
    String describe(long nowNanos) {
        return isLeft(nowNanos)
                ? ""
                : "max.compaction.lag.ms is missed, because its passes copy more than the disks can spare;"
                        + " lengthen it, add space or shorten the reclaim age";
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
        return owedBytes == 0 ? 0 : Math.max(0, owedBytes - (nowNanos - owedAtNanos) / 1_000_000 * bytesPerMs);
    }
}
