package io.cleave.gateway.forward;

import java.time.Duration;

/**
 * How long the {@link Forwarder} keeps at a call. A refusal did nothing, so it is always retried until the timeout.
 *
 * @param repeats how often an attempt that went unanswered may be made again. It must be 0 unless the request does no
 *     harm when it is carried out twice, or long after it was sent.
 * @param hold how long a healthy node may take to answer
 * @param timeout after this, no new attempt is made
 */
public record RetryPolicy(int repeats, Duration hold, Duration timeout) {
    /** Shorter than the 30 s after which stock clients give up on a connection. */
    public static final Duration TIMEOUT = Duration.ofSeconds(20);

    /** For a request that only reads, and is answered promptly. */
    public static final RetryPolicy READ = new RetryPolicy(Integer.MAX_VALUE, Duration.ofMillis(500), TIMEOUT);

    /** Whether a healthy node may hold the request for all its time, as it does a join. */
    boolean isLongWait() {
        return hold.compareTo(timeout) >= 0;
    }

    public static RetryPolicy atMostOnce(Duration hold) {
        return new RetryPolicy(0, hold, TIMEOUT);
    }
}
