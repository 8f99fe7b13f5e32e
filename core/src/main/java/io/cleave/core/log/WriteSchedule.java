package io.cleave.core.log;

import java.time.Duration;

/**
 * How long a log waits between two writes. A busy log writes again when its last write is durable. But a write costs about the
 * same CPU whatever its size, so a log whose entries hold only a few appends waits for more, for up to one linger.
 */
final class WriteSchedule {
    /** Each append in an entry shortens the linger by this much. */
    private static final long NANOS_PER_APPEND = Long.getLong("x.append", 500) * 1000;

    /** So many bytes wait for no linger. */
    private static final int BYTES_WORTH_A_WRITE = 16 << 10;

    private static final int ENTRIES_AVERAGED = 8;

    /** However quick the disks are. */
    private static final int MOST_WRITES_PER_LINGER = Integer.getInteger("x.most", 10);

    /** Where writes take longer than this, as between zones, the next one doesn't wait for the last. */
    private static final long OVERLAP_AFTER_NANOS = Duration.ofMillis(2).toNanos();

    private static final int LONE_WRITES_BEFORE_SKIPPING = 3;

    private final long lingerNanos;

    private long shortenedNanos;
    private long usuallyShortenedNanos;
    private int requests;
    private boolean hurried;

    /** How many entries in a row had one request, which met no other on its way. */
    private int loneWrites;

    WriteSchedule(Duration linger) {
        lingerNanos = linger.toNanos();
    }

    /** @param duringWrite whether an earlier entry is still on its way to the disks */
    void requestWaits(int appends, boolean duringWrite) {
        shortenedNanos = Math.min(2 * lingerNanos, shortenedNanos + appends * NANOS_PER_APPEND);
        if (++requests > 1 || duringWrite) {
            loneWrites = -1;
        }
    }

    void hurry() {
        hurried = true;
    }

    void written() {
        usuallyShortenedNanos += (shortenedNanos - usuallyShortenedNanos) / ENTRIES_AVERAGED;
        shortenedNanos = 0;
        loneWrites = Math.min(LONE_WRITES_BEFORE_SKIPPING, loneWrites + Math.min(1, requests));
        requests = 0;
        hurried = false;
    }

    boolean awaitsLoneWriter() {
        return requests == 0 && loneWrites >= LONE_WRITES_BEFORE_SKIPPING;
    }

    /** From the last write to the next. A writer that awaits each answer can't be joined by itself, so it doesn't wait. */
    long gapNanos(int openBytes, boolean duringWrite) {
        if (requests == 1 && loneWrites >= LONE_WRITES_BEFORE_SKIPPING) {
            return 0;
        }
        long least = duringWrite ? Math.min(lingerNanos, OVERLAP_AFTER_NANOS) : 0;
        return Math.max(Math.max(gatheringNanos(openBytes), least), lingerNanos / MOST_WRITES_PER_LINGER);
    }

    /** Whether the next write waits only for the last. */
    boolean skipsLinger(int openBytes) {
        return gatheringNanos(openBytes) <= lingerNanos / MOST_WRITES_PER_LINGER;
    }

    private long gatheringNanos(int openBytes) {
        return hurried || openBytes >= BYTES_WORTH_A_WRITE
                ? 0
                : lingerNanos - Math.max(shortenedNanos, usuallyShortenedNanos);
    }
}
