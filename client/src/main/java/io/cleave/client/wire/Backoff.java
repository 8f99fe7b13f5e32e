package io.cleave.client.wire;

/** The wait before trying again when nothing has changed. A new ring is a change, and ends every such wait. */
public final class Backoff {
    private static final long FIRST_NANOS = 1_000_000;
    private static final long LONGEST_NANOS = 100_000_000;

    private Backoff() {}

    public static long nanos(int earlierSetbacks) {
        return Math.min(LONGEST_NANOS, FIRST_NANOS << Math.min(earlierSetbacks, 20));
    }
}
