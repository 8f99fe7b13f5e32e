package io.cleave.server.log.builtin.disk.io;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Decides how many zeros to write ahead in one file. A write that lengthens a file makes the file system sync its own
 * records too, which takes a little longer on some disks and several times as long on others. Zeros spare many writes
 * that, but send every block to the disk twice.
 */
public final class Preallocation {
    /** Writes below this come from a disk that keeps up, where latency matters and bytes are few. */
    private static final int SMALL_WRITE_BYTES = 56 << 10;

    /** Writes get this large only when entries queue behind the disk, which then can't spare the bandwidth. */
    private static final int LARGE_WRITE_BYTES = 128 << 10;

    /** Where lengthening a file takes less than this, zeros could save too little to be worth their bytes. */
    private static final long SLOW_SYNC_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /** A disk that is slow either way gains little from zeros, so lengthening must also be this many times slower. */
    private static final int SLOWDOWN_WORTH_ZEROS = 2;

    /** A file gets zeros until this many of its larger writes have shown how long overwriting takes. */
    private static final int OVERWRITES_TIMED = 32;

    /** By this many the slow syncs must outnumber the others, so that one stall decides nothing. */
    private static final int MAX_SLOW_LEAD = 16;

    /** A disk that has been quick is forgiven a slow spell of this many syncs, which is about a second. */
    private static final int MAX_QUICK_LEAD = 1024;

    private static final int WRITES_AVERAGED = 16;
    private static final int WRITES_AHEAD = Integer.getInteger("x.ahead", 32);
    private static final int MAX_BYTES_AHEAD = 2 << 20;

    private final long[] overwriteNanos = new long[OVERWRITES_TIMED];
    private int overwrites;
    private long usualWriteBytes;
    private int slowLead;

    public void wrote(long bytes) {
        usualWriteBytes += (bytes - usualWriteBytes) / WRITES_AVERAGED;
    }

    /** For a write that has lengthened the file. */
    public long bytesAhead() {
        boolean wantsOverwrites = overwrites < OVERWRITES_TIMED || isLengtheningSlow();
        boolean worthwhile = usualWriteBytes < (wantsOverwrites ? LARGE_WRITE_BYTES : SMALL_WRITE_BYTES);
        return worthwhile ? Math.min(MAX_BYTES_AHEAD, io.cleave.core.log.Trace.knob(4, 32) * usualWriteBytes) : 0;
    }

    /** How long a write and its sync took that left the file's length as it was. */
    public void overwroteIn(long nanos) {
        if (overwrites < OVERWRITES_TIMED && usualWriteBytes >= SMALL_WRITE_BYTES) {
            overwriteNanos[overwrites++] = nanos;
            Arrays.sort(overwriteNanos, 0, overwrites);
        }
    }

    /** How long a write and its sync took that lengthened the file without any zeros. */
    public void lengthenedIn(long nanos) {
        if (overwrites == OVERWRITES_TIMED && !isLengtheningSlow()) {
            long slowNanos = Math.max(SLOW_SYNC_NANOS, SLOWDOWN_WORTH_ZEROS * overwriteNanos[OVERWRITES_TIMED / 2]);
            slowLead = Math.max(-MAX_QUICK_LEAD, slowLead + (nanos > slowNanos ? 1 : -1));
        }
    }

    private boolean isLengtheningSlow() {
        return slowLead == MAX_SLOW_LEAD;
    }
}
