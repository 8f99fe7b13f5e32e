package io.cleave.core.coordinator.balance;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.request.PolicyVerdict;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The half of the policy that merges. It only undoes splits: it never joins parts of two of the ranges that the ring
 * was seeded with, or a quiet night would leave one partition on one node.
 */
final class AutoMergePlanner {
    private static final int TOPICS_PER_SECOND = 20_000;
    private static final int MAX_DOUBLINGS = 5;

    /** A split this soon after a merge shows that the merge was a mistake. */
    private static final int REGRET_IN_COOLDOWNS = 4;

    /** The last merge in one seeded range, and how often in a row such merges have been regretted. */
    private record Past(long mergedAt, int regrets) {}

    private final TermClock time;
    private final PartitionLoads loads;

    /** Each pair goes by its lower partition. */
    private final ConditionTimers streaks = new ConditionTimers();

    private final Map<Integer, Past> pasts = new HashMap<>();

    AutoMergePlanner(TermClock time, PartitionLoads loads) {
        this.time = time;
        this.loads = loads;
    }

    /** One verdict for each pair that is cold now, or else one on why there is none. */
    List<PolicyVerdict> look(TableIndex index, long passedMs) {
        Table table = index.table();
        streaks.follow(index);
        if (table.policy().mergeBelow() == 0) {
            return List.of(PolicyVerdict.nothing("merging is off"));
        }
        List<PolicyVerdict> verdicts = new ArrayList<>();
        Set<Long> taken = new HashSet<>();
        for (int i = 1; i < table.partitions().size(); i++) {
            Partition lower = table.partitions().get(i - 1);
            Partition upper = table.partitions().get(i);
            if (seededRange(lower.range().first(), table)
                    == seededRange(upper.range().last(), table)) {
                boolean cold = heatOf(lower, upper) < table.policy().mergeBelow();
                // A merge is never urgent, so any warmth starts the wait again.
                streaks.add(lower, cold ? passedMs : -streaks.of(lower), timeoutMs(lower, table));
                if (cold && !taken.contains(lower.id()) && index.isFree(lower) && index.isFree(upper)) {
                    verdicts.add(judge(lower, upper, table));
                    taken.add(upper.id());
                }
            }
        }
        return verdicts.isEmpty()
                ? List.of(PolicyVerdict.nothing("nothing to merge: no two idle parts of a split have under %s together"
                        .formatted(PolicyVerdict.rate(table.policy().mergeBelow()))))
                : verdicts;
    }

    /** Heat that comes and goes would be split and merged for ever, so each regretted merge doubles the next wait. */
    void noteStarted(Split split, Table table) {
        int range = seededRange(split.children().get(0).range().first(), table);
        Past past = pasts.get(range);
        if (split.kind() == Split.Kind.MERGE) {
            pasts.put(range, new Past(time.now(), past == null ? 0 : past.regrets()));
        } else if (past != null && past.mergedAt() >= 0) {
            boolean regretted = time.since(past.mergedAt())
                    < REGRET_IN_COOLDOWNS * table.policy().cooldownMs();
            pasts.put(range, new Past(-1, regretted ? Math.min(MAX_DOUBLINGS, past.regrets() + 1) : 0));
        }
    }

    private PolicyVerdict judge(Partition lower, Partition upper, Table table) {
        String pair = "partitions %d and %d have %s together"
                .formatted(lower.id(), upper.id(), PolicyVerdict.rate(heatOf(lower, upper)));
        long timeoutMs = timeoutMs(lower, table);
        if (streaks.of(lower) < timeoutMs) {
            return PolicyVerdict.nothing("%s, but have been cold for only %d s of %d"
                    .formatted(pair, streaks.of(lower) / 1000, timeoutMs / 1000));
        }
        boolean lowerMoves = loads.of(lower).topics() < loads.of(upper).topics();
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
        return table.policy().cooldownMs() << (past == null ? 0 : past.regrets());
    }

    private static int seededRange(long hash, Table table) {
        return HashRange.evenShareOf(hash, table.snapshot().seededPartitions());
    }
}
