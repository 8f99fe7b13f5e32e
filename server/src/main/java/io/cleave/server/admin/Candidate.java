package io.cleave.server.admin;

import io.cleave.core.coordinator.Coordinator;
import io.cleave.core.listing.ListPage;
import io.cleave.core.listing.ListQuery;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Table;
import io.cleave.server.admin.api.GroupListView;
import io.cleave.server.health.ClusterSymptoms;
import io.cleave.server.log.LedgerExtent;
import io.cleave.server.log.retention.CopyReport;
import io.cleave.server.log.retention.ExpiryForecast;
import io.cleave.server.store.health.MemberHealth;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** What the admin API needs from the process that it runs in. Called on any thread. */
public interface Candidate {
    /** The newest table that this process knows, which names the lease holder to forward to. */
    Table table();

    /** What callers' tokens are checked against. */
    default Table tableForLogins() {
        return table();
    }

    /**
     * Queues a task for the coordinator's thread.
     *
     * @return false, and the task is never run, if this process doesn't hold the lease or the queue is full
     */
    boolean whileLeading(Consumer<Coordinator> task);

    /** What the store says of a term, when asked. */
    enum Standing {
        HOLDS_THE_LEASE,
        REPLACED,
        UNKNOWN
    }

    /**
     * Has the store check this term's fence, and then queues a task for the coordinator's thread, with the verdict. If it
     * holds the lease, its table has every commit that was made before this call.
     *
     * @return as {@link #whileLeading} does. The task may also never be run if the term ends first
     */
    boolean afterCheckingFence(BiConsumer<Coordinator, Standing> task);

    /** Counts the logs' copies. It fails if this process doesn't hold the lease, or the store is away. */
    CompletableFuture<CopyReport> copies(Map<Integer, List<Integer>> laggingByWriter);

    /** Empty if this process doesn't hold the lease. It may block for a second. */
    List<MemberHealth> storeMembers();

    /** The same, from answers to questions that are sent after this call. It may block for two seconds. */
    default List<MemberHealth> storeMembersAfresh() {
        return storeMembers();
    }

    /** None if this process doesn't hold the lease. */
    default ClusterSymptoms symptoms() {
        return ClusterSymptoms.NONE;
    }

    /** Asks the owners. It always succeeds, soon after the query's timeout at the latest. */
    CompletableFuture<ListPage> listTopics(ListQuery query);

    /** Asks the owners. It may block for a second. */
    GroupListView groupsFurthestBehind(int limit);

    /** Says how much of the logs is of this age already. It fails as {@link #copies} does. */
    CompletableFuture<ExpiryForecast> forecastExpiry(Duration age);

    /** Of the ledgers on the nodes' own disks. It fails as {@link #copies} does. */
    CompletableFuture<List<LedgerExtent>> extents();

    /** Asks the store, since {@link #table} may not have heard of a change that was just confirmed. It may block. */
    long committedVersion();

    /** Reads the table's history from the store, oldest first. It may block for a bounded time, and may throw. */
    List<Commit> commitsAfter(long version, int limit);

    /** Why this process won't change the store although it answers, if so. It never blocks. */
    default Optional<String> storeObstacle() {
        return Optional.empty();
    }

    /** Why this process should be restarted, if it should. It never blocks. */
    default Optional<String> livenessProblem() {
        return Optional.empty();
    }
}
