package io.cleave.core.coordinator.membership;

import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The nodes that an owner is told not to choose as relays and copies. Most are told those that are slow now. A hot one is also told
 * those that have lately been, or nearly, since it would lose most by their next spell. If all avoided those, they would crowd the rest.
 */
public final class AvoidedNodes {
    private static final long LOOK_EVERY_MS = 500;
    private static final double LEAST_HOT_LOAD = 3000;
    private static final double HOT_TIMES_THE_MEAN = 3;

    private final TermClock time;
    private final FailureDetector failureDetector;
    private final PartitionLoads loads;
    private Set<Incarnation> hot = Set.of();
    private List<Member> unsteady = List.of();
    private long lookedAt;

    public AvoidedNodes(TermClock time, FailureDetector failureDetector, PartitionLoads loads) {
        this.time = time;
        this.failureDetector = failureDetector;
        this.loads = loads;
    }

    public void tick(TableIndex index) {
        if (time.since(lookedAt) < LOOK_EVERY_MS) {
            return;
        }
        lookedAt = time.now();
        List<Member> members = index.table().members();
        double least = Math.max(LEAST_HOT_LOAD, HOT_TIMES_THE_MEAN * loads.totalRate() / Math.max(1, members.size()));
        hot = members.stream()
                .map(Member::incarnation)
                .filter(node -> loads.steady().of(node, index).latest() >= least)
                .collect(Collectors.toSet());
        if (!hot.isEmpty()) {
            Placement placement = new Placement(index, failureDetector, loads);
            unsteady = members.stream()
                    .filter(placement::isRisky)
                    .sorted(Comparator.comparingDouble(placement::riskOf).reversed())
                    .limit(members.size() / 2)
                    .toList();
        }
    }

    /** In order. An owner finds itself among them only if it is slow now. */
    public List<Integer> by(Incarnation owner) {
        List<Integer> slow = failureDetector.slowNodes.all();
        return hot.contains(owner)
                ? Stream.concat(slow.stream(), unsteady.stream().map(Member::id).filter(id -> id != owner.node()))
                        .distinct()
                        .sorted()
                        .toList()
                : slow;
    }
}
