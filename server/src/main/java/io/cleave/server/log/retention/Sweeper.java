package io.cleave.server.log.retention;

import io.cleave.core.table.LogCut;
import io.cleave.core.table.Table;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** Deletes the ledgers that have left their chains, wherever the engine keeps them. */
public interface Sweeper {
    /** Blocks. {@code logIds} are the logs that the store had at the start of this pass. */
    void sweep(Table table, List<Long> logIds)
            throws IOException, InterruptedException, ExecutionException, TimeoutException;

    /** What the last sweep would have dropped for the size limit, had it been released. */
    default LogCut wantedForSize() {
        return LogCut.NONE;
    }

    /** Whether the last sweep left the disk well over the size limit, or short of room, for the newest backup's sake. */
    default boolean awaitsBackup() {
        return false;
    }
}
