package io.cleave.server.log.builtin.bookie;

import static io.cleave.core.log.DiskUsage.MIN_FREE_BYTES;

import io.cleave.core.log.DiskUsage;
import java.util.function.LongSupplier;

/**
 * Decides what a bookie's disk still has room for. Thread-safe. As the disk fills, it turns away:
 *
 * <ol>
 *   <li>appends and repair, when only the reserve is left;
 *   <li>checkpoints and heirs' first writes, when a quarter of the reserve is left;
 *   <li>the last entries of a log that is being closed, when 16 MiB are left for the index and a store member.
 * </ol>
 *
 * <p>Shares are taken of what the bookie could use, which is its files and the free space. So other programs' files
 * don't make a large disk look full.
 */
public final class DiskSpace {

    private final long totalBytes;
    private final LongSupplier freeBytes;
    private volatile long recordBytes;
    private volatile boolean full;

    public DiskSpace(long totalBytes, LongSupplier freeBytes) {
        this.totalBytes = totalBytes;
        this.freeBytes = freeBytes;
    }

    public void setRecordBytes(long bytes) {
        recordBytes = bytes;
    }

    /** A full disk stays so until it has somewhat more than its reserve, so that writers aren't let in for a moment. */
    public boolean isFull() {
        long free = freeBytes.getAsLong();
        long reserve = reserveBytes(free);
        boolean nowFull = free <= (full ? reserve + Math.min(reserve / 4, recordBytes / 8) : reserve);
        full = nowFull;
        return nowFull;
    }

    public boolean hasRoomForUrgentWrites() {
        long free = freeBytes.getAsLong();
        return free > MIN_FREE_BYTES + (reserveBytes(free) - MIN_FREE_BYTES) / 4;
    }

    public boolean hasAnyRoom() {
        return freeBytes.getAsLong() >= MIN_FREE_BYTES;
    }

    public DiskUsage usage() {
        long free = freeBytes.getAsLong();
        boolean low = new DiskUsage(totalBytes, free, recordBytes, DiskUsage.Level.OK).spareBytes() <= 0;
        return new DiskUsage(
                totalBytes,
                free,
                recordBytes,
                isFull() ? DiskUsage.Level.FULL : low ? DiskUsage.Level.LOW : DiskUsage.Level.OK);
    }

    private long reserveBytes(long free) {
        return DiskUsage.reserveOf(totalBytes, recordBytes + free);
    }
}
