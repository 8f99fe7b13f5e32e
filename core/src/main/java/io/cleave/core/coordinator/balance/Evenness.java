package io.cleave.core.coordinator.balance;

import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.SteadyLoads.OfNode;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import java.util.List;
import java.util.function.Predicate;

/**
 * How the nodes' loads compare at one moment, and which moves would make them more even. A node is overloaded only by its
 * steady and its latest load together, so that neither a burst nor heat that has passed is acted on.
 */
final class Evenness {
    /** Relief begins this far above the mean, and goes on to half as far, so that noise doesn't start it again. */
    private static final double TOLERANCE = 0.2;

    /** A few thousandths of a core, which isn't worth a move. */
    static final double LEAST_EXCESS = 200;

    /** A partition of more than this share of the gap between two nodes would only carry the heat elsewhere. */
    private static final double MAX_SHARE_OF_GAP = 0.75;

    /** Making up for such a partition would take about so many moves, and as many again once it has left. */
    private static final int HOT_TIMES_THE_USUAL = 8;

    private final TableIndex index;
    private final int count;
    private final PartitionLoads loads;
    private final Predicate<Member> bearsHeat;
    private final double mean;
    private final double latestMean;

    /**
     * @param nodes those that are to share the load
     * @param bearsHeat whether a node may keep its other partitions beside hot ones
     */
    Evenness(List<Member> nodes, TableIndex index, PartitionLoads loads, Predicate<Member> bearsHeat) {
        this.bearsHeat = bearsHeat;
        this.index = index;
        count = nodes.size();
        this.loads = loads;
        List<OfNode> all = nodes.stream().map(this::of).toList();
        mean = all.stream().mapToDouble(OfNode::steady).average().orElse(0);
        latestMean = all.stream().mapToDouble(OfNode::latest).average().orElse(0);
    }

    double loadOf(Member node) {
        return of(node).steady();
    }

    double loadOf(Partition partition) {
        return loads.steady().of(partition);
    }

    double roomOf(Member node) {
        return mean - loadOf(node);
    }

    boolean carriesItsShare(Member node) {
        return loadOf(node) >= Math.max(LEAST_EXCESS, (1 - TOLERANCE) * mean);
    }

    boolean isOverloaded(Member node) {
        return exceeds(node, TOLERANCE, LEAST_EXCESS);
    }

    boolean isAboveItsShare(Member node, double leastExcess) {
        return exceeds(node, TOLERANCE / 2, leastExcess);
    }

    boolean wouldBeAboveItsShare(Member node, Partition added) {
        double load = loadOf(added);
        return exceeds(loadOf(node) + load, Math.max(of(node).largest(), load), TOLERANCE / 2, LEAST_EXCESS);
    }

    /** It grows with how much more even the two nodes become, and is 0 for a move that isn't worth making. */
    double gainOfMoving(Partition partition, Member from, Member to) {
        OfNode source = of(from);
        double load = loadOf(partition);
        double gap = source.steady() - loadOf(to);
        double usual = (source.steady() - source.largest())
                / index.ownedBy(from.incarnation()).size();
        boolean helpsNow = of(to).latest() + loads.totalOf(partition) < source.latest();
        return helpsNow && load > usual / 4 && load <= MAX_SHARE_OF_GAP * gap ? load * (gap - load) : 0;
    }

    private boolean exceeds(Member node, double tolerance, double leastExcess) {
        OfNode load = of(node);
        return exceeds(load.steady(), load.largest(), tolerance, leastExcess)
                && load.latest() > (1 + tolerance / 2) * latestMean
                && (!bearsHeat.test(node) || load.steady() - heatOf(node) > (1 + tolerance) * mean);
    }

    private double heatOf(Member node) {
        double usual = mean * count / index.table().partitions().size();
        return index.ownedBy(node.incarnation()).stream()
                .mapToDouble(this::loadOf)
                .filter(load -> load > HOT_TIMES_THE_USUAL * usual)
                .sum();
    }

    /** No move can take a node below the load of its heaviest partition. */
    private boolean exceeds(double load, double largest, double tolerance, double leastExcess) {
        return load > (1 + tolerance) * mean
                && load > (1 + tolerance / 2) * largest
                && load - Math.max(mean, largest) >= leastExcess;
    }

    private OfNode of(Member node) {
        return loads.steady().of(node.incarnation(), index);
    }
}
