package io.cleave.client.append;

import io.cleave.client.wire.Transport;
import io.cleave.core.ring.Ring;
import io.cleave.core.ring.Route;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The routes that have passed from a silent node to an heir, each with its {@link Recovery}. A split's hand-over is over
 * sooner than one of those would pay for itself.
 */
final class Recoveries {
    private final Transport transport;
    private Ring ring;
    private Map<Route, Recovery> routes = new HashMap<>();

    Recoveries(Transport transport) {
        this.transport = transport;
        this.ring = transport.ring();
    }

    void ringChanged() {
        Map<Route, Recovery> recovering = new HashMap<>();
        for (Route route : transport.ring().routes()) {
            if (route.epoch() > ring.version() && isInherited(route)) {
                recovering.put(route, new Recovery());
            } else if (!routes.isEmpty() && routes.containsKey(route)) {
                recovering.put(route, routes.get(route));
            }
        }
        ring = transport.ring();
        routes = recovering;
    }

    private boolean isInherited(Route route) {
        Route old = ring.routeOf(route.range().first());
        return isScouting(route.range().first()) || (old.node() != route.node() && transport.isSilent(old.node()));
    }

    /**
     * An heir holds appends while it reads the old owner's log, and answers a connection in order, so a scout mustn't
     * share one with the heir's other topics.
     */
    boolean isScouting(long hash) {
        Recovery recovery = of(hash);
        return recovery != null && recovery.isScouting();
    }

    boolean admits(Lane lane) {
        Recovery recovery = of(lane.hash);
        return recovery == null || recovery.admits(lane);
    }

    /** One of the lane's batches was stored or given up. Returns the lanes that may go now. */
    List<Lane> admitAfter(Lane lane) {
        Recovery recovery = of(lane.hash);
        if (recovery == null) {
            return List.of();
        }
        List<Lane> admitted = recovery.admitMore();
        if (recovery.isOver()) {
            routes.remove(ring.routeOf(lane.hash));
        }
        return admitted;
    }

    private @Nullable Recovery of(long hash) {
        return routes.isEmpty() ? null : routes.get(ring.routeOf(hash));
    }
}
