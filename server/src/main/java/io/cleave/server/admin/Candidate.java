package io.cleave.server.admin;

import io.cleave.core.coordinator.Coordinator;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Table;
import io.cleave.server.log.upkeep.CopyReport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What the admin API needs from the process that it runs in. Called on any thread. */
public interface Candidate {
    /** The newest table that this process knows, which names the lease holder to forward to. */
    Table table();

    /**
     * Queues a task for the coordinator's thread.
     *
     * @return false, and the task is never run, if this process doesn't hold the lease or the queue is full
     */
    boolean whileLeading(Consumer<Coordinator> task);

    /** Counts the logs' copies. It fails if this process doesn't hold the lease, or the store is away. */
    CompletableFuture<CopyReport> copies();

    /** Asks the store, since {@link #table} may not have heard of a change that was just confirmed. It may block. */
    long committedVersion();

    /** Reads the table's history from the store, oldest first. It may block for a bounded time, and may throw. */
    List<Commit> commitsAfter(long version, int limit);
}
