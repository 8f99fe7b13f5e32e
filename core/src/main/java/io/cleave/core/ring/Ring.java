package io.cleave.core.ring;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** One immutable version of the routes, as clients hold it. It covers every hash exactly once. */
public final class Ring {
    /** What a client has before it has heard from a node. */
    public static final Ring UNKNOWN = new Ring(0, List.of(new Route(HashRange.ALL, -1, 0)), Map.of());

    private final long version;
    private final List<Route> routes;
    private final long[] firsts;
    private final Map<Integer, Address> endpoints;

    public Ring(long version, List<Route> routes, Map<Integer, Address> endpoints) {
        HashRange.checkCoverage(routes, Route::range);
        this.version = version;
        this.routes = List.copyOf(routes);
        this.firsts = routes.stream().mapToLong(route -> route.range().first()).toArray();
        this.endpoints = Collections.unmodifiableMap(new TreeMap<>(endpoints));
    }

    public long version() {
        return version;
    }

    public List<Route> routes() {
        return routes;
    }

    /** Kafka addresses by node id. */
    public Map<Integer, Address> endpoints() {
        return endpoints;
    }

    public Route routeOf(long hash) {
        return routes.get(HashRange.floorIndex(firsts, hash));
    }

    public RingUpdate updateSince(long since) {
        List<Route> changed =
                routes.stream().filter(route -> route.epoch() > since).toList();
        Set<Integer> named = changed.stream().map(Route::node).collect(Collectors.toSet());
        List<RingUpdate.Endpoint> addresses = endpoints.entrySet().stream()
                .filter(endpoint -> named.contains(endpoint.getKey()))
                .map(endpoint -> new RingUpdate.Endpoint(endpoint.getKey(), endpoint.getValue()))
                .toList();
        return new RingUpdate(since, version, changed, addresses);
    }

    /** The newer ring, or this one if the update is stale or starts from a version that this one hasn't reached. */
    public Ring apply(RingUpdate update) {
        if (update.version() <= version || update.since() > version) {
            return this;
        }
        TreeMap<Long, Route> byFirst = new TreeMap<>();
        routes.forEach(route -> byFirst.put(route.range().first(), route));
        for (Route route : update.routes()) {
            cutAt(byFirst, route.range().first());
            cutAt(byFirst, route.range().last() + 1);
            byFirst.subMap(route.range().first(), true, route.range().last(), true)
                    .clear();
            byFirst.put(route.range().first(), route);
        }
        Map<Integer, Address> addresses = new HashMap<>(endpoints);
        update.endpoints().forEach(endpoint -> addresses.put(endpoint.node(), endpoint.address()));
        return new Ring(update.version(), new ArrayList<>(byFirst.values()), addresses);
    }

    private static void cutAt(TreeMap<Long, Route> byFirst, long hash) {
        Route route = byFirst.floorEntry(hash).getValue();
        HashRange range = route.range();
        if (range.first() < hash) {
            byFirst.put(range.first(), new Route(new HashRange(range.first(), hash - 1), route.node(), route.epoch()));
            byFirst.put(hash, new Route(new HashRange(hash, range.last()), route.node(), route.epoch()));
        }
    }
}
