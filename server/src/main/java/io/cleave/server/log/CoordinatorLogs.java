package io.cleave.server.log;

import io.cleave.core.log.BackupMark;
import io.cleave.core.log.LogEnds;
import io.cleave.server.log.retention.CopyReport;
import io.cleave.server.log.retention.ExpiryForecast;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The logs as a lease holder needs them: it closes evicted nodes' logs, and answers operators' questions. */
public interface CoordinatorLogs extends LogEnds, AutoCloseable {
    /** Every engine's chains are backed up, so none may do without this. */
    @Override
    CompletableFuture<BackupMark> newestBackup();

    /**
     * Reads only the chains that have changed since the last call, and callers share that work.
     *
     * @param laggingByWriter for each node, what its {@code Logs.Writer.laggingNodes} says
     */
    CompletableFuture<CopyReport> copies(Map<Integer, List<Integer>> laggingByWriter);

    /** Says how much is of this age already.  */
    CompletableFuture<ExpiryForecast> forecastExpiry(Duration age);

    /** Of the ledgers on the nodes' own disks. It reads every chain, and asks the bookies of the open ledgers. */
    default CompletableFuture<List<LedgerExtent>> extents() {
        return CompletableFuture.completedFuture(List.of());
    }

    /** Loads the code that closes a log, and changes nothing. */
    default CompletableFuture<?> rehearseClose() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    void close();
}
