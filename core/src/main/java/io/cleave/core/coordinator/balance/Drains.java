package io.cleave.core.coordinator.balance;

import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.membership.Placement;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.metrics.ClusterWaits.Culprit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses the moves that empty the nodes which are draining or being stopped, or whose machines stay slow. */
final class Drains {
    /** Every node and client applies every move, so slow machines together lose this many partitions in a row, and then one now and again. */
    private static final int SLOW_MOVES_IN_A_ROW = 32;

    private static final long MS_PER_SLOW_MOVE = 1000;

    private static final int MANY_PARTITIONS = 16;

    /** Of the moves that begin together, each after the first costs only one part in so many. */
    private static final int CHEAPER_TOGETHER = 4;

    private final TermClock time;
    private final FailureDetector failureDetector;
    private final PartitionLoads loads;

    /** By then those moves have all been earned again. */
    private long slowMovesEarnedAt;

    Drains(TermClock time, FailureDetector failureDetector, PartitionLoads loads) {
        this.time = time;
        this.failureDetector = failureDetector;
        this.loads = loads;
    }

    /**
     * The moves of one commit. That is the heaviest partition or, if nobody has memory for that, the smallest. A slow machine with many
     * loses several together, which then share their ring versions too.
     */
    List<Move> next(TableIndex index, long open, int mostAtOnce) {
        boolean hasBudget = slowMovesEarnedAt - time.now() < SLOW_MOVES_IN_A_ROW * MS_PER_SLOW_MOVE;
        List<Partition> left = retiring(index)
                .filter(member -> mustGo(member) || (hasBudget && failureDetector.slowNodes.isSlow(member.id())))
                .flatMap(member -> movable(member, index))
                .sorted(Comparator.comparingDouble(urgencyIn(index)).reversed())
                .toList();
        if (left.isEmpty()) {
            return List.of();
        }
        Incarnation first = left.get(0).owner();
        boolean isSlow = !mustGo(index.memberOf(first));
        int together = isSlow && index.ownedBy(first).size() >= MANY_PARTITIONS ? Math.max(1, mostAtOnce / 2) : 1;
        if (open + together > mostAtOnce) {
            return List.of();
        }
        Placement placement = new Placement(index, failureDetector, loads);
        Function<Partition, Stream<Move>> place = partition -> placement
                .destination(
                        index.memberOf(partition.owner()),
                        List.of(),
                        loads.totalOf(partition),
                        loads.heapBytesOf(partition))
                .map(to -> new Move(partition, to))
                .stream();
        List<Move> moves = left.stream().limit(together).flatMap(place).toList();
        if (moves.isEmpty()) {
            moves = place.apply(Collections.min(left, Comparator.comparingLong(loads::heapBytesOf)))
                    .toList();
        }
        if (!moves.isEmpty() && !mustGo(index.memberOf(moves.get(0).partition().owner()))) {
            slowMovesEarnedAt = Math.max(slowMovesEarnedAt, time.now())
                    + MS_PER_SLOW_MOVE
                    + MS_PER_SLOW_MOVE * (moves.size() - 1) / CHEAPER_TOGETHER;
        }
        return moves;
    }

    /** Of slow machines' partitions, first those whose clients wait the longest in all. They come after any that must go. */
    private ToDoubleFunction<Partition> urgencyIn(TableIndex index) {
        Map<String, Long> waitMicros = failureDetector.slowNodes.waits().culprits().stream()
                .collect(Collectors.toMap(Culprit::machine, Culprit::waitMicros, Math::max));
        return partition -> {
            Member owner = index.memberOf(partition.owner());
            double weight = loads.weightOf(partition);
            return mustGo(owner)
                    ? weight
                    : -1
                            / (weight
                                    * Math.max(
                                            1,
                                            waitMicros.getOrDefault(owner.info().machine(), 0L)));
        };
    }

    private boolean mustGo(Member member) {
        return member.draining() || failureDetector.isLeaving(member.incarnation());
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
        return index.ownedBy(member.incarnation()).stream()
                .filter(partition -> index.isFree(partition)
                        && (mustGo(member) || !index.table().policy().isPinned(partition.range())));
    }
}
