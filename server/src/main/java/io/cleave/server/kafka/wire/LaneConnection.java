package io.cleave.server.kafka.wire;

import io.cleave.core.passing.ClientConnection;
import java.time.Duration;

/** A connection, as its lane uses it. */
public final class LaneConnection implements ClientConnection {
    private static final Duration QUIET = Duration.ofMillis(20);
    private static final Duration LOOK_AGAIN = Duration.ofMillis(2);

    /** Closing a socket that has unread requests resets it, which could cost the client its last answers. */
    private static final Duration BEFORE_A_RESET = Duration.ofMillis(250);

    /** A connection that hasn't been quiet by then begins no more requests. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final Connection connection;

    public LaneConnection(KafkaRequest any) {
        connection = any.connection;
    }

    @Override
    public void execute(Runnable task) {
        connection.post(connection.guarded(task));
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
        connection.schedule(delay, task);
    }

    @Override
    public boolean isOpen() {
        return connection.isOpen();
    }

    @Override
    public boolean catchUp() {
        if (!connection.clientKind().client().mayAppend()) {
            return true;
        }
        connection.inbox().readWhatHasArrived();
        return connection.inbox().hasRoom() && connection.inbox().isEmpty();
    }

    /** A request that crosses the hang-up isn't stored, and its client knows that it has no answer. On the I/O thread. */
    public void closeWhenQuiet() {
        closeWhenQuiet(connection.nanos());
    }

    /** For a producer that wants no answers. What it sends before it notices still arrives. On the I/O thread. */
    public void closeButReadOn() {
        connection.closeOutput();
    }

    /**
     * For a producer that wants no answers, and may never read. Its first write after an ordinary hang-up would succeed, and vanish. After a
     * reset that write fails, and it sends those records again.
     */
    public void resetOnClose() {
        connection.resetOnClose();
    }

    /** For the same, which first gets the time to hang up itself. A request that crosses the reset is lost. On the I/O thread. */
    public void resetWhenQuiet() {
        closeButReadOn();
        connection.schedule(BEFORE_A_RESET, () -> resetWhenQuiet(connection.nanos()));
    }

    private void resetWhenQuiet(long sinceNanos) {
        if (connection.isQuiet(QUIET) || (connection.nanos() - sinceNanos >= PATIENCE.toNanos() && catchUp())) {
            connection.close();
        } else if (connection.isOpen()) {
            connection.schedule(LOOK_AGAIN, () -> resetWhenQuiet(sinceNanos));
        }
    }

    private void closeWhenQuiet(long sinceNanos) {
        if (!connection.isOpen()
                || connection.isQuiet(QUIET)
                || connection.nanos() - sinceNanos >= PATIENCE.toNanos()) {
            connection.inbox().hold();
            closeOnceAnswered();
        } else {
            connection.schedule(LOOK_AGAIN, () -> closeWhenQuiet(sinceNanos));
        }
    }

    private void closeOnceAnswered() {
        if (connection.hasAnsweredAll()) {
            connection.closeOutput();
            connection.schedule(BEFORE_A_RESET, () -> connection.hangUp("this process is stopping"));
        } else if (connection.isOpen()) {
            connection.schedule(LOOK_AGAIN, this::closeOnceAnswered);
        }
    }
}
