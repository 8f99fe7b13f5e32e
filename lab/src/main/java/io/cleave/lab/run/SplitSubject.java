package io.cleave.lab.run;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Child;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import io.cleave.lab.traffic.Heat;
import io.cleave.lab.workload.Action;
import io.cleave.server.admin.api.SplitOrder;
import io.cleave.server.admin.api.SplitView;
import java.util.List;
import java.util.SplittableRandom;

/**
 * What a split event asks for in a given table, which Cleave may have changed by itself.
 *
 * @param name of the partition in the order: its id, or {@code busiest}
 * @param piece whether it is what became of a hot partition that has been divided or merged
 * @param pace slowed for what division has left, so that it takes as long as the whole would have, and later events still strike
 *     in mid-split
 */
record SplitSubject(Partition partition, String name, boolean piece, int ways, int pace) {
    /** Of the lab's own orders. */
    static final String KEY_PREFIX = "lab-";

    static SplitSubject of(Action.Split what, List<Partition> hotPartitions, Table table, Heat heat, long seed) {
        if (what.partition().equals("busiest")) {
            Partition busiest = busiestIn(HashRange.ALL, table, heat);
            return new SplitSubject(busiest, "busiest", false, what.ways(), paceOf(what, leftUnasked(busiest, table)));
        }
        if (what.partition().equals("random")) {
            List<Partition> all = table.partitions();
            Partition drawn = all.get(new SplittableRandom(seed).nextInt(all.size()));
            return of(drawn, false, what, leftUnasked(drawn, table));
        }
        HashRange hot = hotPartitions
                .get(Integer.parseInt(what.partition().substring("hot".length())))
                .range();
        Partition busiest = busiestIn(hot, table, heat);
        double part = busiest.range().intersection(hot).share() / hot.share();
        return of(busiest, !busiest.range().equals(hot), what, part);
    }

    private static SplitSubject of(Partition partition, boolean piece, Action.Split what, double part) {
        return new SplitSubject(partition, Long.toString(partition.id()), piece, what.ways(), paceOf(what, part));
    }

    private static int paceOf(Action.Split what, double part) {
        return (int) Math.ceil(what.topicsPerSecond() * part);
    }

    /** Its size, over what that would be if Cleave had divided nothing by itself. */
    private static double leftUnasked(Partition partition, Table table) {
        double part = 1;
        for (Split split : table.splits()) {
            if (split.phase() == Phase.DONE && split.terms().requestedBy().equals(Policy.NAME)) {
                double whole = split.children().stream()
                        .mapToDouble(child -> child.range().share())
                        .sum();
                for (Child child : split.children()) {
                    if (partition.range().without(child.range()).isEmpty()) {
                        part *= child.range().share() / whole;
                    }
                }
            }
        }
        return part;
    }

    /** A piece's load is more lopsided than the whole's, so the cut may move far fewer than an even share of its topics. */
    int paceFor(List<SplitView.ChildView> children) {
        double even = children.stream().mapToLong(SplitView.ChildView::topics).sum() * (ways - 1.0) / ways;
        long moving = children.stream()
                .filter(SplitView.ChildView::moves)
                .mapToLong(SplitView.ChildView::topics)
                .sum();
        return (int) Math.max(1, pace * moving / Math.max(1, even));
    }

    SplitOrder order(String key, boolean held) {
        return new SplitOrder(name, ways, null, null, null, null, null, pace, held, key, false);
    }

    private static Partition busiestIn(HashRange range, Table table, Heat heat) {
        return heat.busiest(table, range).orElseGet(() -> table.partitionOf(range.first()));
    }

    /** Asking twice for the same split is the workload's own wish, and gets a refusal. */
    boolean mustWait(Table table) {
        return table.openSplits().stream().anyMatch(split -> concerns(split) && (piece || !isAskedFor(split)));
    }

    /** Whether a refusal may be due to a change that the workload didn't ask for, so that it is worth asking again. */
    boolean wasOvertaken(Table table) {
        List<Split> open = table.openSplits();
        return mustWait(table)
                || table.partition(partition.id()).isEmpty()
                || (open.stream().noneMatch(this::concerns) && !open.stream().allMatch(SplitSubject::isAskedFor));
    }

    private boolean concerns(Split split) {
        return split.partitions().contains(partition.id());
    }

    private static boolean isAskedFor(Split split) {
        return split.terms().key().startsWith(KEY_PREFIX);
    }
}
