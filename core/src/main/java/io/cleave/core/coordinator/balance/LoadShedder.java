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
import io.cleave.core.load.Load;
import io.cleave.core.protocol.Control.PartitionLoad;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the remedy for each of the {@link Troubles}. What a slow machine has is moved whole, since every further piece is one more
 * that can meet a slow machine. What is too much for one node is divided, and so is what has just been moved in vain. See
 * journal/shedding-load.md.
 */
final class LoadShedder {
    /** After a change, for so long its nodes' measures are still those of the time before, or of the change itself. */
    private static final long SETTLE_MS = 1000;

    /** That is so only if the change concerns one part in so many of a node's load. */
    private static final int MOST_PARTS = 10;

    /** A fifth of the machines may be slow at any time, so only a partition with this share of all load is worth moves for that. */
    private static final double LEAST_SHARE = 0.01;

    /** One with less than this share can't use the second half of the budget. */
    private static final double GREAT_SHARE = 0.04;

    /** If the busiest partition has less than this share of a full node's load, several must go. */
    private static final double ONE_OF_MANY = 0.25;

    /** Each piece is one more that can meet a slow machine, so unless they will grow, none has less than so many times the least load. */
    private static final int LEAST_PIECE = 3;

    /** Trouble this soon after a move may have come with the partition. The time doubles with each further move in a row. */
    private static final long CHASE_MS = 5000;

    private static final int MAX_DOUBLINGS = 7;

    /** With more of a partition's load than this in one topic, no cut is worth making. */
    private static final double ONE_TOPIC = 0.8;

    /** A backlog that has lasted so long won't be worked off without the split that an operator has paced. */
    private static final long PACE_KEPT_MS = 5000;

    /** A node with fewer topics is replayed in moments, so its partition can be passed to one that hasn't followed it. */
    private static final int FEW_TOPICS = 20_000;

    /**
     * Live readers use the CPU that is left, and get larger answers when there is less. After a split each of them catches up from the
     * log, which costs far more. So an owner that they fill must stay full for this long. See journal/fan-out.md.
     */
    private static final long READERS_PROOF_MS = 10_000;

    private static final int CHANGES_IN_A_ROW = 12;
    private static final long MS_PER_CHANGE = 2000;
    private static final Split.Terms TERMS = new Split.Terms(0, false, Split.Terms.NO_NEIGHBOUR, Policy.NAME, "");

    /**
     * With neither a request nor a pass, nothing is done.
     *
     * @param pass of the parent of an open split, which can't be in a second one. It changes owner as in a failover
     * @param lacksRoom whether writers wait, and no node could take their load
     */
    record Relief(
            String why,
            @Nullable OperatorRequest request,
            @Nullable Move pass,
            boolean lacksRoom) {
        static Relief none(String why) {
            return new Relief(why, null, null, false);
        }
    }

    private record Chase(long at, int moves) {
        long lastsMs() {
            return CHASE_MS << Math.min(MAX_DOUBLINGS, moves - 1);
        }
    }

    private final int leastLoad;
    private final TermClock time;
    private final FailureDetector failureDetector;
    private final PartitionLoads loads;
    private final OverloadedNodes overloaded;
    private final Troubles troubles;
    private final Map<Incarnation, Long> changedAt = new HashMap<>();
    private final Map<HashRange, Chase> chases = new HashMap<>();
    private double changesLeft = CHANGES_IN_A_ROW;
    private long lookedAt;

    LoadShedder(
            int leastLoad,
            TermClock time,
            FailureDetector failureDetector,
            PartitionLoads loads,
            OverloadedNodes overloaded) {
        this.leastLoad = leastLoad;
        this.time = time;
        this.failureDetector = failureDetector;
        this.loads = loads;
        this.overloaded = overloaded;
        troubles = new Troubles(leastLoad, time, failureDetector, loads);
    }

    /**
     * One for each troubled owner that matters, the busiest first. What they ask for must be done.
     *
     * @param isResting whether a partition is to be left alone for now
     */
    List<Relief> look(TableIndex index, Predicate<Partition> isResting) {
        changesLeft = Math.min(CHANGES_IN_A_ROW, changesLeft + (double) time.since(lookedAt) / MS_PER_CHANGE);
        lookedAt = time.now();
        noteChanges(index);
        List<Trouble> found = troubles.look(index).stream()
                .filter(trouble -> !changedAt.containsKey(trouble.owner().incarnation()))
                .toList();
        List<Relief> reliefs = new ArrayList<>();
        Look look = null;
        for (Trouble each : found) {
            Partition busiest = busiestOf(each.owner(), index);
            Trouble trouble =
                    troubles.hasSoared(busiest) && (each.isFull() || each.isClimbing()) ? each.spreadWidely() : each;
            if (trouble.ways() > 1 || trouble.isBehind() || isWorthAMove(busiest, LEAST_SHARE, index)) {
                look = look == null ? new Look(index, isResting) : look;
                reliefs.add(look.relieve(trouble, busiest));
            }
        }
        return reliefs;
    }

    private void noteChanges(TableIndex index) {
        for (Split split : index.openSplits()) {
            if (split.kind() != Split.Kind.REBALANCE && !isLingering(split)) {
                split.moving().forEach(child -> {
                    double moved = loads.plannedFor(split, child).total();
                    Stream.of(split.source(), child.destination())
                            .filter(party -> MOST_PARTS * moved
                                    >= loads.steady().of(party, index).latest())
                            .forEach(party -> changedAt.put(party, time.now()));
                });
                chases.computeIfPresent(
                        split.children().get(0).range(), (range, was) -> new Chase(time.now(), was.moves()));
            }
        }
        changedAt.values().removeIf(at -> time.since(at) >= SETTLE_MS);
        chases.values().removeIf(chase -> time.since(chase.at()) >= 2 * chase.lastsMs());
    }

    private static boolean isMostlyRead(Load load) {
        return 2 * load.cost(Load.Part.READERS) > load.total();
    }

    /** Whether an operator keeps it from its cutover. */
    private static boolean isLingering(Split split) {
        return split.phase() == Phase.INTENT
                && (split.terms().held() || split.terms().topicsPerSecond() > 0);
    }

    private Partition busiestOf(Member owner, TableIndex index) {
        Policy policy = index.table().policy();
        return index.ownedBy(owner.incarnation()).stream()
                .max(Comparator.comparing(
                                (Partition each) -> !policy.isPinned(each.range()) && loadOf(each) >= leastLoad)
                        .thenComparingDouble(this::loadOf))
                .orElseThrow();
    }

    /** An owner that has stalled reports little. */
    private double loadOf(Partition partition) {
        return Math.max(
                loads.totalOf(partition),
                Math.min(2 * loads.totalOf(partition), loads.steady().of(partition)));
    }

    /** The pieces of one seeded range count together, since its writers wait no less for its having been divided. */
    private boolean isWorthAMove(Partition partition, double share, TableIndex index) {
        if (loadOf(partition) < leastLoad) {
            return false;
        }
        int seeded = index.table().snapshot().seededPartitions();
        HashRange whole =
                HashRange.evenShare(HashRange.evenShareOf(partition.range().first(), seeded), seeded);
        Partition piece = index.table().partitionOf(whole.first());
        double load = loadOf(piece);
        while (piece.range().last() < whole.last()) {
            piece = index.table().partitionOf(piece.range().last() + 1);
            load += loadOf(piece);
        }
        return load >= share * loads.totalRate();
    }

    /** One look's remedies, each of which counts what those before it have given away. */
    private final class Look {
        private final TableIndex index;
        private final Predicate<Partition> isResting;
        private final Placement placement;

        /** The lightest first. */
        private final List<Member> takers;

        Look(TableIndex index, Predicate<Partition> isResting) {
            this.index = index;
            this.isResting = isResting;
            placement = new Placement(index, failureDetector, loads);
            takers = new ArrayList<>(placement.lightestFirst());
            takers.removeIf(
                    node -> troubles.isSuspect(node) || placement.isSlow(node) || failureDetector.isRetiring(node));
        }

        Relief relieve(Trouble trouble, Partition busiest) {
            String facts = "node %d has partition %d with %s, and %s"
                    .formatted(
                            trouble.owner().id(), busiest.id(), PolicyVerdict.rate(loadOf(busiest)), trouble.words());
            if (troubles.isBeyondHelp(trouble)) {
                return noRoom(trouble, facts);
            }
            if (loadOf(busiest) < leastLoad || (trouble.ways() > 1 && loadOf(busiest) < ONE_OF_MANY * trouble.load())) {
                return evenOut(trouble);
            }
            Split open = index.busyWith(busiest.id());
            if (index.table().policy().isPinned(busiest.range())) {
                return Relief.none(facts + ", but that is pinned");
            }
            if (!failureDetector.isHeard(busiest.owner())) {
                return Relief.none(facts + ", but that isn't being served just now");
            }
            if (isResting.test(busiest)) {
                return Relief.none(facts + ", but the last attempt hasn't gone through");
            }
            if (changesLeft < (isWorthAMove(busiest, GREAT_SHARE, index) ? 1 : CHANGES_IN_A_ROW / 2.0)) {
                return Relief.none(facts + ", but so much has been moved lately that it must wait");
            }
            Chase chase = chases.get(busiest.range());
            // Hosts turn slow whatever their guests do, so that must happen twice in a row to blame the partition.
            boolean isChased = chase != null
                    && time.since(chase.at()) < chase.lastsMs()
                    && (chase.moves() > 1 || !trouble.isOnlySlow());
            if (isChased
                    && trouble.ways() == 1
                    && loadOf(busiest) < (double) Troubles.TIMES_THE_LEAST_TO_FILL * leastLoad) {
                return Relief.none(facts + ", but that has just been moved in vain");
            }
            // With as much again beside it, a partition is a fair share to give away.
            boolean isFairShare = 2 * loadOf(busiest) <= trouble.load() && !troubles.hasSoared(busiest);
            boolean movesWhole = (trouble.ways() == 1 || isFairShare) && !isChased;
            if (open != null && open.kind() != Split.Kind.REBALANCE) {
                return relieveInSplit(trouble, busiest, open, facts, movesWhole || (trouble.isSlow() && !isChased));
            }
            return movesWhole ? move(trouble, busiest, facts) : divide(trouble, busiest, facts);
        }

        private Relief evenOut(Trouble trouble) {
            String facts = "node %d has %s in many partitions, and %s"
                    .formatted(trouble.owner().id(), PolicyVerdict.rate(trouble.load()), trouble.words());
            if (takersOf(trouble, trouble.load() * ONE_OF_MANY, 0).isEmpty()) {
                return noRoom(trouble, facts);
            }
            overloaded.relieveNow(trouble.owner().incarnation());
            return Relief.none(facts + ", so they are evened out at once");
        }

        private Relief move(Trouble trouble, Partition partition, String facts) {
            List<Member> able = takersOf(trouble, loadOf(partition), loads.heapBytesOf(partition));
            if (able.isEmpty()) {
                return trouble.isBehind() ? divide(trouble, partition, facts) : noRoom(trouble, facts);
            }
            takers.remove(able.get(0));
            chase(partition);
            return act(
                    trouble,
                    facts + ", so that is moved",
                    new OperatorRequest.Move(partition.id(), List.of(), TERMS, false),
                    null);
        }

        private Relief divide(Trouble trouble, Partition partition, String facts) {
            PartitionLoad load = loads.of(partition);
            if (load.topics() <= 1
                    || load.busiest().total() > ONE_TOPIC * load.load().total()) {
                overloaded.relieveNow(trouble.owner().incarnation());
                return Relief.none("%s, but no cut can divide topic %s"
                        .formatted(facts, load.busiest().name()));
            }
            if (isMostlyRead(load.load()) && !trouble.isBehind() && trouble.forMs() < READERS_PROOF_MS) {
                return Relief.none(facts + ", but most of that is readers, and its writers aren't behind");
            }
            int mostWays = trouble.isClimbing()
                    ? trouble.ways()
                    : Math.min(trouble.ways(), (int) (loadOf(partition) / leastLoad / LEAST_PIECE));
            for (int ways = Math.max(2, mostWays); ways > 1; ways--) {
                double share = loadOf(partition) / ways;
                List<Member> able = takersOf(trouble, share, loads.heapBytesOf(partition) / ways);
                // The copies and followers of a soaring log are busy with that, until it is split.
                long others = trouble.ways() < Troubles.MOST_WAYS
                        ? 0
                        : placement.lightestFirst().stream()
                                .filter(node -> node.id() != trouble.owner().id()
                                        && placement.isWorthAChild(node)
                                        && (placement.weightOf(node) < loadOf(partition) / 2
                                                || (trouble.isClimbing() && troubles.hasCpuToSpare(node))))
                                .count();
                if (Math.max(able.size(), others) >= ways - 1) {
                    takers.removeAll(List.copyOf(able.subList(0, Math.min(able.size(), ways - 1))));
                    return act(
                            trouble,
                            "%s, so that is split %d ways".formatted(facts, ways),
                            new OperatorRequest.Divide(partition.id(), new Cut.ByLoad(ways), List.of(), TERMS, false),
                            null);
                }
            }
            return noRoom(trouble, facts);
        }

        private Relief relieveInSplit(Trouble trouble, Partition parent, Split open, String facts, boolean movesWhole) {
            String name = SplitEdits.name(open);
            if (!isLingering(open) || open.kind() == Split.Kind.MERGE || open.parent() != parent.id()) {
                return Relief.none("%s, but that is part of %s".formatted(facts, name));
            }
            Optional<Member> taker =
                    movesWhole && parent.isSettled() ? takerOfParent(trouble, parent, open) : Optional.empty();
            if (taker.isPresent()) {
                takers.remove(taker.get());
                changedAt.put(taker.get().incarnation(), time.now());
                chase(parent);
                String remedy = "%s, so that passes to node %d, where %s goes on"
                        .formatted(facts, taker.get().id(), name);
                return act(trouble, remedy, null, new Move(parent, taker.get()));
            }
            if (!open.terms().held() && trouble.isBehind() && trouble.forMs() >= PACE_KEPT_MS) {
                String remedy = "%s, so the pace of %s is lifted".formatted(facts, name);
                return act(trouble, remedy, new OperatorRequest.SetPace(open.id(), 0, Policy.NAME), null);
            }
            return Relief.none("%s, but that waits for %s, which is %s"
                    .formatted(facts, name, open.terms().held() ? "held" : "paced"));
        }

        /** Its writers wait until the new owner has read the log, so that must have followed it, unless it is short. */
        private Optional<Member> takerOfParent(Trouble trouble, Partition parent, Split open) {
            long topics = index.ownedBy(parent.owner()).stream()
                    .mapToLong(each -> loads.of(each).topics())
                    .sum();
            Predicate<Member> follows =
                    node -> failureDetector.followedBy(node.incarnation()).equals(parent.owner());
            return takersOf(trouble, loadOf(parent), loads.heapBytesOf(parent)).stream()
                    .filter(node -> open.moving().stream()
                            .noneMatch(child -> child.destination().node() == node.id()))
                    .filter(node -> topics < FEW_TOPICS || follows.test(node))
                    .min(Comparator.comparing((Member node) -> !follows.test(node))
                            .thenComparing(placement::isRisky));
        }

        /**
         * Those that would then have less than a full owner has now, or not much more than a slow one. One that is behind is asked for
         * more than it reports.
         */
        private List<Member> takersOf(Trouble trouble, double load, long heapBytes) {
            double most = (trouble.ways() > 1 && !trouble.isBehind() ? 0.9 : 1.5)
                    * Math.max(trouble.load(), placement.weightOf(trouble.owner()));
            return takers.stream()
                    .filter(node -> placement.weightOf(node) + load < most && placement.hasRoom(node, heapBytes))
                    .toList();
        }

        private Relief noRoom(Trouble trouble, String facts) {
            return new Relief(facts + ", but no quick node has room; add nodes", null, null, trouble.isBehind());
        }

        private void chase(Partition partition) {
            chases.merge(
                    partition.range(), new Chase(time.now(), 1), (was, next) -> new Chase(next.at(), was.moves() + 1));
        }

        private Relief act(Trouble trouble, String why, @Nullable OperatorRequest request, @Nullable Move pass) {
            changesLeft--;
            changedAt.put(trouble.owner().incarnation(), time.now());
            troubles.forget(trouble.owner().incarnation());
            return new Relief(why, request, pass, false);
        }
    }
}
