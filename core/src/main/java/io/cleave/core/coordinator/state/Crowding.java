package io.cleave.core.coordinator.state;

import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * How often a topic's partitions share a node. They lie at fixed steps around the ring, so this depends only on who owns which
 * range. It counts <i>companions</i>: of a topic with twelve partitions, how many others are on the same node as a given one.
 */
public final class Crowding {
    private static final int PARTITIONS = 12;

    /** So that a ring which failovers have shuffled isn't taken for crowded. */
    private static final double TOLERATED_COMPANIONS = 0.25;

    private final Table table;
    private final Function<Partition, Incarnation> ownerOf;

    /** @param ownerOf may differ from the table's owners, to judge a plan */
    public Crowding(Table table, Function<Partition, Incarnation> ownerOf) {
        this.table = table;
        this.ownerOf = ownerOf;
    }

    /** Whether partitions that were placed at random among so many nodes would have fewer companions. */
    public boolean isWorseThanChance(int nodes) {
        double companions = table.partitions().stream()
                .mapToDouble(
                        range -> range.range().share() * companionsOf(range).getOrDefault(ownerOf.apply(range), 0.0))
                .sum();
        return companions > (PARTITIONS - 1.0) / nodes + TOLERATED_COMPANIONS;
    }

    /** For each node, how many companions a partition in this range would have there, outside the range itself. */
    public Map<Incarnation, Double> companionsOf(Partition range) {
        Map<Incarnation, Double> companions = new HashMap<>();
        double width = range.range().share();
        for (int steps = 1 - PARTITIONS; steps < PARTITIONS; steps++) {
            double pairs = (PARTITIONS - Math.abs(steps)) / (double) PARTITIONS;
            long from = TopicNames.hashOfPartition(range.range().first(), steps);
            for (double left = width; left > 0; ) {
                Partition other = table.partitionOf(from);
                double covered =
                        Math.min(left, new HashRange(from, other.range().last()).share());
                if (other.id() != range.id()) {
                    companions.merge(ownerOf.apply(other), pairs * covered / width, Double::sum);
                }
                left -= covered;
                from = other.range().last() + 1;
            }
        }
        return companions;
    }
}
