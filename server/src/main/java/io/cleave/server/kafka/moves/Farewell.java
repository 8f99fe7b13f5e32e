package io.cleave.server.kafka.moves;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cleave.server.kafka.wire.LaneConnection;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Sends producers away from a node or a gateway that is stopping. Each connection is ended in a way that loses and repeats nothing, which
 * makes its client ask for its leaders. Thread-safe.
 */
public final class Farewell {
    /** kafka-go notices no hang-up, and asks for its leaders every 6 s at the latest. */
    static final Duration LONGEST = Duration.ofSeconds(7);

    /** A client may connect again before it has its new leaders. */
    static final Duration AFTER_THE_LAST = Duration.ofMillis(500);

    /** An append that takes longer has met a fault. */
    private static final Duration LONGEST_FINISH = Duration.ofSeconds(5);

    private static final Duration LOOK_AGAIN = Duration.ofMillis(10);

    /** Clients that pause when they are asked to have a quiet moment then. */
    private static final int PAUSE_MILLIS = 250;

    private enum Stage {
        SERVING,
        /** Clients may come back, and those that notice nothing may stay. */
        SENDING_AWAY,
        FINISHING,
        OVER
    }

    private final LongSupplier nanos;

    /** With whether its producer waits for answers. */
    private final Map<LaneConnection, Boolean> connections = new HashMap<>();

    private volatile Stage stage = Stage.SERVING;
    private long beganAtNanos;
    private OptionalLong lastEndedAtNanos = OptionalLong.empty();

    public Farewell(LongSupplier nanos) {
        this.nanos = nanos;
    }

    /**
     * For a node, which can pass batches on only until it is evicted. Call it again and again from when the node is told to stop. It begins
     * once the node owns nothing.
     */
    public synchronized boolean isUnfinished(boolean ownsNothing) {
        if (stage == Stage.SERVING && !connections.isEmpty() && ownsNothing) {
            begin(Stage.SENDING_AWAY);
        }
        return hasClients() && (stage == Stage.SERVING || !hasLasted(LONGEST));
    }

    /**
     * Just before the process ends, once its port accepts no connection. It returns when all that has been begun is answered.
     *
     * @param isDelivering whether appends are under way that want no answer
     */
    public void finish(BooleanSupplier isDelivering) {
        begin(Stage.FINISHING);
        while (!endUnlessBusy(isDelivering.getAsBoolean())) {
            Uninterruptibles.sleepUninterruptibly(LOOK_AGAIN);
        }
    }

    /** What an answer to such a producer asks for. */
    public int pauseMillis() {
        return stage == Stage.SERVING ? 0 : PAUSE_MILLIS;
    }

    /** On the I/O thread, before the connection's first append is begun. If it says no, the process could end before the answer. */
    public synchronized boolean admits(LaneConnection connection, boolean isAwaited) {
        if (!isAwaited) {
            connection.resetOnClose();
        }
        if (connection.isOpen()) {
            connections.put(connection, isAwaited);
            sendAway(connection, isAwaited);
        }
        return stage != Stage.OVER || !isAwaited;
    }

    public synchronized void ended(LaneConnection connection) {
        if (connections.remove(connection) != null && stage != Stage.SERVING) {
            lastEndedAtNanos = OptionalLong.of(nanos.getAsLong());
        }
    }

    private synchronized void begin(Stage next) {
        stage = next;
        beganAtNanos = nanos.getAsLong();
        connections.forEach(this::sendAway);
    }

    private synchronized boolean endUnlessBusy(boolean isDelivering) {
        if (!(hasClients() || isDelivering) || hasLasted(LONGEST_FINISH)) {
            stage = Stage.OVER;
        }
        return stage == Stage.OVER;
    }

    private boolean hasClients() {
        return !connections.isEmpty()
                || lastEndedAtNanos.stream().anyMatch(at -> nanos.getAsLong() - at < AFTER_THE_LAST.toNanos());
    }

    private boolean hasLasted(Duration time) {
        return nanos.getAsLong() - beganAtNanos >= time.toNanos();
    }

    private void sendAway(LaneConnection connection, boolean isAwaited) {
        if (stage == Stage.SERVING) {
            return;
        }
        if (isAwaited) {
            connection.execute(connection::closeWhenQuiet);
        } else {
            connection.execute(stage == Stage.SENDING_AWAY ? connection::closeButReadOn : connection::resetWhenQuiet);
        }
    }
}
