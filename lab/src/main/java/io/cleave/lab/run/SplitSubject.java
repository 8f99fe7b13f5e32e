package io.cleave.lab.run;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import io.cleave.lab.traffic.Heat;
import io.cleave.lab.workload.Action;
import io.cleave.server.admin.api.SplitOrder;
import java.util.List;
import java.util.SplittableRandom;

/**
 * What a split event asks for in a given table, which Cleave may have changed by itself.
 *
 * @param piece whether it is what became of a hot partition that has been divided or merged
 */
record SplitSubject(Partition partition, boolean piece, SplitOrder order) {
    /** Of the lab's own orders. */
    static final String KEY_PREFIX = "lab-";

    static SplitSubject of(Action.Split what, List<Partition> hotPartitions, Table table, Heat heat, long seed) {
        if (what.partition().equals("busiest")) {
            return new SplitSubject(
                    busiestIn(HashRange.ALL, table, heat),
                    false,
                    SplitOrder.of("busiest", what.ways(), what.topicsPerSecond()));
        }
        if (what.partition().equals("random")) {
            List<Partition> all = table.partitions();
            Partition drawn = all.get(new SplittableRandom(seed).nextInt(all.size()));
            return of(drawn, false, what.ways(), what.topicsPerSecond());
        }
        HashRange hot = hotPartitions
                .get(Integer.parseInt(what.partition().substring("hot".length())))
                .range();
        Partition busiest = busiestIn(hot, table, heat);
        // A piece is paced to take as long as the whole would have, so that later events still strike in mid-split.
        double part = busiest.range().intersection(hot).share() / hot.share();
        return of(busiest, !busiest.range().equals(hot), what.ways(), (int) Math.ceil(what.topicsPerSecond() * part));
    }

    private static SplitSubject of(Partition partition, boolean piece, int ways, int pace) {
        return new SplitSubject(partition, piece, SplitOrder.of(Long.toString(partition.id()), ways, pace));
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
