package io.cleave.server.kafka.wire;

import io.cleave.core.passing.ClientConnection;
import java.time.Duration;

/** A connection, as its lane uses it. */
public final class LaneConnection implements ClientConnection {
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
}
