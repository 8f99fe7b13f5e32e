package io.cleave.server.coordinator;

import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Table;
import io.cleave.server.admin.Candidate.Standing;
import io.cleave.server.store.SnapshotWriter;
import io.cleave.server.store.StoreException;
import io.cleave.server.store.StoreSession;
import io.cleave.server.store.StoreTrust;
import io.cleave.server.store.TableWriter;
import io.cleave.server.store.verify.MarkFile;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does a term's writing on threads of its own, so that a slow store doesn't keep heartbeats from being heard. */
final class CommitWriter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CommitWriter.class);
    private static final Duration RETRY_AFTER = Duration.ofMillis(20);

    private final StoreSession store;
    private final MarkFile marks;
    private final long fence;
    private final StoreTrust trust;
    private final TableWriter writer;
    private final SnapshotWriter snapshots;
    private final ExecutorService writing = Executors.newSingleThreadExecutor(task -> new Thread(task, "table-writer"));
    private final ExecutorService archiving =
            Executors.newSingleThreadExecutor(task -> new Thread(task, "table-snapshots"));
    private final ExecutorService checking = Executors.newSingleThreadExecutor(task -> new Thread(task, "fence-check"));
    private Future<?> snapshot = CompletableFuture.completedFuture(null);
    private long nextSnapshot;

    CommitWriter(StoreSession store, MarkFile marks, long fence, int commitsKept) {
        this.marks = marks;
        this.store = store;
        this.fence = fence;
        trust = store.trust();
        writer = new TableWriter(store);
        snapshots = new SnapshotWriter(store, fence, commitsKept);
    }

    /**
     * Sends the commit again and again until the store gives a verdict, or the term ends. The fence is no protection in a
     * store that has gone back to this very term, so every attempt waits for the nodes to confirm the store.
     */
    CompletableFuture<TableWriter.Verdict> write(Commit commit, Table after) {
        return CompletableFuture.supplyAsync(
                () -> {
                    while (!writing.isShutdown()) {
                        try {
                            if (trust.await(StoreTrust.Level.CONFIRMED)) {
                                return marked(writer.write(commit), commit, after);
                            }
                        } catch (StoreException unanswered) {
                            LOG.debug("version {} got no answer", commit.version(), unanswered);
                        }
                        LockSupport.parkNanos(RETRY_AFTER.toNanos());
                    }
                    throw new IllegalStateException(
                            "the term ended before version " + commit.version() + " was settled");
                },
                writing);
    }

    /** No node has to act on these changes before they are confirmed, so none need have saved its mark of them. */
    private TableWriter.Verdict marked(TableWriter.Verdict verdict, Commit commit, Table after) {
        if (verdict == TableWriter.Verdict.COMMITTED
                && commit.changes().stream()
                        .anyMatch(each -> each instanceof Change.PutRetention || each instanceof Change.PutToken)) {
            marks.update(before -> before.with(after));
            marks.whenSaved().join();
        }
        return verdict;
    }

    /** It waits its turn behind a commit that is under way, so whoever hears of that commit hears of it first.
     * A later commit doesn't wait for it. */
    CompletableFuture<Standing> checkFence() {
        return CompletableFuture.runAsync(() -> {}, writing)
                .thenApplyAsync(
                        itsTurn -> {
                            try {
                                if (canCheckFence()) {
                                    return writer.isHighest(fence) ? Standing.HOLDS_THE_LEASE : Standing.REPLACED;
                                }
                            } catch (StoreException unanswered) {
                                LOG.debug("the check of fence {} got no answer", fence, unanswered);
                            }
                            return Standing.UNKNOWN;
                        },
                        checking);
    }

    boolean canCheckFence() {
        return store.isConnected() && trust.isAtLeast(StoreTrust.Level.CHECKED);
    }

    /** Takes a snapshot when one is due. The first is due at once, so that a string of short terms takes some too. */
    void committed(Table table) {
        if (table.version() >= nextSnapshot && snapshot.isDone()) {
            nextSnapshot = table.version() + SnapshotWriter.SNAPSHOT_EVERY;
            snapshot = archiving.submit(() -> {
                try {
                    if (awaitConfirmation()) {
                        snapshots.archive(table);
                    }
                } catch (RuntimeException e) {
                    LOG.warn("skipped the snapshot of version {}: {}", table.version(), e.toString());
                }
            });
        }
    }

    /** The nodes may take a while, as in a new cluster that is still starting. Returns false if the term ends first. */
    private boolean awaitConfirmation() {
        while (!archiving.isShutdown()) {
            if (trust.await(StoreTrust.Level.CONFIRMED)) {
                return true;
            }
            LockSupport.parkNanos(RETRY_AFTER.toNanos());
        }
        return false;
    }

    @Override
    public void close() {
        writing.shutdownNow();
        checking.shutdownNow();
        archiving.shutdownNow();
    }
}
