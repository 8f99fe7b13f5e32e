package io.cleave.core.ring;

import java.util.List;

/**
 * What takes a ring at version {@code since}, or any later one, to {@code version}. Epochs say what changed, so any
 * node can make an update for any client without keeping a history.
 *
 * @param routes in hash order, those whose epoch is above {@code since}
 * @param endpoints where the nodes that those routes name speak the Kafka protocol
 * @param liveWithoutRoutes the nodes that own nothing and haven't been evicted. Builds up to commit 3585f3f name none.
 */
public record RingUpdate(
        long since, long version, List<Route> routes, List<Endpoint> endpoints, List<Integer> liveWithoutRoutes) {
    public RingUpdate(long since, long version, List<Route> routes, List<Endpoint> endpoints) {
        this(since, version, routes, endpoints, List.of());
    }

    public record Endpoint(int node, Address address) {}
}
