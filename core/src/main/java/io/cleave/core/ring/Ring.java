package io.cleave.core.ring;

import io.cleave.core.Invariant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * One immutable version of the routes, as clients hold it. It covers every hash exactly once.
 *
 * <p>Appends wait while a client applies a split. So that visits only what changed, and copies the rest in blocks.
 */
public final class Ring {
    /** What a client has before it has heard from a node. */
    public static final Ring UNKNOWN = new Ring(
            0,
            List.of(new Route(HashRange.ALL, -1, 0)),
            Collections.emptySortedMap(),
            Map.of(),
            0,
            List.of(),
            List.of());

    private final long version;
    private final List<Route> routes;
    private final SortedMap<Integer, Address> endpoints;

    /** By node, the newest version that has given it a route. */
    private final Map<Integer, Long> routeVersions;

    private final long previousVersion;
    /** What the update from the previous version brought. */
    private final List<Route> updated;

    private final List<Integer> liveWithoutRoutes;

    private volatile Set<Integer> owners = Set.of();

    private Ring(
            long version,
            List<Route> routes,
            SortedMap<Integer, Address> endpoints,
            Map<Integer, Long> routeVersions,
            long previousVersion,
            List<Route> updated,
            List<Integer> liveWithoutRoutes) {
        this.liveWithoutRoutes = liveWithoutRoutes;
        this.previousVersion = previousVersion;
        this.updated = updated;
        this.routeVersions = routeVersions;
        this.version = version;
        this.routes = routes;
        this.endpoints = endpoints;
    }

    public long version() {
        return version;
    }

    /**
     * The oldest ring on which that node may serve this ring's holder: the last one that gave it a route. It needn't have
     * heard of what has happened between other nodes since, so their cutover holds up none of its requests.
     */
    public long routeVersion(int node) {
        return routeVersions.getOrDefault(node, version);
    }

    public List<Route> routes() {
        return routes;
    }

    /** The routes that are newer than that version. */
    public List<Route> routesSince(long olderVersion) {
        List<Route> newer = new ArrayList<>();
        for (Route route : olderVersion == previousVersion ? updated : routes) {
            if (route.epoch() > olderVersion) {
                newer.add(route);
            }
        }
        return newer;
    }

    /** Whether this very route is one of the ring's. */
    public boolean contains(Route route) {
        return routeOf(route.range().first()).equals(route);
    }

    /** Only the first call visits the routes. A client asks many times a second about each node that has gone silent. */
    public boolean hasRouteTo(int node) {
        if (owners.isEmpty()) {
            owners = routes.stream().map(Route::node).collect(Collectors.toSet());
        }
        return owners.contains(node);
    }

    /** Whether it lost its routes, if any, by planned moves. */
    public boolean isLive(int node) {
        return hasRouteTo(node) || liveWithoutRoutes.contains(node);
    }

    /** Kafka addresses by node id. */
    public Map<Integer, Address> endpoints() {
        return endpoints;
    }

    public Route routeOf(long hash) {
        return routes.get(indexOf(hash));
    }

    /** The newer ring, or this one if the update is stale or starts from a version that this one hasn't reached. */
    public Ring apply(RingUpdate update) {
        if (update.version() <= version || update.since() > version) {
            return this;
        }
        return new Ring(
                update.version(),
                overlaidWith(update.routes()),
                endpointsWith(update.endpoints()),
                routeVersionsWith(update.routes()),
                version,
                update.routes(),
                update.liveWithoutRoutes());
    }

    private List<Route> overlaidWith(List<Route> changes) {
        List<Route> merged = new ArrayList<>(routes.size() + 2 * changes.size());
        long next = Long.MIN_VALUE;
        boolean ended = false;
        for (Route change : changes) {
            Invariant.check(!ended && change.range().first() >= next, "an update's routes overlap or are out of order");
            if (change.range().first() > next) {
                copyRoutes(next, change.range().first() - 1, merged);
            }
            merged.add(change);
            next = change.range().last() + 1;
            ended = change.range().last() == Long.MAX_VALUE;
        }
        if (!ended) {
            copyRoutes(next, Long.MAX_VALUE, merged);
        }
        return Collections.unmodifiableList(merged);
    }

    private SortedMap<Integer, Address> endpointsWith(List<RingUpdate.Endpoint> named) {
        boolean allKnown = true;
        for (RingUpdate.Endpoint endpoint : named) {
            allKnown &= endpoint.address().equals(endpoints.get(endpoint.node()));
        }
        if (allKnown) {
            return endpoints;
        }
        SortedMap<Integer, Address> merged = new TreeMap<>(endpoints);
        named.forEach(endpoint -> merged.put(endpoint.node(), endpoint.address()));
        return Collections.unmodifiableSortedMap(merged);
    }

    private Map<Integer, Long> routeVersionsWith(List<Route> changes) {
        Map<Integer, Long> merged = new HashMap<>(routeVersions);
        for (Route change : changes) {
            merged.merge(change.node(), change.epoch(), Math::max);
        }
        return merged;
    }

    private int indexOf(long hash) {
        return HashRange.floorIndex(routes, Route::range, hash);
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
