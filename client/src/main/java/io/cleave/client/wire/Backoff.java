package io.cleave.client.wire;

/** The wait before trying again when nothing has changed. A new ring is a change, and ends every such wait. */
public final class Backoff {
    private static final long FIRST_NANOS = 1_000_000;
    private static final long LONGEST_NANOS = 100_000_000;

    /** Longer than a failover keeps any one node from answering. */
    private static final long OUTAGE_NANOS = 1_500_000_000;

    private static final long LONGEST_IN_OUTAGE_NANOS = 1_000_000_000;

    private Backoff() {}

    /**
     * The wait between attempts at a node that has been of no use for so long; zero until that is an outage. A thousand
     * clients that each went on trying 400 nodes at full speed would keep a restarted cluster from coming up.
     */
    public static long inOutage(long uselessForNanos) {
        return Math.max(0, Math.min(LONGEST_IN_OUTAGE_NANOS, (uselessForNanos - OUTAGE_NANOS) / 4));
    }

    public static long nanos(int earlierSetbacks) {
        return Math.min(LONGEST_NANOS, FIRST_NANOS << Math.min(earlierSetbacks, 20));
    }
}
