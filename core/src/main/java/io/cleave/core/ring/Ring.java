package io.cleave.core.ring;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** One immutable version of the routes, as clients hold it. It covers every hash exactly once. */
public final class Ring {
    /** What a client has before it has heard from a node. */
    public static final Ring UNKNOWN = new Ring(0, List.of(new Route(HashRange.ALL, -1, 0)), Map.of());

    private final long version;
    private final List<Route> routes;
    private final long[] firsts;
    private final SortedMap<Integer, Address> endpoints;

    public Ring(long version, List<Route> routes, Map<Integer, Address> endpoints) {
        HashRange.checkCoverage(routes, Route::range);
        this.version = version;
        this.routes = List.copyOf(routes);
        this.firsts = routes.stream().mapToLong(route -> route.range().first()).toArray();
        this.endpoints = Collections.unmodifiableSortedMap(new TreeMap<>(endpoints));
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
        return routes.get(indexOf(hash));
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
        return new Ring(update.version(), overlaidWith(update.routes()), endpointsWith(update.endpoints()));
    }

    /** Appends wait while a client applies a split, so the stretches between the changes are copied whole. */
    private List<Route> overlaidWith(List<Route> changes) {
        List<Route> merged = new ArrayList<>(routes.size() + 2 * changes.size());
        long next = Long.MIN_VALUE;
        for (Route change : changes) {
            if (change.range().first() > next) {
                copyRoutes(next, change.range().first() - 1, merged);
            }
            merged.add(change);
            next = change.range().last() + 1;
        }
        // After a change that reaches the ring's end, next has wrapped around.
        if (changes.isEmpty() || next != Long.MIN_VALUE) {
            copyRoutes(next, Long.MAX_VALUE, merged);
        }
        return merged;
    }

    private Map<Integer, Address> endpointsWith(List<RingUpdate.Endpoint> changes) {
        SortedMap<Integer, Address> merged = new TreeMap<>(endpoints);
        changes.forEach(endpoint -> merged.put(endpoint.node(), endpoint.address()));
        return merged;
    }

    private int indexOf(long hash) {
        return HashRange.floorIndex(firsts, hash);
    }

    /** Adds this ring's routes for the hashes from {@code first} to {@code last}, trimming those at either end. */
    private void copyRoutes(long first, long last, List<Route> into) {
        int from = indexOf(first);
        int to = indexOf(last);
        into.add(trimmed(routes.get(from), first, last));
        if (to > from) {
            into.addAll(routes.subList(from + 1, to));
            into.add(trimmed(routes.get(to), first, last));
        }
    }

    private static Route trimmed(Route route, long first, long last) {
        HashRange range = route.range();
        return new Route(
                new HashRange(Math.max(first, range.first()), Math.min(last, range.last())),
                route.node(),
                route.epoch());
    }
}
