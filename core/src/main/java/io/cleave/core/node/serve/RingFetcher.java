package io.cleave.core.node.serve;

import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.time.Duration;

/**
 * Fetches a ring that a client has shown to exist, while that client's request is held.
 *
 * <p>That ring gives this node a route. The coordinator has a link to it and is sure to know, so it is asked
 * first. A peer costs two new connections and is likely to be behind too, so one is asked only if the
 * coordinator seems to be away.
 */
public final class RingFetcher {
    private static final long COORDINATORS_TURN_NANOS = Duration.ofMillis(50).toNanos();
    private static final long PEERS_TURN_NANOS = Duration.ofMillis(20).toNanos();

    private final NodeEnvironment environment;
    private long wantedRing;
    private long wantedUntilNanos;
    private long nextAskNanos;
    private boolean asked;

    public RingFetcher(NodeEnvironment environment) {
        this.environment = environment;
    }

    public void shown(long ringVersion) {
        wantedRing = Math.max(wantedRing, ringVersion);
        wantedUntilNanos = environment.clock().nanos() + HeldRequests.HOLD_NANOS;
    }

    /** Asks if it is time to, and returns when to be called again. */
    public long step(Table table) {
        long now = environment.clock().nanos();
        // A client may name a ring that never was.
        if (wantedRing <= table.ringVersion()
                || now >= wantedUntilNanos
                || table.members().isEmpty()) {
            wantedRing = 0;
            asked = false;
            return Long.MAX_VALUE;
        }
        if (!asked || now >= nextAskNanos) {
            Gossip.Behind behind = new Gossip.Behind(table.version());
            environment.network().send(table.leader().peer(), behind);
            if (asked) {
                Member peer = table.members()
                        .get(environment.random().nextInt(table.members().size()));
                environment.network().send(peer.info().peer(), behind);
            }
            nextAskNanos = now + (asked ? PEERS_TURN_NANOS : COORDINATORS_TURN_NANOS);
            asked = true;
        }
        return nextAskNanos;
    }
}
