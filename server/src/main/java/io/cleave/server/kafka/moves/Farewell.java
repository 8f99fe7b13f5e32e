package io.cleave.server.kafka.moves;

import io.cleave.core.table.Table;
import io.cleave.server.kafka.wire.LaneConnection;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Sends the producers that have no sequence numbers away from a node that is stopping, while it can still pass their batches on. Once it
 * is evicted it can only refuse them. Each connection is ended in a way that loses nothing, which makes its client ask for its leaders.
 * Thread-safe.
 */
public final class Farewell {
    /** kafka-go notices no hang-up, and asks for its leaders every 6 s at the latest. */
    static final Duration LONGEST = Duration.ofSeconds(7);

    /** A client may connect again before it has its new leaders. */
    static final Duration AFTER_THE_LAST = Duration.ofMillis(500);

    /** Clients that pause when they are asked to have a quiet moment then. */
    private static final int PAUSE_MILLIS = 250;

    private final int self;
    private final Supplier<Table> tables;
    private final LongSupplier nanos;

    /** With whether its producer waits for answers. */
    private final Map<LaneConnection, Boolean> connections = new HashMap<>();

    private volatile boolean hasBegun;
    private long beganAtNanos;
    private OptionalLong lastEndedAtNanos = OptionalLong.empty();

    public Farewell(int self, Supplier<Table> tables, LongSupplier nanos) {
        this.self = self;
        this.tables = tables;
        this.nanos = nanos;
    }

    /** Call it again and again from when the node is told to stop. It begins once the node owns nothing. */
    public synchronized boolean isUnfinished() {
        long now = nanos.getAsLong();
        if (!hasBegun
                && !connections.isEmpty()
                && tables.get().partitions().stream()
                        .noneMatch(each -> each.owner().node() == self)) {
            hasBegun = true;
            beganAtNanos = now;
            connections.forEach(Farewell::sendAway);
        }
        boolean mayReturn = lastEndedAtNanos.stream().anyMatch(at -> now - at < AFTER_THE_LAST.toNanos());
        return (!connections.isEmpty() || mayReturn) && (!hasBegun || now - beganAtNanos < LONGEST.toNanos());
    }

    /** What an answer to such a producer asks for. */
    int pauseMillis() {
        return hasBegun ? PAUSE_MILLIS : 0;
    }

    /** At its first batch without sequence numbers. */
    synchronized void add(LaneConnection connection, boolean isAwaited) {
        connections.put(connection, isAwaited);
        if (hasBegun) {
            sendAway(connection, isAwaited);
        }
    }

    synchronized void ended(LaneConnection connection) {
        if (connections.remove(connection) != null && hasBegun) {
            lastEndedAtNanos = OptionalLong.of(nanos.getAsLong());
        }
    }

    private static void sendAway(LaneConnection connection, boolean isAwaited) {
        connection.execute(isAwaited ? connection::closeWhenQuiet : connection::closeButReadOn);
    }
}
