package io.cleave.core.coordinator.balance;

import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.membership.Placement;
import io.cleave.core.coordinator.request.Cut;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.request.PolicyVerdict;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The part of the policy that takes topics off a node before it must refuse new ones, if another has far more room. */
final class MemoryPlanner {
    private static final long LOOK_EVERY_MS = 2000;

    /** Shares of a node's limit. The gap between them keeps a move from causing the next. */
    private static final double NEARLY_FULL = 0.85;

    private static final double ROOMY = 0.7;

    private static final Split.Terms TERMS = new Split.Terms(0, false, Split.Terms.NO_NEIGHBOUR, Policy.NAME, "");

    private final TermClock time;
    private final FailureDetector failureDetector;
    private final PartitionLoads loads;
    private long lookedAt;

    MemoryPlanner(TermClock time, FailureDetector failureDetector, PartitionLoads loads) {
        this.time = time;
        this.failureDetector = failureDetector;
        this.loads = loads;
    }

    /** At most one change at a time, for the fullest node that can be helped. A cluster that is full all over is the status's to report. */
    List<PolicyVerdict> look(TableIndex index) {
        if (time.since(lookedAt) < LOOK_EVERY_MS || index.openSplits().stream().anyMatch(Split::isPolicys)) {
            return List.of();
        }
        lookedAt = time.now();
        Placement placement = new Placement(index, failureDetector, loads);
        List<Member> emptiestFirst = placement.lightestFirst().stream()
                .sorted(Comparator.comparingDouble(node -> placement.memoryShareOf(node, 0)))
                .toList();
        Optional<Member> taker = emptiestFirst.stream()
                .filter(node -> !placement.isUnsteady(node))
                .findFirst();
        for (int i = emptiestFirst.size() - 1;
                taker.isPresent() && placement.memoryShareOf(emptiestFirst.get(i), 0) >= NEARLY_FULL && i > 0;
                i--) {
            Optional<PolicyVerdict> verdict = relieve(emptiestFirst.get(i), taker.get(), index, placement);
            if (verdict.isPresent()) {
                return List.of(verdict.get());
            }
        }
        return List.of();
    }

    /** Whether a merge may bring the partition to that owner. */
    boolean hasRoomFor(Partition partition, Incarnation host, TableIndex index) {
        return partition.owner().equals(host)
                || new Placement(index, failureDetector, loads)
                                .memoryShareOf(index.memberOf(host), loads.heapBytesOf(partition))
                        <= ROOMY;
    }

    private Optional<PolicyVerdict> relieve(Member full, Member taker, TableIndex index, Placement placement) {
        List<Partition> owned = index.ownedBy(full.incarnation());
        long all = owned.stream().mapToLong(loads::heapBytesOf).sum();
        String facts = "node %d has used %d%% of its memory for topics"
                .formatted(full.id(), Math.round(100 * placement.memoryShareOf(full, 0)));
        return owned.stream()
                .filter(each -> index.isFree(each)
                        && loads.isMeasured(each)
                        && !index.table().policy().isPinned(each.range()))
                .max(Comparator.comparingLong(loads::heapBytesOf))
                .flatMap(largest -> {
                    long bytes = loads.heapBytesOf(largest);
                    List<Integer> to = List.of(taker.id());
                    if (2 * bytes <= all && placement.memoryShareOf(taker, bytes) <= ROOMY) {
                        return Optional.of(new PolicyVerdict(
                                "%s, so partition %d is moved".formatted(facts, largest.id()),
                                new OperatorRequest.Move(largest.id(), to, TERMS, false)));
                    }
                    // One that is smaller than the gap isn't why the node is full.
                    boolean divides = placement.memoryShareOf(taker, bytes / 2) <= ROOMY
                            && bytes >= (NEARLY_FULL - ROOMY) * all
                            && loads.of(largest).topics() > 1;
                    return divides
                            ? Optional.of(new PolicyVerdict(
                                    "%s, so partition %d is split".formatted(facts, largest.id()),
                                    new OperatorRequest.Divide(largest.id(), new Cut.ByTopics(2), to, TERMS, false)))
                            : Optional.empty();
                });
    }
}
