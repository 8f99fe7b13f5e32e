package io.cleave.server.kafka.wire;

import java.time.Duration;

/**
 * Closes a connection of librdkafka's, which shows its caller a refused admin call, but connects again by itself if it is closed
 * between two calls. Nothing is done to one that has carried records or a group member's requests. The public methods are for
 * any thread, and the others for the I/O thread.
 */
public final class Retirable {
    private static final Duration QUIET = Duration.ofSeconds(1);
    private final Connection connection;
    private boolean retiring;

    Retirable(Connection connection) {
        this.connection = connection;
    }

    /** Closes it once it has been quiet for a second. */
    public void retireWhenQuiet() {
        connection.post(() -> retireAfter(QUIET));
    }

    /** The same, but at once if it has no request open. */
    public void retireNow() {
        connection.post(() -> retireAfter(Duration.ZERO));
    }

    boolean applies() {
        return connection.clientKind().client().isAdminThatReconnectsQuietly();
    }

    void tick() {
        if (retiring) {
            retireAfter(QUIET);
        }
    }

    private void retireAfter(Duration quiet) {
        retiring = applies();
        if (retiring && connection.isQuiet(quiet)) {
            connection.hangUp("it is idle, and its next change could be taken for a late one");
        }
    }
}
