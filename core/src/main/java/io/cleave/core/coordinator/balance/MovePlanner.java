package io.cleave.core.coordinator.balance;

import io.cleave.core.coordinator.membership.Placement;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Chooses the next partition for a node that has too few. Load comes before numbers, or a split's children that met on
 * one node while this one was away would stay there. Either way it prefers what the node has had before.
 */
final class MovePlanner {
    /** A move for the sake of load must lower the busier of its two nodes by this share of the source's appends. */
    private static final double LEAST_RELIEF = 0.1;

    /** @param gain grows with how much more even the two nodes become */
    private record Relief(Partition partition, double gain) {}

    private final Member to;
    private final List<Member> sources;
    private final int share;
    private final TableIndex index;
    private final Placement placement;
    private final PartitionLoads loads;
    private final HashRanges former;

    /** @param share how many partitions each node should have */
    MovePlanner(Member to, List<Member> sources, int share, TableIndex index, Placement placement, PartitionLoads loads) {
        this.to = to;
        this.sources = sources;
        this.share = share;
        this.index = index;
        this.placement = placement;
        this.loads = loads;
        former = new HashRanges(index.table().formerRanges().of(to.id()));
    }

    Optional<Partition> choose() {
        return byLoad().or(this::byNumber);
    }

    private Optional<Partition> byLoad() {
        double mean = sources.stream().mapToDouble(this::rateOf).average().orElse(0);
        return sources.stream()
                .filter(from -> rateOf(from) > (1 + LEAST_RELIEF) * mean)
                .flatMap(this::reliefsOf)
                .max(Comparator.comparing((Relief relief) -> wasItsOwn(relief.partition()))
                        .thenComparingDouble(Relief::gain))
                .map(Relief::partition);
    }

    private Stream<Relief> reliefsOf(Member from) {
        double least = Math.max(1, LEAST_RELIEF * rateOf(from));
        double gap = rateOf(from) - rateOf(to);
        return fitting(from)
                .filter(partition -> loads.totalOf(partition) >= least && gap - loads.totalOf(partition) >= least)
                .map(partition -> new Relief(partition, loads.totalOf(partition) * (gap - loads.totalOf(partition))));
    }

    private Optional<Partition> byNumber() {
        return sources.stream()
                .filter(from -> count(from) > share && fitting(from).findAny().isPresent())
                .max(Comparator.comparing((Member from) -> fitting(from).anyMatch(this::wasItsOwn))
                        .thenComparingInt(this::count))
                .flatMap(this::bestOf);
    }

    /** Of those that don't just carry the heat elsewhere, the heaviest, or else the lightest of all. */
    private Optional<Partition> bestOf(Member from) {
        double room = (placement.weightOf(from) - placement.weightOf(to)) / 2;
        double roomForAppends = Math.max(0, rateOf(from) - rateOf(to)) / 2;
        return fitting(from)
                .filter(partition -> loads.weightOf(partition) <= room && loads.totalOf(partition) <= roomForAppends)
                .max(Comparator.comparing(this::wasItsOwn).thenComparingDouble(loads::weightOf))
                .or(() -> fitting(from)
                        .min(Comparator.comparingDouble(loads::weightOf)
                                .thenComparing(partition -> !wasItsOwn(partition))));
    }

    private Stream<Partition> fitting(Member from) {
        return index.ownedBy(from.incarnation()).stream()
                .filter(partition -> index.isFree(partition) && placement.hasRoom(to, loads.heapBytesOf(partition)));
    }

    private boolean wasItsOwn(Partition partition) {
        return former.covers(partition.range());
    }

    private int count(Member member) {
        return index.ownedBy(member.incarnation()).size();
    }

    private double rateOf(Member member) {
        return index.ownedBy(member.incarnation()).stream()
                .mapToDouble(loads::totalOf)
                .sum();
    }
}
