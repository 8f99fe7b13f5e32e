package io.cleave.core.log;

import java.time.Duration;

/** Tells the bytes that queue for a log's disks from those that must be under way to keep distant or slow disks busy. */
final class WriteBacklog {
    private static final long RATE_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
    private static final int WRITES_AVERAGED = 8;

    /** Twice what the present rate needs, so that the rate can grow. */
    private static final int HEADROOM = 2;

    private long inFlightBytes;
    private long unqueuedWriteNanos;
    private long intervalBeganNanos;
    private long intervalBytes;
    private long neededBytes;

    WriteBacklog(long nowNanos) {
        intervalBeganNanos = nowNanos;
    }

    void written(int bytes) {
        inFlightBytes += bytes;
    }

    /**
     * A busy log always has another entry under way, so it wouldn't notice by itself that its disks have become slower.
     *
     * @param tookNanos by a write for which the queue was let run out
     */
    void probed(long tookNanos) {
        unqueuedWriteNanos = tookNanos;
    }

    /** @param queued whether another entry was under way when this one was written */
    void durable(int bytes, long tookNanos, boolean queued, long nowNanos) {
        inFlightBytes -= bytes;
        intervalBytes += bytes;
        if (tookNanos < unqueuedWriteNanos) {
            unqueuedWriteNanos = tookNanos;
        } else if (!queued) {
            unqueuedWriteNanos += (tookNanos - unqueuedWriteNanos) / WRITES_AVERAGED;
        }
        long interval = nowNanos - intervalBeganNanos;
        if (interval >= RATE_INTERVAL_NANOS) {
            neededBytes = (long) (HEADROOM * intervalBytes * ((double) unqueuedWriteNanos / interval));
            intervalBeganNanos = nowNanos;
            intervalBytes = 0;
        }
    }

    long bytes() {
        return Math.max(0, inFlightBytes - neededBytes);
    }
}
