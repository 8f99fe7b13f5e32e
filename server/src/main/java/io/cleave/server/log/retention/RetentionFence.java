package io.cleave.server.log.retention;

import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Table;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.time.Scheduler;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;

/**
 * Orders one pass's deletions with changes of the retention. A process can be paused for any time between deciding and
 * writing, so each write lands only at a version of the table whose retention has been looked at. Newer commits are read
 * from the store, since a busy cluster's gossip may never be level with it. It blocks.
 */
public final class RetentionFence {
    private static final int ATTEMPTS = 20;

    private final ChainStore chains;
    private final Scheduler scheduler;
    private final Table decidedBy;

    /** No commit up to this version has lengthened the retention, turned the gate on or suspended a release. */
    private long checkedVersion;

    /** @param table the one whose retention the pass goes by */
    public RetentionFence(Table table, ChainStore chains, Scheduler scheduler) {
        this.chains = chains;
        this.scheduler = scheduler;
        decidedBy = table;
        checkedVersion = table.version();
    }

    /** Gives the chain afterwards, or nothing if the retention may now keep what the change drops. */
    public Optional<Chain> drop(long logId, UnaryOperator<Chain> change)
            throws InterruptedException, ExecutionException, TimeoutException {
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            long version = scheduler.await(chains.tableVersion());
            if (!holdsThrough(version)) {
                break;
            }
            Optional<Chain> left = scheduler.await(chains.updateAtTableVersion(logId, version, change));
            if (left.isPresent()) {
                return left;
            }
        }
        return Optional.empty();
    }

    /** A missing commit may have said anything, and a new epoch begins without one. */
    boolean holdsThrough(long version) throws InterruptedException, ExecutionException, TimeoutException {
        for (; checkedVersion < version; checkedVersion++) {
            Optional<Commit> next = scheduler.await(chains.commit(checkedVersion + 1));
            if (next.isEmpty() || next.get().changes().stream().anyMatch(this::keepsMore)) {
                return false;
            }
        }
        return true;
    }

    private boolean keepsMore(Change change) {
        if (change instanceof Change.PutRetention put) {
            return decidedBy.rounds().gated() || decidedBy.retention().keepsLessThan(put.retention());
        }
        return change instanceof Change.GateExpiry || change instanceof Change.ReclaimEarly;
    }
}
