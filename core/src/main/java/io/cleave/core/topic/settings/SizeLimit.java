package io.cleave.core.topic.settings;

/** How {@code retention.bytes} is stored and sent. Every number but these two stands for itself. */
final class SizeLimit {
    /** Commit 5ad369d wrote this for no limit, and 3aceeb6 for a limit of 0. It is read in the way that keeps records. */
    static final long AMBIGUOUS = 0;

    /** A limit of 0, from format level 5 on. */
    static final long ZERO = -2;

    private static final long NONE = -1;

    private SizeLimit() {}

    static long storedFor(long bytes) {
        return bytes == 0 ? ZERO : bytes;
    }

    /** As Kafka's clients give it, with -1 for no limit. */
    static long bytesIn(long stored) {
        if (stored == AMBIGUOUS) {
            return NONE;
        }
        return stored == ZERO ? 0 : stored;
    }
}
