package io.cleave.core.coordinator.balance;

import io.cleave.core.coordinator.membership.Placement;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.table.Child;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses the moves of one commit that even out the nodes. A node takes part in one move at a time, so the moves don't
 * change each other's worth. A node gets by preference what it has had before, and what an operator has moved stays put.
 */
final class MovePlanner {
    /** So many of the lightest nodes are compared as destinations for one node's relief. */
    private static final int DESTINATIONS_TRIED = 3;

    /** And so many of those with most partitions as sources for one node's filling. */
    private static final int SOURCES_TRIED = 64;

    private record Relief(Move move, double gain) {}

    private final List<Member> lightestFirst;
    private final Evenness evenness;
    private final TableIndex index;
    private final Placement placement;
    private final PartitionLoads loads;
    private final Predicate<Partition> mayMove;
    private final Set<Incarnation> busy = new HashSet<>();
    private final Map<Long, Incarnation> placedByHand = new HashMap<>();
    private final Map<Integer, HashRanges> formerRanges = new HashMap<>();

    /** @param nodes those that can give and take */
    MovePlanner(
            List<Member> nodes,
            Evenness evenness,
            TableIndex index,
            Placement placement,
            PartitionLoads loads,
            Predicate<Partition> mayMove) {
        lightestFirst = nodes.stream()
                .sorted(Comparator.<Member>comparingDouble(evenness::loadOf)
                        .thenComparingInt(node -> count(node, index)))
                .toList();
        this.evenness = evenness;
        this.index = index;
        this.placement = placement;
        this.loads = loads;
        this.mayMove = mayMove;
        for (Split split : index.table().splits()) {
            for (Child child : split.moving()) {
                if (split.phase().isOpen()) {
                    busy.addAll(List.of(split.source(), child.destination()));
                } else if (split.kind() == Split.Kind.MOVE && split.phase() == Phase.DONE && !split.isPolicys()) {
                    placedByHand.put(child.partition(), child.destination());
                }
            }
        }
    }

    /** The lightest first. The stream leaves out a node that is given a move before the stream reaches it. */
    Stream<Member> free() {
        return lightestFirst.stream().filter(this::isFree);
    }

    boolean isFree(Member node) {
        return !busy.contains(node.incarnation());
    }

    boolean areAllFree() {
        return busy.isEmpty();
    }

    void take(Move move) {
        busy.addAll(List.of(move.partition().owner(), move.to().incarnation()));
    }

    Optional<Move> relieve(Member from, Predicate<Member> mayTake) {
        return best(free().filter(to -> mayTake.test(to) && placement.hasRoom(to, 0))
                .limit(DESTINATIONS_TRIED)
                .flatMap(to -> reliefs(from, to)));
    }

    /**
     * For a node with fewer partitions than its share. Load comes before numbers, or a split's children that met on one node
     * while this one was away would stay there.
     */
    Optional<Move> fill(Member to, int share) {
        return best(free().filter(from -> evenness.isAboveItsShare(from, 1)).flatMap(from -> reliefs(from, to)))
                .or(() -> free().filter(from -> count(from, index) > share)
                        .sorted(Comparator.comparingInt(from -> -count(from, index)))
                        .limit(SOURCES_TRIED)
                        .flatMap(from -> spare(from, to, share).stream())
                        .max(Comparator.comparing(this::bringsHome)));
    }

    /** Those that leave both nodes within one partition of their share, and the destination within its share of the load. */
    Stream<Move> harmless(Partition partition, int share, Predicate<Member> mayTake) {
        Member from = index.memberOf(partition.owner());
        if (!lightestFirst.contains(from) || count(from, index) < share) {
            return Stream.empty();
        }
        return free().filter(to -> count(to, index) <= share
                        && mayTake.test(to)
                        && isPossible(partition, to)
                        && !evenness.wouldBeAboveItsShare(to, partition))
                .map(to -> new Move(partition, to));
    }

    private Optional<Move> best(Stream<Relief> reliefs) {
        return reliefs.max(Comparator.comparing((Relief relief) -> bringsHome(relief.move()))
                        .thenComparingDouble(Relief::gain))
                .map(Relief::move);
    }

    private Stream<Relief> reliefs(Member from, Member to) {
        return possible(from, to)
                .map(move -> new Relief(move, evenness.gainOfMoving(move.partition(), from, to)))
                .filter(relief -> relief.gain() > 0);
    }

    /**
     * Its own, or else one of a size that brings it to its share of the load and of the partitions together. None that it would
     * have to be relieved of again, unless the source is short of memory.
     */
    private Optional<Move> spare(Member from, Member to, int share) {
        double ideal = evenness.roomOf(to) / (share - count(to, index));
        return possible(from, to)
                .filter(move -> evenness.loadOf(move.partition()) < 1
                        || !placement.hasRoom(from, loads.heapBytesOf(move.partition()))
                        || !evenness.wouldBeAboveItsShare(to, move.partition()))
                .min(Comparator.comparing((Move move) -> carriesHeatElsewhere(move, from))
                        .thenComparing(move -> !bringsHome(move))
                        .thenComparingDouble(move -> Math.abs(evenness.loadOf(move.partition()) - ideal))
                        .thenComparingLong(move -> -loads.heapBytesOf(move.partition())));
    }

    private boolean carriesHeatElsewhere(Move move, Member from) {
        double load = evenness.loadOf(move.partition());
        return load >= 1 && evenness.loadOf(move.to()) + load >= evenness.loadOf(from);
    }

    private Stream<Move> possible(Member from, Member to) {
        return index.ownedBy(from.incarnation()).stream()
                .filter(partition -> isPossible(partition, to))
                .map(partition -> new Move(partition, to));
    }

    private boolean isPossible(Partition partition, Member to) {
        return index.isFree(partition)
                && mayMove.test(partition)
                && !index.table().policy().isPinned(partition.range())
                && !partition.owner().equals(placedByHand.get(partition.id()))
                && placement.hasRoom(to, loads.heapBytesOf(partition));
    }

    private boolean bringsHome(Move move) {
        return formerRanges
                .computeIfAbsent(
                        move.to().id(),
                        node -> new HashRanges(index.table().formerRanges().of(node)))
                .covers(move.partition().range());
    }

    static int count(Member node, TableIndex index) {
        return index.ownedBy(node.incarnation()).size();
    }
}
