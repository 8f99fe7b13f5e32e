package io.cleave.core.log;

import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Finds where another incarnation's log ends, which is all that a coordinator does with logs. */
public interface LogEnds {
    /**
     * Fences an evicted incarnation's log and fixes its end. Every entry reported durable lies before that end. Any
     * number of callers may do this at once or again, and all get the same answer. It fails, saying what it is waiting
     * for, if too few trustworthy copies are reachable; the caller tries again.
     *
     * @return the number of entries, 0 if the log was never written
     */
    CompletableFuture<Long> close(long logId);

    /**
     * A number of entries that are surely durable, found without disturbing the writer. However the log is closed, it
     * will have these. The number is usually a few short of the truth, and may be far short.
     */
    CompletableFuture<Long> knownDurable(long logId);

    /**
     * Judges the nodes that ask to join with other disks than the table lists for them. Logs that are kept in memory
     * have no disks, and so no objections.
     *
     * @param awaited nodes that are away, and may be about to come back with other disks too
     * @return why each of them must wait. Any one that isn't named may join, after which the question is open again
     */
    default CompletableFuture<Map<Integer, String>> objectionsToDisks(
            Table table, List<NodeInfo> applicants, Set<Integer> awaited) {
        return CompletableFuture.completedFuture(Map.of());
    }

    /** Of the table and the logs' chains. It may be an earlier one's, but is {@code NONE} only if the store had none after this call. */
    default CompletableFuture<BackupMark> newestBackup() {
        return CompletableFuture.completedFuture(BackupMark.NONE);
    }
}
