package io.cleave.core.log;

/**
 * How full the disk of a node's bookie is.
 *
 * @param recordBytes what the bookie's files of entries take
 */
public record DiskUsage(long totalBytes, long freeBytes, long recordBytes, Level level) {
    public static final DiskUsage UNKNOWN = new DiskUsage(0, 0, 0, Level.OK);

    /** What is left for the index and a store member even when the reserve is used up. */
    public static final long MIN_FREE_BYTES = 16L << 20;

    private static final long USUAL_MIN_RESERVE_BYTES = 1L << 30;
    private static final long MAX_RESERVE_BYTES = 32L << 30;
    private static final double RESERVED_SHARE = 0.05;
    private static final double WARNING_SHARE = 0.15;

    public enum Level {
        OK,
        /** It still takes everything, but an operator should act. */
        LOW,
        /** Only the reserve is left, which takes no appends. */
        FULL
    }

    /**
     * The room that takes no appends, so that failovers and expiry can go on.
     *
     * @param usableBytes the bookie's files and the free space
     */
    public static long reserveOf(long totalBytes, long usableBytes) {
        long least = Math.max(2 * MIN_FREE_BYTES, Math.min(USUAL_MIN_RESERVE_BYTES, totalBytes / 4));
        return Math.max(least, Math.min(MAX_RESERVE_BYTES, (long) (RESERVED_SHARE * usableBytes)));
    }

    /** How much more it takes before it is {@link Level#LOW}. */
    public long spareBytes() {
        long reserve = reserveBytes();
        return freeBytes - reserve - Math.max(reserve, (long) (WARNING_SHARE * (recordBytes + freeBytes)));
    }

    /** It soon refuses even urgent writes, and reads wait behind a write that it refuses. */
    public boolean hasLostHalfItsReserve() {
        return level == Level.FULL && freeBytes < reserveBytes() / 2;
    }

    public long reserveBytes() {
        return reserveOf(totalBytes, recordBytes + freeBytes);
    }
}
