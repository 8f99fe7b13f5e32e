package io.cleave.core.node.serve;

import io.cleave.core.log.DiskUsage;
import io.cleave.core.log.Logs;
import io.cleave.core.log.OwnLog;

/** What one kind of write that frees no space may take of the disks' reserve, each time that they are full. */
final class ReserveShare {
    private static final int SHARES_OF_RESERVE = 32;

    /** The writes of one moment share a sync, which can waste a block. */
    private static final int SYNC_BYTES = 4096;

    private final OwnLog log;
    private final Logs logs;
    private long spentBytes;
    private long wroteAtNanos;

    ReserveShare(OwnLog log, Logs logs) {
        this.log = log;
        this.logs = logs;
    }

    /** Always, while the disks have room. */
    boolean allowsWrite() {
        if (!log.isOutOfSpace()) {
            spentBytes = 0;
            return true;
        }
        DiskUsage disk = logs.diskUsage();
        return !disk.hasLostHalfItsReserve() && spentBytes < disk.reserveBytes() / SHARES_OF_RESERVE;
    }

    void wrote(long bytes, long nowNanos) {
        spentBytes += bytes + (nowNanos == wroteAtNanos ? 0 : SYNC_BYTES);
        wroteAtNanos = nowNanos;
    }
}
