package io.cleave.client.internal.net;

import io.cleave.client.internal.transport.Backoff;
import io.cleave.client.internal.transport.Guest;
import io.cleave.client.internal.transport.Transport;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.Ring;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/** One activity's connections: one to each node, opened when first needed, and watched for silence. */
final class NodeConnections implements Transport {
    private static final long RECONNECT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long IDLE_NANOS = TimeUnit.MINUTES.toNanos(5);

    /** Failover takes a few times a request's timeout. A socket still silent long after that may be half open. */
    private static final int TIMEOUTS_BEFORE_CLOSING = 16;
    /** A relay may hold a request for as long as its ticket lasts. The sender resets one that has stopped much sooner. */
    private static final int TIMEOUTS_BEFORE_LEAVING_A_RELAY = 32;

    /** The search for a newer ring begins this long before an answer is overdue, so that it is in place when heirs are named. */
    private static final long DOUBT_AHEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private final ClientLoop engine;
    private final Int2ObjectMap<Connection> byNode = new Int2ObjectOpenHashMap<>();
    private final int timeoutsBeforeClosing;
    private final List<NodeConnections> children = new ArrayList<>(0);
    private @Nullable Guest guest;
    private @Nullable NodeConnections aside;
    private @Nullable NodeConnections toRelays;

    NodeConnections(ClientLoop engine) {
        this(engine, TIMEOUTS_BEFORE_CLOSING);
    }

    private NodeConnections(ClientLoop engine, int timeoutsBeforeClosing) {
        this.engine = engine;
        this.timeoutsBeforeClosing = timeoutsBeforeClosing;
    }

    @Override
    public Ring ring() {
        return engine.ring();
    }

    @Override
    public boolean isReady(int node) {
        Connection connection = byNode.get(node);
        if (connection != null && !connection.isEnded()) {
            return connection.isOpen();
        }
        Address address = ring().endpoints().get(node);
        if (address == null || connection != null) {
            doubtRing();
        }
        long now = System.nanoTime();
        long triedFor = connection == null ? 0 : connection.triedForNanos(now);
        long gap = Math.max(RECONNECT_NANOS, Backoff.inOutage(triedFor));
        if (address != null && (connection == null || connection.quietNanos(now) >= gap)) {
            Connection next = new Connection(engine, address, node, guest).after(triedFor);
            if (connection != null) {
                next.succeed(connection);
            }
            byNode.put(node, next);
            engine.watch();
        }
        return false;
    }

    @Override
    public void send(int node, ApiMessage request, long timeoutNanos, Reply reply) {
        Connection connection = byNode.get(node);
        if (Frames.isChange(request)) {
            connection.introduce(timeoutNanos);
        }
        connection.send(request, timeoutNanos, reply);
        engine.watchBy(System.nanoTime() + timeoutNanos - DOUBT_AHEAD_NANOS);
    }

    @Override
    public void actFor(Guest client) {
        guest = client;
        byNode.values().forEach(connection -> connection.actFor(client));
    }

    @Override
    public void reset(int node) {
        Connection connection = byNode.get(node);
        if (connection != null) {
            connection.end();
        }
    }

    @Override
    public boolean greet(int node) {
        engine.watch();
        return byNode.get(node).greet();
    }

    @Override
    public boolean lacks(int node, short apiKey) {
        return byNode.get(node).lacks(apiKey);
    }

    @Override
    public boolean isSilent(int node) {
        return isSilentWithin(0, node);
    }

    @Override
    public boolean isLate(int node) {
        return isSilentWithin(DOUBT_AHEAD_NANOS, node);
    }

    private boolean isSilentWithin(long nanos, int node) {
        Connection connection = byNode.get(node);
        return connection != null
                && (!connection.isOpen()
                        || (connection.isWaiting()
                                && connection.quietNanos(System.nanoTime()) + nanos > connection.timeoutNanos()));
    }

    @Override
    public boolean isThrottled(int node) {
        Connection connection = byNode.get(node);
        return connection != null && connection.isThrottled();
    }

    @Override
    public Transport aside() {
        if (aside == null) {
            aside = new NodeConnections(engine);
            children.add(aside);
        }
        return aside;
    }

    @Override
    public Transport toRelays() {
        if (toRelays == null) {
            toRelays = new NodeConnections(engine, TIMEOUTS_BEFORE_LEAVING_A_RELAY);
            children.add(toRelays);
        }
        return toRelays;
    }

    @Override
    public void doubtRing() {
        engine.doubtRing();
    }

    @Override
    public String timeoutReason() {
        return engine.localFailures().timeoutReason();
    }

    /** Drops the connections to addresses that nodes have left. */
    void addressesChanged() {
        children.forEach(NodeConnections::addressesChanged);
        byNode.int2ObjectEntrySet().removeIf(link -> {
            boolean left = !link.getValue().address().equals(ring().endpoints().get(link.getIntKey()));
            if (left) {
                link.getValue().end();
            }
            return left;
        });
    }

    /** Acts on silence, and has the engine look again when there may be more to do. */
    void inspect(long now) {
        for (NodeConnections child : children) {
            child.inspect(now);
        }
        boolean doubted = false;
        for (var links = byNode.int2ObjectEntrySet().iterator(); links.hasNext(); ) {
            var link = links.next();
            Connection connection = link.getValue();
            long quiet = connection.quietNanos(now);
            if (connection.isWaiting()) {
                long lateNanos = connection.timeoutNanos() - DOUBT_AHEAD_NANOS;
                if (quiet > lateNanos) {
                    engine.watch();
                } else {
                    engine.watchBy(now + lateNanos - quiet + 1);
                }
                connection.endIfQuietFor(connection.timeoutNanos() * timeoutsBeforeClosing, now);
                if (!connection.isEnded() && !doubted && quiet > lateNanos && ring().hasRouteTo(link.getIntKey())) {
                    doubted = true;
                    doubtRing();
                }
            } else if (quiet > IDLE_NANOS) {
                connection.end();
                links.remove();
            }
        }
    }

    void close() {
        children.forEach(NodeConnections::close);
        byNode.values().forEach(Connection::end);
        byNode.clear();
    }
}
