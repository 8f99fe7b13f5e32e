package io.cleave.client.append;

import io.cleave.client.wire.Transport;
import io.cleave.core.ring.Ring;
import io.cleave.core.ring.Route;
import java.util.HashSet;
import java.util.Set;

/**
 * The routes that have passed from a silent node to an heir that hasn't served them yet. An heir holds appends while it
 * reads the old owner's log, and answers a connection in order, so these mustn't share one with its other topics. A
 * split's hand-over is over sooner than a new connection would pay for itself.
 */
final class Recoveries {
    private final Transport transport;
    private Ring ring;
    private Set<Route> routes = new HashSet<>();

    Recoveries(Transport transport) {
        this.transport = transport;
        this.ring = transport.ring();
    }

    void ringChanged() {
        Set<Route> recovering = new HashSet<>();
        for (Route route : transport.ring().routes()) {
            if (route.epoch() > ring.version() ? isInherited(route) : !routes.isEmpty() && routes.contains(route)) {
                recovering.add(route);
            }
        }
        ring = transport.ring();
        routes = recovering;
    }

    private boolean isInherited(Route route) {
        Route old = ring.routeOf(route.range().first());
        return routes.contains(old) || (old.node() != route.node() && transport.isSilent(old.node()));
    }

    boolean covers(long hash) {
        return !routes.isEmpty() && routes.contains(ring.routeOf(hash));
    }

    void served(long hash) {
        if (!routes.isEmpty()) {
            routes.remove(ring.routeOf(hash));
        }
    }
}
