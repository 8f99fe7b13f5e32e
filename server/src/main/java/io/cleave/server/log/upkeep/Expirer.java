package io.cleave.server.log.upkeep;

import static io.cleave.server.log.upkeep.Blocking.await;

import io.cleave.core.Clock;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.LongUnaryOperator;

/**
 * Takes old ledgers out of the chains of the logs that this node keeps, and spent chains out of the store. It touches
 * no bookie: each {@link DiskSweeper} learns from the chains what it may delete.
 */
public final class Expirer {
    private final int self;
    private final Retention retention;
    private final ChainStore chains;
    private final Ages ages;
    private final LongUnaryOperator replayFrom;

    /** @param replayFrom by log id, the first entry that an heir may need; 0 if unknown */
    public Expirer(int self, Retention retention, ChainStore chains, Clock clock, LongUnaryOperator replayFrom) {
        this.self = self;
        this.retention = retention;
        this.chains = chains;
        this.ages = new Ages(clock);
        this.replayFrom = replayFrom;
    }

    /** Blocks. Returns the logs that the store had. */
    List<Long> expire(Table table) throws InterruptedException, ExecutionException, TimeoutException {
        ChainStore.Survey survey = await(chains.survey());
        ages.tick(survey);
        List<Integer> live =
                table.members().stream().filter(Member::live).map(Member::id).toList();

        // A node's chains are removed oldest first, which is the order of their ids.
        Set<Integer> withOlderLogs = new HashSet<>();
        for (long logId : survey.logIds()) {
            Incarnation writer = Incarnation.ofLog(logId);
            boolean removed = false;
            if (live.contains(self) && RepairPlan.keeperOf(logId, live) == self) {
                long neededFrom = table.mayReplay(writer) ? replayFrom.applyAsLong(logId) : Long.MAX_VALUE;
                Chain left = await(
                        chains.update(logId, chain -> ages.raise(logId, chain).expire(retention.age(), neededFrom)));
                ages.note(logId, left);
                removed = left.isSpent()
                        && !withOlderLogs.contains(writer.node())
                        && isForgotten(writer, table)
                        && await(chains.remove(logId, left));
            }
            if (!removed) {
                withOlderLogs.add(writer.node());
            }
        }
        return survey.logIds();
    }

    /** An older incarnation that isn't buried may have no chain yet, and must not be counted as removed too. */
    private static boolean isForgotten(Incarnation writer, Table table) {
        return !table.mayReplay(writer)
                && table.evicted().stream()
                        .noneMatch(other -> other.node() == writer.node() && other.joinedAt() < writer.joinedAt());
    }
}
