package io.cleave.core.coordinator.balance;

import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.membership.Placement;
import io.cleave.core.coordinator.request.Cut;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.request.PolicyVerdict;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.protocol.Control.PartitionLoad;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The part of the policy that divides a partition until it needs no relays. Those shield an owner at once, but they cost every append a
 * round trip, and each is one more machine that can turn slow. See journal/hop-less.md.
 */
final class RelayedOwners {
    /** Longer than relays stay after a burst or a hand-over. */
    private static final long LASTING_MS = 5000;

    // Shares of the rate from which a node names relays. It dismisses them below the second.
    private static final double AIM = 0.65;
    private static final double DISMISSED_BELOW = 0.75;
    private static final double MERGED_BELOW = 0.5;

    private static final int SPARE_CPU_BELOW_PERCENT = 50;

    private static final Split.Terms TERMS = new Split.Terms(0, false, Split.Terms.NO_NEIGHBOUR, Policy.NAME, "");

    private final int relayAbove;
    private final FailureDetector failureDetector;
    private final PartitionLoads loads;
    private Map<Incarnation, Long> relayedForMs = Map.of();

    RelayedOwners(int relayAbove, FailureDetector failureDetector, PartitionLoads loads) {
        this.relayAbove = relayAbove;
        this.failureDetector = failureDetector;
        this.loads = loads;
    }

    /** One verdict for each owner that has had relays for a while. At most one asks for a split, since they would count on the same room. */
    List<PolicyVerdict> look(TableIndex index, long passedMs, Predicate<Partition> isResting) {
        Map<Incarnation, Long> next = new HashMap<>();
        List<PolicyVerdict> verdicts = new ArrayList<>();
        boolean mayAsk = index.openSplits().stream().noneMatch(Split::isPolicys);
        for (Member owner : index.table().members()) {
            Incarnation node = owner.incarnation();
            if (relayAbove > 0
                    && failureDetector.slowNodes.hasRelays(node)
                    && !index.ownedBy(node).isEmpty()) {
                long forMs = relayedForMs.getOrDefault(node, -passedMs) + passedMs;
                next.put(node, forMs);
                if (mayAsk && forMs >= LASTING_MS && batchesOf(owner, index) > AIM * relayAbove) {
                    PolicyVerdict verdict = judge(owner, index, isResting);
                    verdicts.add(verdict);
                    mayAsk = verdict.request() == null;
                    next.put(node, mayAsk ? forMs : 0);
                }
            }
        }
        relayedForMs = next;
        return verdicts;
    }

    /** Whether the two would be well short of needing relays as one. */
    boolean mayMerge(Partition lower, Partition upper) {
        return relayAbove == 0 || batchesOf(lower) + batchesOf(upper) < MERGED_BELOW * relayAbove;
    }

    private PolicyVerdict judge(Member owner, TableIndex index, Predicate<Partition> isResting) {
        Partition busiest = index.ownedBy(owner.incarnation()).stream()
                .max(Comparator.comparingDouble(this::batchesOf))
                .orElseThrow();
        PartitionLoad load = loads.of(busiest);
        String facts = "node %d has partition %d with %s, and needs relays for it"
                .formatted(owner.id(), busiest.id(), PolicyVerdict.rate(loads.totalOf(busiest)));
        if (index.table().policy().isPinned(busiest.range())) {
            return PolicyVerdict.nothing(facts + ", but that is pinned");
        }
        if (!index.isFree(busiest) || !failureDetector.isHeard(busiest.owner())) {
            return PolicyVerdict.nothing(facts + ", but that is being moved or split");
        }
        if (isResting.test(busiest)) {
            return PolicyVerdict.nothing(facts + ", but the last attempt hasn't gone through");
        }
        double room = AIM * relayAbove - (batchesOf(owner, index) - batchesOf(busiest));
        if (room < AIM * relayAbove / 2 || load.busiest().load().batches() > room) {
            return PolicyVerdict.nothing(facts + ", and would need them for any piece of it");
        }
        int fewest = Math.max(2, (int) Math.ceil(batchesOf(busiest) / room));
        List<Double> others = takers(owner, busiest, fewest, index);
        for (int pieces = fewest; pieces <= Math.min(2 * fewest, others.size() + 1); pieces++) {
            if (others.get(pieces - 2) + batchesOf(busiest) / pieces < DISMISSED_BELOW * relayAbove) {
                // What is too much for one split is left for a second round.
                int rounds = (pieces + Troubles.MOST_WAYS - 1) / Troubles.MOST_WAYS;
                int ways = (pieces + rounds - 1) / rounds;
                return new PolicyVerdict(
                        "%s, so that is split %d ways".formatted(facts, ways),
                        new OperatorRequest.Divide(busiest.id(), new Cut.ByLoad(ways), List.of(), TERMS, false));
            }
        }
        return PolicyVerdict.nothing(facts + ", and too few quick machines have room for pieces that wouldn't");
    }

    /**
     * The batches a second of the lightest node that could take a piece, for each other machine, lowest first. Packets are a machine's
     * limit, so one that has far more than the median one already is left out.
     */
    private List<Double> takers(Member owner, Partition partition, int pieces, TableIndex index) {
        Placement placement = new Placement(index, failureDetector, loads);
        Map<String, Double> totals = new HashMap<>();
        Map<String, Double> lightest = new HashMap<>();
        for (Member node : placement.lightestFirst()) {
            totals.merge(node.info().machine(), batchesOf(node, index), Double::sum);
            if (!placement.isUnsteady(node)
                    && !failureDetector.isRetiring(node)
                    && failureDetector.slowNodes.strainOf(node.incarnation()).busyPercent() < SPARE_CPU_BELOW_PERCENT
                    && placement.hasRoom(node, loads.heapBytesOf(partition) / pieces)) {
                lightest.merge(node.info().machine(), batchesOf(node, index), Math::min);
            }
        }
        double median = totals.values().stream()
                .sorted()
                .skip(totals.size() / 2)
                .findFirst()
                .orElse(0.0);
        lightest.keySet()
                .removeIf(machine -> machine.equals(owner.info().machine())
                        || totals.getOrDefault(machine, 0.0) > median + AIM * relayAbove / 2);
        return lightest.values().stream().sorted().toList();
    }

    private double batchesOf(Member node, TableIndex index) {
        return index.ownedBy(node.incarnation()).stream()
                .mapToDouble(this::batchesOf)
                .sum();
    }

    private double batchesOf(Partition partition) {
        return loads.of(partition).load().batches();
    }
}
