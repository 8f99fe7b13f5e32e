package io.cleave.core.node.recovery;

/**
 * How many bytes of checkpoint the log's growth calls for. A slower pace spares the node's thread and the disks, and
 * lengthens a failover's replay. So it slows only at rates where the thread would otherwise fall behind its writers.
 */
final class CheckpointPace {
    /** Other bytes for each byte of checkpoint. */
    static final int USUAL = Integer.getInteger("x.pace", 3);

    static final int SLOWEST = 12;

    /** At the usual pace, this goes with about 60,000 appends of 500 bytes a second. */
    private static final double BYTES_PER_NANO = 12e6 / 1e9;

    /** So that a short burst doesn't count as a high rate. */
    private static final long MAX_SAVED_BYTES = 1 << 20;

    private long savedBytes = MAX_SAVED_BYTES;
    private long savedAtNanos;

    CheckpointPace(long nowNanos) {
        savedAtNanos = nowNanos;
    }

    long earnedBy(long growthBytes, long nowNanos) {
        savedBytes = Math.min(MAX_SAVED_BYTES, savedBytes + (long) ((nowNanos - savedAtNanos) * BYTES_PER_NANO));
        savedAtNanos = nowNanos;
        long earned = Math.max(growthBytes / SLOWEST, Math.min(growthBytes / io.cleave.core.log.Trace.knob(2, 3), savedBytes));
        savedBytes = Math.max(0, savedBytes - earned);
        return earned;
    }
}
