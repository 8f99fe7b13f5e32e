package io.cleave.core.ring;

import java.util.List;

/**
 * What takes a ring at version {@code since}, or any later one, to {@code version}. Epochs say what changed, so any
 * node can make an update for any client without keeping a history.
 *
 * @param routes in hash order, those whose epoch is above {@code since}
 * @param endpoints where the nodes that those routes name speak the Kafka protocol
 */
public record RingUpdate(long since, long version, List<Route> routes, List<Endpoint> endpoints) {
    public record Endpoint(int node, Address address) {}
}
