package io.cleave.core.coordinator;

import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import java.util.List;

/** What an operator can ask of the lease holder. */
public sealed interface Request {
    /** In place of a partition's id: the one with the most appends a second. */
    long BUSIEST = -1;

    /** Who asks, for the table's history. */
    String who();

    /** A request that opens a split record. A dry run only plans it. */
    sealed interface Start extends Request {
        long partition();

        /** Node ids for the moving children in hash order, or none to let the coordinator choose. */
        List<Integer> destinations();

        Split.Terms terms();

        boolean dryRun();

        @Override
        default String who() {
            return terms().requestedBy();
        }
    }

    record Divide(long partition, Cut cut, List<Integer> destinations, Split.Terms terms, boolean dryRun)
            implements Start {}

    /** Moves a whole partition. It is a merge if the terms name a neighbour, whose owner is then the destination. */
    record Move(long partition, List<Integer> destinations, Split.Terms terms, boolean dryRun) implements Start {}

    record Abort(long split, String who) implements Request {}

    record SetPace(long split, int topicsPerSecond, String who) implements Request {}

    record Hold(long split, boolean held, String who) implements Request {}

    record SetPolicy(Policy policy, String who) implements Request {}

    record Drain(int node, boolean draining, String who) implements Request {}
}
