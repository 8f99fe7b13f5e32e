package io.cleave.client;

import io.cleave.common.Credentials;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Start from {@link #DEFAULTS}.
 *
 * @param linger how long appends to one node are gathered for each request that it has yet to answer. With none
 *     unanswered, an append is sent at once.
 * @param bufferBytes the most that unanswered appends may hold, counting a little overhead for each
 * @param timeout how long an append or a read is retried before it fails
 * @param threads null to give the client a thread of its own
 * @param credentials null for a cluster without security
 */
public record ClientOptions(
        Duration linger,
        int bufferBytes,
        Duration timeout,
        ClientListener listener,
        @Nullable ClientThreads threads,
        @Nullable Credentials credentials) {
    /** As good as for ever, and a deadline in nanoseconds still can't overflow. */
    private static final int LONGEST_TIMEOUT_DAYS = 36_500;

    public static final ClientOptions DEFAULTS =
            new ClientOptions(Duration.ofMillis(2), 64 << 20, Duration.ofMinutes(2), ClientListener.NONE, null, null);

    public ClientOptions {
        if (linger.isNegative() || bufferBytes <= 0 || timeout.isNegative() || timeout.isZero()) {
            throw new IllegalArgumentException("the buffer and the timeout must be positive, and linger not negative");
        }
        timeout = timeout.compareTo(Duration.ofDays(LONGEST_TIMEOUT_DAYS)) < 0
                ? timeout
                : Duration.ofDays(LONGEST_TIMEOUT_DAYS);
    }

    public ClientOptions withLinger(Duration linger) {
        return new ClientOptions(linger, bufferBytes, timeout, listener, threads, credentials);
    }

    public ClientOptions withBufferBytes(int bufferBytes) {
        return new ClientOptions(linger, bufferBytes, timeout, listener, threads, credentials);
    }

    public ClientOptions withTimeout(Duration timeout) {
        return new ClientOptions(linger, bufferBytes, timeout, listener, threads, credentials);
    }

    public ClientOptions withListener(ClientListener listener) {
        return new ClientOptions(linger, bufferBytes, timeout, listener, threads, credentials);
    }

    public ClientOptions withCredentials(Credentials credentials) {
        return new ClientOptions(linger, bufferBytes, timeout, listener, threads, credentials);
    }

    public ClientOptions withThreads(ClientThreads threads) {
        return new ClientOptions(linger, bufferBytes, timeout, listener, threads, credentials);
    }
}
