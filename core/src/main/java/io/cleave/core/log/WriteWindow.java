package io.cleave.core.log;

import java.time.Duration;

/**
 * How many bytes of appends may be on their way to a log's disks: as many as the log stores in the time that a write needs, and
 * a little longer. More would only queue in the links, where a seal, a heartbeat or a quiet partition's append would wait behind them.
 *
 * <p>A slow write is no proof of a queue, since the disks may be far away, slow to sync or stalling, and then more must be under way to keep
 * the rate. So the window applies only once every write has been slow for a while, and for as long as it then holds appends back.
 * A queue drains steadily, so any silence between two answers widens it. And the log first, and then now and again, lets its
 * queue run out, to time one small write that has nothing ahead of it.
 */
final class WriteWindow {
    private static final int MIN_BYTES = 64 << 10;

    private static final long QUEUE_NANOS = Duration.ofMillis(20).toNanos();

    private static final long STANDING_AFTER_NANOS = Duration.ofMillis(200).toNanos();
    private static final long GONE_AFTER_NANOS = Duration.ofMillis(500).toNanos();

    /** So few bytes make no queue. */
    private static final int FEW_BYTES = 16 << 10;

    private static final long LEAST_PROBE_GAP_NANOS = Duration.ofSeconds(1).toNanos();

    /** A probe leaves the links idle for about one write. */
    private static final int WRITES_PER_PROBE = 24;

    private static final int WRITES_AVERAGED = 8;
    private static final long INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
    private static final int INTERVALS = 6;

    /** What an entry's time will say about the way to the disks. */
    enum Timing {
        /** At most that the way has become shorter. */
        QUEUED,
        CLEAR,
        PROBE
    }

    private final int mostBytes;

    // For each of the last intervals.
    private final double[] bytesPerNano = new double[INTERVALS];
    private final long[] longestSilenceNanos = new long[INTERVALS];

    private int interval;
    private long intervalBeganNanos;
    private long intervalBytes;
    private double peakBytesPerNano;
    private long peakSilenceNanos;
    private long openBytes;
    private long inFlightBytes;
    private int entriesInFlight;
    private long silentSinceNanos;
    private long writeNanos;
    private long timedAtNanos;
    private boolean draining;
    private boolean applies;
    private long heldBackAtNanos;

    /** Since then every write has been slow, or {@code Long.MAX_VALUE}. */
    private long slowSinceNanos = Long.MAX_VALUE;

    /** @param mostBytes however quick the log is */
    WriteWindow(int mostBytes, long nowNanos) {
        this.mostBytes = mostBytes;
        intervalBeganNanos = nowNanos;
        timedAtNanos = nowNanos;
    }

    void appendAdded(int bytes) {
        openBytes += bytes;
    }

    /** The appends' bytes in the open entry. */
    long openBytes() {
        return openBytes;
    }

    /** Whether a further append may be added. If not, the answer changes when an entry is written or becomes durable, or as time passes. */
    boolean hasRoom(long nowNanos) {
        if (!applies) {
            return openBytes + inFlightBytes < mostBytes;
        }
        long silence = Math.max(peakSilenceNanos, entriesInFlight == 0 ? 0 : nowNanos - silentSinceNanos);
        double limit = draining ? FEW_BYTES : Math.max(MIN_BYTES, peakBytesPerNano * (allowedNanos() + silence));
        if (openBytes + inFlightBytes < Math.min(limit, mostBytes)) {
            return true;
        }
        heldBackAtNanos = nowNanos;
        draining |= nowNanos - timedAtNanos > Math.max(LEAST_PROBE_GAP_NANOS, WRITES_PER_PROBE * writeNanos);
        return false;
    }

    /** Whether the open entry should be written at once, since a probe is waiting for it. */
    boolean wantsWrite() {
        return draining && openBytes > 0;
    }

    private long allowedNanos() {
        return QUEUE_NANOS + 2 * writeNanos;
    }

    /** The open entry has been written. */
    Timing written(long nowNanos) {
        boolean isClear = inFlightBytes < FEW_BYTES && (draining || openBytes < FEW_BYTES);
        Timing timing = !isClear ? Timing.QUEUED : draining ? Timing.PROBE : Timing.CLEAR;
        silentSinceNanos = entriesInFlight++ == 0 ? nowNanos : silentSinceNanos;
        inFlightBytes += openBytes;
        openBytes = 0;
        if (isClear) {
            draining = false;
            timedAtNanos = nowNanos;
        }
        return timing;
    }

    /** @param entryBytes with whatever else than appends it holds, since that is a part of the log's rate */
    void durable(long appendBytes, int entryBytes, Timing timing, long tookNanos, long nowNanos) {
        inFlightBytes -= appendBytes;
        entriesInFlight--;
        if (timing == Timing.PROBE) {
            writeNanos = tookNanos;
        } else if (timing == Timing.CLEAR || tookNanos < writeNanos) {
            writeNanos += (tookNanos - writeNanos) / WRITES_AVERAGED;
        }
        lookForQueue(tookNanos, nowNanos);
        // An entry's own time on the link is no stall. If it counted, large entries would keep the window wide, and
        // that them large.
        long ownNanos = peakBytesPerNano == 0 ? 0 : (long) (entryBytes / peakBytesPerNano);
        long silence = nowNanos - silentSinceNanos - ownNanos;
        silentSinceNanos = nowNanos;
        longestSilenceNanos[interval] = Math.max(longestSilenceNanos[interval], silence);
        peakSilenceNanos = Math.max(peakSilenceNanos, silence);
        intervalBytes += entryBytes;
        if (nowNanos - intervalBeganNanos >= INTERVAL_NANOS) {
            endInterval(nowNanos);
        }
    }

    private void lookForQueue(long tookNanos, long nowNanos) {
        boolean isSlow = tookNanos > allowedNanos() && inFlightBytes >= MIN_BYTES;
        slowSinceNanos = isSlow ? Math.min(slowSinceNanos, nowNanos) : Long.MAX_VALUE;
        if (applies) {
            applies = draining || nowNanos - heldBackAtNanos < GONE_AFTER_NANOS;
        } else if (isSlow && nowNanos - slowSinceNanos >= STANDING_AFTER_NANOS) {
            applies = true;
            draining = true;
            heldBackAtNanos = nowNanos;
            // Until the probe is back, the disks get the benefit of the doubt.
            writeNanos = tookNanos;
        }
    }

    private void endInterval(long nowNanos) {
        bytesPerNano[interval] = (double) intervalBytes / (nowNanos - intervalBeganNanos);
        peakBytesPerNano = 0;
        peakSilenceNanos = 0;
        for (int each = 0; each < INTERVALS; each++) {
            peakBytesPerNano = Math.max(peakBytesPerNano, bytesPerNano[each]);
            peakSilenceNanos = Math.max(peakSilenceNanos, longestSilenceNanos[each]);
        }
        interval = (interval + 1) % INTERVALS;
        longestSilenceNanos[interval] = 0;
        intervalBeganNanos = nowNanos;
        intervalBytes = 0;
    }
}
