package io.cleave.core.coordinator.balance;

import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.membership.Placement;
import io.cleave.core.coordinator.request.Cut;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.request.PolicyVerdict;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.SplitEdits;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.metrics.ClusterWaits;
import io.cleave.core.metrics.ClusterWaits.Cause;
import io.cleave.core.metrics.Slowness;
import io.cleave.core.metrics.Stages;
import io.cleave.core.protocol.Control.PartitionLoad;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Takes load off an owner whose appends wait, on the evidence of those waits and with no limit that an operator must set. A full
 * owner's busiest partition is spread. A slow owner's is moved whole, unless it has just been moved and may be the cause.
 *
 * <p>It is off by default. Each move is still dear to its source and to stock clients, and nothing gives load back or merges what has
 * cooled. Turn it on once those are done. See journal/shedding-load.md.
 */
final class LoadShedder {
    private static final long LOOK_EVERY_MS = 100;

    /** A node's measures have already left out single hiccups. */
    private static final long PROOF_MS = 200;

    /** After a change, for so long a node's queue is still that of the time before. */
    private static final long SETTLE_MS = 1500;

    /** A healthy log's appends wait for about one write, or for a linger. */
    private static final long FULL_BEYOND_TWO_WRITES_MICROS = 15_000;

    /** If the median node's appends queue for this long, no node has room. */
    private static final long CLUSTER_FULL_MICROS = 100_000;

    /** A fifth of the machines may be slow at any time, so only a node with this many times the mean load is worth moves for that. */
    private static final int TIMES_THE_MEAN = 3;

    private static final double LEAST_LOAD = 1000;
    private static final long CHASE_MS = 5000;
    private static final int MOST_WAYS = 4;

    /** With more of a partition's load than this in one topic, no cut is worth making. */
    private static final double ONE_TOPIC = 0.8;

    private static final int CHANGES_IN_A_ROW = 8;
    private static final long MS_PER_CHANGE = 2000;

    private static final Split.Terms TERMS = new Split.Terms(0, false, Split.Terms.NO_NEIGHBOUR, Policy.NAME, "");

    /** @param request null if nothing can be done */
    record Relief(String why, @Nullable OperatorRequest request) {}

    private record Trouble(String words, boolean isFull) {}

    private final TermClock time;
    private final FailureDetector failureDetector;
    private final PartitionLoads loads;
    private final Map<Integer, Long> troubledSince = new HashMap<>();
    private final Map<Integer, Long> changedAt = new HashMap<>();
    private final Map<HashRange, Long> movedAt = new HashMap<>();
    private double changesLeft = CHANGES_IN_A_ROW;
    private long lookedAt;

    LoadShedder(TermClock time, FailureDetector failureDetector, PartitionLoads loads) {
        this.time = time;
        this.failureDetector = failureDetector;
        this.loads = loads;
    }

    boolean isDue() {
        return time.since(lookedAt) >= LOOK_EVERY_MS;
    }

    /** One for each troubled owner that matters, the busiest first. Its requests must be made. */
    List<Relief> look(TableIndex index) {
        changesLeft = Math.min(CHANGES_IN_A_ROW, changesLeft + (double) time.since(lookedAt) / MS_PER_CHANGE);
        lookedAt = time.now();
        for (Split split : index.openSplits()) {
            if (split.terms().topicsPerSecond() == 0 && !split.terms().held()) {
                changedAt.put(split.source().node(), time.now());
            }
        }
        changedAt.values().removeIf(at -> time.since(at) >= SETTLE_MS);
        movedAt.values().removeIf(at -> time.since(at) >= CHASE_MS);
        ClusterWaits waits = failureDetector.slowNodes.waits();
        if (waits.usual().queueMicros() >= CLUSTER_FULL_MICROS) {
            troubledSince.clear();
            return List.of(new Relief("most nodes' appends queue, so no move would help; add nodes", null));
        }
        Map<Integer, Trouble> troubles = troublesIn(waits);
        troubledSince.keySet().retainAll(troubles.keySet());
        troubles.keySet().forEach(node -> troubledSince.putIfAbsent(node, time.now()));
        double mean = loads.totalRate() / Math.max(1, waits.nodes().size());
        Map<Member, Double> owners = new HashMap<>();
        troubles.forEach((node, trouble) -> {
            Member member = Objects.requireNonNull(index.table().member(node));
            double load = index.ownedBy(member.incarnation()).stream()
                    .mapToDouble(loads::totalOf)
                    .sum();
            if (load >= LEAST_LOAD
                    && (trouble.isFull() || load >= TIMES_THE_MEAN * mean)
                    && time.since(troubledSince.getOrDefault(node, time.now())) >= PROOF_MS) {
                owners.put(member, load);
            }
        });
        List<Relief> reliefs = new ArrayList<>();
        owners.entrySet().stream()
                .sorted(Map.Entry.<Member, Double>comparingByValue()
                        .reversed()
                        .thenComparing(owner -> owner.getKey().id()))
                .forEach(owner -> reliefs.add(relieve(owner.getKey(), troubles, index)));
        return reliefs;
    }

    /** A slow disk holds up others' logs, which leave it. A silent node is the failure detector's. */
    private Map<Integer, Trouble> troublesIn(ClusterWaits waits) {
        Map<Integer, Trouble> troubles = new TreeMap<>();
        for (ClusterWaits.Culprit culprit : waits.culprits()) {
            if (culprit.cause() == Cause.CPU || culprit.cause() == Cause.NETWORK) {
                culprit.nodes()
                        .forEach(node ->
                                troubles.put(node, new Trouble(culprit.cause().words(), false)));
            }
        }
        for (ClusterWaits.OfNode node : waits.nodes()) {
            Stages stages = node.stages();
            if (stages.queueMicros() > 2 * stages.logWriteMicros() + FULL_BEYOND_TWO_WRITES_MICROS
                    && Slowness.isSlow(stages.queueMicros(), waits.usual().queueMicros())
                    && !changedAt.containsKey(node.id())) {
                troubles.put(
                        node.id(), new Trouble("its appends queue for " + stages.queueMicros() / 1000 + " ms", true));
            }
        }
        return troubles;
    }

    private Relief relieve(Member owner, Map<Integer, Trouble> troubles, TableIndex index) {
        Trouble trouble = Objects.requireNonNull(troubles.get(owner.id()));
        Partition busiest =
                Collections.max(index.ownedBy(owner.incarnation()), Comparator.comparingDouble(loads::totalOf));
        PartitionLoad load = loads.of(busiest);
        String facts = "node %d has partition %d with %s, and %s"
                .formatted(
                        owner.id(), busiest.id(), PolicyVerdict.rate(load.load().total()), trouble.words());
        Split open = index.busyWith(busiest.id());
        if (open != null) {
            return open.terms().topicsPerSecond() == 0 || open.terms().held()
                    ? new Relief("%s, but that is part of %s".formatted(facts, SplitEdits.name(open)), null)
                    : ask(
                            facts,
                            "the pace of " + SplitEdits.name(open) + " is lifted",
                            new OperatorRequest.SetPace(open.id(), 0, Policy.NAME));
        }
        if (!busiest.isSettled() || !failureDetector.isHeard(owner.incarnation())) {
            return new Relief(facts + ", but that isn't being served just now", null);
        }
        boolean divides = trouble.isFull() || movedAt.containsKey(busiest.range());
        if (divides
                && (load.topics() <= 1
                        || load.busiest().total() > ONE_TOPIC * load.load().total())) {
            return new Relief(
                    "%s, but no cut can divide topic %s"
                            .formatted(facts, load.busiest().name()),
                    null);
        }
        long takers = takersFrom(owner, load.load().total() / (divides ? MOST_WAYS : 1), troubles, index);
        if (takers == 0) {
            return new Relief(facts + ", but no quick node has room; add one", null);
        }
        int ways = (int) Math.min(MOST_WAYS, takers + 1);
        Relief relief = divides
                ? ask(
                        facts,
                        "that is split %d ways".formatted(ways),
                        new OperatorRequest.Divide(busiest.id(), new Cut.ByLoad(ways), List.of(), TERMS, false))
                : ask(facts, "that is moved", new OperatorRequest.Move(busiest.id(), List.of(), TERMS, false));
        if (relief.request() != null) {
            changedAt.put(owner.id(), time.now());
            troubledSince.remove(owner.id());
            if (!divides) {
                movedAt.put(busiest.range(), time.now());
            }
        }
        return relief;
    }

    /** How many untroubled nodes would then have less than a full owner has now, or not much more than a slow one. */
    private long takersFrom(Member owner, double share, Map<Integer, Trouble> troubles, TableIndex index) {
        Placement placement = new Placement(index, failureDetector, loads);
        boolean isFull = Objects.requireNonNull(troubles.get(owner.id())).isFull();
        double most = (isFull ? 1 : 1.5) * placement.weightOf(owner);
        return placement.lightestFirst().stream()
                .filter(node -> !troubles.containsKey(node.id()) && !placement.isSlow(node))
                .filter(node -> placement.weightOf(node) + share < most)
                .count();
    }

    private Relief ask(String facts, String remedy, OperatorRequest request) {
        if (changesLeft < 1) {
            return new Relief(facts + ", but so much has been moved lately that it must wait", null);
        }
        changesLeft--;
        return new Relief(facts + ", so " + remedy, request);
    }
}
