package io.cleave.core.coordinator.balance;

import io.cleave.core.coordinator.membership.SlowNodes;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.request.PolicyVerdict;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Child;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The half of the policy that merges. It only undoes splits: it never joins parts of two of the ranges that the ring
 * was seeded with, or a quiet night would leave one partition on one node. Unless an operator has set a limit, it undoes only the
 * policy's own.
 */
final class AutoMergePlanner {
    private static final int TOPICS_PER_SECOND = 20_000;
    private static final int MAX_DOUBLINGS = 8;

    /** A split this soon after a merge shows that the merge was a mistake. */
    private static final int REGRET_IN_COOLDOWNS = 4;

    /** The last merge in one seeded range, and how often in a row such merges have been regretted. */
    private record Past(long mergedAt, int regrets) {}

    /** Two of its own pieces are cold while their owners together use no more of a CPU than this. */
    private static final int MOST_BUSY_PERCENT = 40;

    /** Each piece is one more that can meet a slow machine, so its own wait only for this share of the cooldown. */
    private static final int SOONER = 20;

    private static final double LIGHTER = 0.75;
    private static final double TELLING_SLOW_SHARE = 0.02;

    private final int leastLoad;
    private final TermClock time;
    private final SlowNodes slowNodes;
    private final PartitionLoads loads;
    private final MemoryPlanner memory;
    private final RelayedOwners relayed;

    /** Each pair goes by its lower partition. */
    private final ConditionTimers streaks = new ConditionTimers();

    private final Map<Integer, Past> pasts = new HashMap<>();

    /** The first hashes of the pieces that the policy has cut off. A new lease holder knows those of the splits that the table lists. */
    private final SortedSet<Long> ownCuts = new TreeSet<>();

    /** For each seeded range, the appends a second of what the policy last split there. */
    private final Map<Integer, Double> splitAt = new HashMap<>();

    private final Queue<Split> started = new ArrayDeque<>();
    private boolean hasInherited;

    /** When each piece of an operator's split was made. Without a limit, it stays as it is for a cooldown. */
    private final Map<HashRange, Long> operatorsPieces = new HashMap<>();

    AutoMergePlanner(
            int leastLoad,
            TermClock time,
            SlowNodes slowNodes,
            PartitionLoads loads,
            MemoryPlanner memory,
            RelayedOwners relayed) {
        this.relayed = relayed;
        this.memory = memory;
        this.leastLoad = leastLoad;
        this.time = time;
        this.slowNodes = slowNodes;
        this.loads = loads;
    }

    /** One verdict for each pair that is cold now, or else one on why there is none. */
    List<PolicyVerdict> look(TableIndex index, long passedMs) {
        Table table = index.table();
        streaks.follow(index);
        followCuts(table);
        Policy policy = table.policy();
        operatorsPieces.values().removeIf(at -> policy.hasLimits() || time.since(at) >= policy.cooldownMs());
        if (policy.hasLimits() && policy.mergeBelow() == 0) {
            return List.of(PolicyVerdict.nothing("merging is off"));
        }
        List<PolicyVerdict> verdicts = new ArrayList<>();
        Set<Long> taken = new HashSet<>();
        for (long cut : policy.hasLimits() ? allCuts(table) : ownCuts) {
            Partition lower = table.partitionOf(cut - 1);
            Partition upper = table.partitionOf(cut);
            if (!lower.equals(upper)
                    && seededRange(lower.range().first(), table)
                            == seededRange(upper.range().last(), table)) {
                boolean cold = isCold(lower, upper, table)
                        && relayed.mayMerge(lower, upper)
                        && !operatorsPieces.containsKey(lower.range())
                        && !operatorsPieces.containsKey(upper.range())
                        && !policy.isPinned(lower.range())
                        && !policy.isPinned(upper.range());
                // A merge is never urgent, so any warmth starts the wait again.
                streaks.add(lower, cold ? passedMs : -streaks.of(lower), timeoutMs(lower, table));
                if (cold && !taken.contains(lower.id()) && index.isFree(lower) && index.isFree(upper)) {
                    verdicts.add(judge(lower, upper, index));
                    taken.add(upper.id());
                }
            }
        }
        return verdicts.isEmpty() && policy.hasLimits()
                ? List.of(PolicyVerdict.nothing("nothing to merge: no two idle parts of a split have under %s together"
                        .formatted(PolicyVerdict.rate(policy.mergeBelow()))))
                : verdicts;
    }

    void noteStarted(Split split) {
        started.add(split);
    }

    void noteOpen(Split split) {
        if (split.kind() == Split.Kind.SPLIT && !split.isPolicys() && split.phase() == Phase.CUTOVER) {
            split.children().forEach(child -> operatorsPieces.put(child.range(), time.now()));
        }
    }

    private void followCuts(Table table) {
        if (!hasInherited) {
            hasInherited = true;
            table.splits().stream().filter(Split::isPolicys).forEach(split -> ownCuts.addAll(cutsOf(split)));
        }
        for (Split split = started.poll(); split != null; split = started.poll()) {
            ownCuts.addAll(cutsOf(split));
            noteRegret(split, table);
        }
        List<Long> coming = table.openSplits().stream()
                .flatMap(split -> cutsOf(split).stream())
                .toList();
        ownCuts.removeIf(cut -> table.partitionOf(cut).range().first() != cut && !coming.contains(cut));
    }

    private static List<Long> cutsOf(Split split) {
        return split.children().stream()
                .skip(1)
                .map(child -> child.range().first())
                .toList();
    }

    private static List<Long> allCuts(Table table) {
        return table.partitions().stream()
                .skip(1)
                .map(partition -> partition.range().first())
                .toList();
    }

    private boolean isCold(Partition lower, Partition upper, Table table) {
        if (table.policy().hasLimits()) {
            return heatOf(lower, upper) < table.policy().mergeBelow();
        }
        int busyPercent = Stream.of(lower.owner(), upper.owner())
                .distinct()
                .mapToInt(owner -> slowNodes.strainOf(owner).busyPercent())
                .sum();
        // What was cut for its bytes or its waits shows in no CPU, so the pair must also be lighter than what was too
        // much.
        double tooMuch = splitAt.getOrDefault(seededRange(upper.range().first(), table), Double.MAX_VALUE);
        return heatOf(lower, upper) < leastLoad
                || (busyPercent <= MOST_BUSY_PERCENT && heatOf(lower, upper) < LIGHTER * tooMuch);
    }

    /** Heat that comes and goes would be split and merged for ever, so each regretted merge doubles the next wait. */
    private void noteRegret(Split split, Table table) {
        int range = seededRange(split.children().get(0).range().first(), table);
        Past past = pasts.get(range);
        if (split.kind() == Split.Kind.SPLIT) {
            splitAt.put(
                    range, split.children().stream().mapToDouble(Child::load).sum());
        }
        if (split.kind() == Split.Kind.MERGE) {
            pasts.put(range, new Past(time.now(), past == null ? 0 : past.regrets()));
        } else if (split.kind() == Split.Kind.SPLIT && past != null && past.mergedAt() >= 0) {
            boolean regretted = time.since(past.mergedAt())
                    < REGRET_IN_COOLDOWNS * table.policy().cooldownMs();
            pasts.put(range, new Past(-1, regretted ? Math.min(MAX_DOUBLINGS, past.regrets() + 1) : 0));
        }
    }

    private PolicyVerdict judge(Partition lower, Partition upper, TableIndex index) {
        Table table = index.table();
        String pair = "partitions %d and %d have %s together"
                .formatted(lower.id(), upper.id(), PolicyVerdict.rate(heatOf(lower, upper)));
        long timeoutMs = timeoutMs(lower, table);
        if (streaks.of(lower) < timeoutMs) {
            return PolicyVerdict.nothing("%s, but have been cold for only %d s of %d"
                    .formatted(pair, streaks.of(lower) / 1000, timeoutMs / 1000));
        }
        double lowerLessSteadyBy = slowNodes.slowShareOf(lower.owner().node())
                - slowNodes.slowShareOf(upper.owner().node());
        boolean lowerMoves = Math.abs(lowerLessSteadyBy) >= TELLING_SLOW_SHARE
                ? lowerLessSteadyBy > 0
                : loads.of(lower).topics() < loads.of(upper).topics();
        if (!memory.hasRoomFor(lowerMoves ? lower : upper, (lowerMoves ? upper : lower).owner(), index)) {
            // It waits afresh, so that this isn't worked out at every look.
            streaks.add(lower, -streaks.of(lower), timeoutMs);
            return PolicyVerdict.nothing(pair + ", but would leave their owner short of memory");
        }
        Split.Terms terms =
                new Split.Terms(TOPICS_PER_SECOND, false, (lowerMoves ? upper : lower).id(), Policy.NAME, "");
        return new PolicyVerdict(
                "%s and have been cold for %d s, so they are merged".formatted(pair, timeoutMs / 1000),
                new OperatorRequest.Move((lowerMoves ? lower : upper).id(), List.of(), terms, false));
    }

    private double heatOf(Partition lower, Partition upper) {
        return Policy.heatOf(loads.of(lower).load().plus(loads.of(upper).load()));
    }

    private long timeoutMs(Partition partition, Table table) {
        Past past = pasts.get(seededRange(partition.range().first(), table));
        return table.policy().cooldownMs() / (table.policy().hasLimits() ? 1 : SOONER)
                << (past == null ? 0 : past.regrets());
    }

    private static int seededRange(long hash, Table table) {
        return HashRange.evenShareOf(hash, table.snapshot().seededPartitions());
    }
}
