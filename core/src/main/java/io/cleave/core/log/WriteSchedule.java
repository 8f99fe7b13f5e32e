package io.cleave.core.log;

import java.time.Duration;

/**
 * How long a log waits between two writes. A busy log writes again when its last write is durable. But a write costs about the
 * same CPU whatever its size, so a log whose entries hold only a few appends waits for more, for up to one linger.
 *
 * <p>It waits until those appends together have waited for the price of a write. So logs write in proportion to the square roots of
 * their rates, which gives the least waiting for a given number of writes. The price rises when the disks are slow or busy.
 */
final class WriteSchedule {
    /** A write is worth keeping one append waiting for a whole linger, for each time this long that it takes. */
    private static final double WRITE_NANOS_PER_APPEND = 250_000;

    /** A quicker write costs no less CPU. */
    private static final long MIN_WRITE_NANOS = 400_000;

    /** A slower write probably waits for the network. */
    private static final long MAX_WRITE_NANOS = 1_500_000;

    /** So that one large entry is soon forgotten. */
    private static final int MAX_APPENDS_COUNTED = 100;

    /** So many bytes wait for no linger. */
    private static final int BYTES_WORTH_A_WRITE = 16 << 10;

    private static final int ENTRIES_AVERAGED = 8;

    /** However quick the disks are. */
    private static final int MOST_WRITES_PER_LINGER = 10;

    /** Where writes take longer than this, as between zones, the next one doesn't wait for the last. */
    private static final long OVERLAP_AFTER_NANOS = Duration.ofMillis(2).toNanos();

    private static final int LONE_WRITES_BEFORE_SKIPPING = 3;

    private final long lingerNanos;

    private long appendsWaiting;
    private double usualAppends;
    private long usualWriteNanos = MIN_WRITE_NANOS;
    private int requests;
    private boolean hurried;

    /** How many entries in a row had one request, which met no other on its way. */
    private int loneWrites;

    WriteSchedule(Duration linger) {
        lingerNanos = linger.toNanos();
    }

    /** @param duringWrite whether an earlier entry is still on its way to the disks */
    void requestWaits(int appends, boolean duringWrite) {
        appendsWaiting = Math.min(MAX_APPENDS_COUNTED, appendsWaiting + appends);
        if (++requests > 1 || duringWrite) {
            loneWrites = -1;
        }
    }

    void hurry() {
        hurried = true;
    }

    void written() {
        usualAppends += (appendsWaiting - usualAppends) / ENTRIES_AVERAGED;
        appendsWaiting = 0;
        loneWrites = Math.min(LONE_WRITES_BEFORE_SKIPPING, loneWrites + Math.min(1, requests));
        requests = 0;
        hurried = false;
    }

    void durableAfter(long nanos) {
        long counted = Math.max(MIN_WRITE_NANOS, Math.min(MAX_WRITE_NANOS, nanos));
        usualWriteNanos += (counted - usualWriteNanos) / ENTRIES_AVERAGED;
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

    /** Whether the next write waits for little more than the last. */
    boolean skipsLinger(int openBytes) {
        return gatheringNanos(openBytes) <= 2 * lingerNanos / MOST_WRITES_PER_LINGER;
    }

    private long gatheringNanos(int openBytes) {
        if (hurried || openBytes >= BYTES_WORTH_A_WRITE) {
            return 0;
        }
        double price = usualWriteNanos / WRITE_NANOS_PER_APPEND;
        return (long) (lingerNanos * price / Math.max(price, Math.max(usualAppends, (double) appendsWaiting)));
    }
}
