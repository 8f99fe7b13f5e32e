package io.cleave.core.sim;

import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.table.FormatLevel;
import java.time.Duration;

/** A simulated cluster's size and settings. The limits are tiny, so that a short run meets every one of them. */
public record ClusterShape(
        int nodes,
        int machines,
        int coordinators,
        int partitions,
        int topics,
        Duration gossipDelay,
        NodeSettings limits,
        CoordinatorSettings patience,
        int formatLevel) {

    public ClusterShape(
            int nodes,
            int machines,
            int coordinators,
            int partitions,
            int topics,
            Duration gossipDelay,
            NodeSettings limits,
            CoordinatorSettings patience) {
        this(nodes, machines, coordinators, partitions, topics, gossipDelay, limits, patience, FormatLevel.newest());
    }

    ClusterShape withLimits(NodeSettings other) {
        return new ClusterShape(
                nodes, machines, coordinators, partitions, topics, gossipDelay, other, patience, formatLevel);
    }

    ClusterShape withoutPacks() {
        return withLimits(limits.withRewrites(limits.rewrites().withPacks(false)));
    }

    ClusterShape foundedAt(int level) {
        return new ClusterShape(
                nodes, machines, coordinators, partitions, topics, gossipDelay, limits, patience, level);
    }

    /** In a third of the drawn shapes, a few appends crowd a log, so that requests take turns. */
    int mostBytesUnderWay() {
        return limits.checkpointBytes() % 3 == 0 ? 1 + limits.checkpointBytes() % 500 : Integer.MAX_VALUE;
    }

    /** Every node that has a topic has a follower. */
    ClusterShape withFollowers() {
        return new ClusterShape(
                nodes,
                machines,
                coordinators,
                partitions,
                topics,
                gossipDelay,
                limits,
                patience.followingFrom(1),
                formatLevel);
    }

    ClusterShape relievingAbove(int load) {
        return new ClusterShape(
                nodes,
                machines,
                coordinators,
                partitions,
                topics,
                gossipDelay,
                limits,
                patience.relievingAbove(load),
                formatLevel);
    }

    static final Duration CHECKPOINT_AGE = Duration.ofSeconds(3);

    /** For scripted scenarios. */
    static ClusterShape plain() {
        return new ClusterShape(
                5,
                5,
                2,
                5,
                100,
                Duration.ZERO,
                new NodeSettings(Duration.ofMillis(1), 16 << 10, CHECKPOINT_AGE, 3),
                new CoordinatorSettings(Duration.ofSeconds(1), Duration.ofSeconds(2), Duration.ofSeconds(5), 5));
    }

    static ClusterShape draw(World world) {
        int nodes = world.random.nextInt(3, 7);
        return new ClusterShape(
                nodes,
                world.random.nextInt(3, nodes + 1),
                world.random.nextInt(1, 4),
                (int) world.between(1, 6),
                (int) world.between(4, 150),
                Duration.ofMillis(world.chance(0.3) ? world.between(200, 6000) : 0),
                new NodeSettings(
                                Duration.ofNanos(world.between(10_000, 20 * World.MS)),
                                (int) world.between(1 << 10, 128 << 10),
                                CHECKPOINT_AGE,
                                (int) world.between(1, 16))
                        .withRelayAbove(world.chance(0.3) ? 1 : 0),
                new CoordinatorSettings(
                                Duration.ofMillis(world.between(500, 1200)),
                                Duration.ofMillis(world.between(500, 3000)),
                                Duration.ofMillis(world.between(1000, 8000)),
                                nodes,
                                world.chance(0.5) ? 1 : 0)
                        .followingFrom(world.chance(0.5) ? 1 : 0)
                        .withLeastOwners(nodes % 2 == 0 ? 0 : 3));
    }
}
