package io.cleave.client.net;

import io.cleave.client.wire.Backoff;
import io.cleave.client.wire.Transport;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.Ring;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/** One activity's connections: one to each node, opened when first needed, and watched for silence. */
final class Links implements Transport {
    private static final long RECONNECT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long IDLE_NANOS = TimeUnit.MINUTES.toNanos(5);

    /** Failover takes a few times a request's patience. A socket still silent long after that may be half open. */
    private static final int PATIENCES_BEFORE_CLOSING = 16;

    private final Engine engine;
    private final Int2ObjectMap<Connection> byNode = new Int2ObjectOpenHashMap<>();
    private @Nullable Links aside;

    Links(Engine engine) {
        this.engine = engine;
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
            byNode.put(node, new Connection(engine, address).after(triedFor));
            engine.watch();
        }
        return false;
    }

    @Override
    public void send(int node, ApiMessage request, long patienceNanos, Reply reply) {
        byNode.get(node).send(request, patienceNanos, reply);
        engine.watch();
    }

    @Override
    public boolean greet(int node) {
        engine.watch();
        return byNode.get(node).greet();
    }

    @Override
    public boolean isSilent(int node) {
        Connection connection = byNode.get(node);
        return connection != null
                && (!connection.isOpen()
                        || (connection.isWaiting()
                                && connection.quietNanos(System.nanoTime()) > connection.patienceNanos()));
    }

    @Override
    public Transport aside() {
        if (aside == null) {
            aside = new Links(engine);
        }
        return aside;
    }

    @Override
    public void doubtRing() {
        engine.doubtRing();
    }

    /** Drops the connections to addresses that nodes have left. */
    void addressesChanged() {
        if (aside != null) {
            aside.addressesChanged();
        }
        byNode.int2ObjectEntrySet().removeIf(link -> {
            boolean left = !link.getValue().address().equals(ring().endpoints().get(link.getIntKey()));
            if (left) {
                link.getValue().end();
            }
            return left;
        });
    }

    /** Acts on silence, and returns whether any connection is still waiting. */
    boolean inspect(long now) {
        boolean waiting = aside != null && aside.inspect(now);
        for (var links = byNode.int2ObjectEntrySet().iterator(); links.hasNext(); ) {
            var link = links.next();
            Connection connection = link.getValue();
            long quiet = connection.quietNanos(now);
            if (connection.isWaiting()) {
                waiting = true;
                if (quiet > connection.patienceNanos() * PATIENCES_BEFORE_CLOSING) {
                    connection.end();
                } else if (quiet > connection.patienceNanos() && ownsAnything(link.getIntKey())) {
                    doubtRing();
                }
            } else if (quiet > IDLE_NANOS) {
                connection.end();
                links.remove();
            }
        }
        return waiting;
    }

    private boolean ownsAnything(int node) {
        return ring().routes().stream().anyMatch(route -> route.node() == node);
    }

    void close() {
        if (aside != null) {
            aside.close();
        }
        byNode.values().forEach(Connection::end);
        byNode.clear();
    }
}
