package io.cleave.core.load;

import java.util.Collection;
import java.util.List;

/**
 * Who causes most of a node's or a cluster's load, the heaviest first.
 *
 * @param topics and groups
 * @param tenants by the names of their tokens
 */
public record Heaviest(List<NamedLoad> topics, List<NamedLoad> tenants) {
    public static final Heaviest NOBODY = new Heaviest(List.of(), List.of());

    public static Heaviest of(Collection<Heaviest> nodes, int count) {
        return new Heaviest(
                NamedLoad.heaviest(nodes.stream().flatMap(node -> node.topics.stream()), count),
                NamedLoad.heaviest(nodes.stream().flatMap(node -> node.tenants.stream()), count));
    }
}
