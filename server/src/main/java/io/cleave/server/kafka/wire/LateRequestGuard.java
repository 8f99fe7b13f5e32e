package io.cleave.server.kafka.wire;

import io.cleave.server.process.PauseDetector;

/**
 * Tells which of one connection's requests may have lain in a socket while this process was paused. Their clients may
 * have given them up, so they must create, change and delete nothing.
 *
 * <p>That a connection was accepted after the pause proves nothing by itself, since the kernel takes connections and
 * their first bytes for a stopped process. But a request that follows the first answer on such a connection was sent
 * after the pause. Kafka's clients all wait for the answer to ApiVersions, so one that has just connected is served.
 * Thread-safe.
 */
public final class LateRequestGuard {
    public static final String REASON = "this process has just been paused, so the request may have been given up";

    private final PauseDetector pauses;
    private final long pausesBeforeConnecting;

    /** Call it before the client has had any answer. */
    public LateRequestGuard(PauseDetector pauses) {
        this.pauses = pauses;
        pausesBeforeConnecting = pauses.count();
    }

    public boolean mayBeLate(KafkaRequest request) {
        return pauses.hasJustResumed()
                && !(request.lateness().followsGreeting() && pauses.count() == pausesBeforeConnecting);
    }
}
