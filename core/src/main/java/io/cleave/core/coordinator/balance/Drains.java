package io.cleave.core.coordinator.balance;

import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.membership.Placement;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Chooses the moves that empty the nodes which are draining or being stopped. */
final class Drains {
    private final FailureDetector failureDetector;
    private final PartitionLoads loads;

    Drains(FailureDetector failureDetector, PartitionLoads loads) {
        this.failureDetector = failureDetector;
        this.loads = loads;
    }

    /** The heaviest partition or, if nobody has memory for that, the smallest. */
    Optional<Move> next(TableIndex index) {
        List<Partition> left =
                retiring(index).flatMap(member -> movable(member, index)).toList();
        if (left.isEmpty()) {
            return Optional.empty();
        }
        Placement placement = new Placement(index, failureDetector, loads);
        return Stream.of(
                        Collections.max(left, Comparator.comparingDouble(loads::weightOf)),
                        Collections.min(left, Comparator.comparingLong(loads::heapBytesOf)))
                .flatMap(partition -> placement
                        .destination(
                                index.memberOf(partition.owner()),
                                List.of(),
                                loads.totalOf(partition),
                                loads.heapBytesOf(partition))
                        .map(to -> new Move(partition, to))
                        .stream())
                .findFirst();
    }

    /** The retiring nodes that can't be emptied for lack of memory, in plain words. */
    List<String> waitingFor(TableIndex index) {
        List<Member> retiring = retiring(index).toList();
        if (retiring.isEmpty()) {
            return List.of();
        }
        Placement placement = new Placement(index, failureDetector, loads);
        return retiring.stream()
                .filter(member -> movable(member, index).mapToLong(loads::heapBytesOf).max().stream()
                        .anyMatch(largest -> placement.lacksMemory(member, largest)))
                .map(member ->
                        "node %d can't be emptied: no other node has memory for its topics; add a node, or delete topics"
                                .formatted(member.id()))
                .toList();
    }

    private Stream<Member> retiring(TableIndex index) {
        return index.table().members().stream()
                .filter(member -> failureDetector.isRetiring(member) && failureDetector.isHeard(member.incarnation()));
    }

    /** A pin holds a partition on a slow machine, but not on a node that is drained or stopped. */
    private Stream<Partition> movable(Member member, TableIndex index) {
        boolean mustGo = member.draining() || failureDetector.isLeaving(member.incarnation());
        return index.ownedBy(member.incarnation()).stream()
                .filter(partition -> index.isFree(partition)
                        && (mustGo || !index.table().policy().isPinned(partition.range())));
    }
}
