package io.cleave.core.node.recovery;

import io.cleave.core.Futures;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.item.ItemMap;
import io.cleave.core.log.EntryHeader;
import io.cleave.core.log.Logs;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.table.Table;
import java.util.concurrent.CompletableFuture;

/**
 * Replays a closed log that has lost some of the entries since its last checkpoint. It goes back to the last checkpoint that is
 * whole, if there is one, and applies every entry that is left from there on.
 */
final class Salvage {
    private final Replayer replayer;
    private final Replay replay;
    private final LogScan scan;
    private final long end;
    private long start;
    /** A whole checkpoint is still to be found before this entry. */
    private long searchBefore;

    Salvage(Replayer replayer, Replay replay, long end) {
        this.replayer = replayer;
        this.replay = replay;
        this.end = end;
        scan = new LogScan(replayer.logs(), replay.logId(), replayer.background());
        start = end;
        searchBefore = end;
    }

    CompletableFuture<Replay> run() {
        return scan.logs()
                .firstKept(replay.logId())
                .thenCompose(first ->
                        Futures.repeatWhile(() -> searchBefore > first, () -> goBack(first), scan.background()))
                .thenCompose(found -> applyWhatIsLeft(new ItemMap()));
    }

    /** As {@link #run}, and with the items that the lost entries may have adopted. If it fails, the replay is empty. */
    CompletableFuture<Replay> runWithEarlierHolders(Logs logs, Table table) {
        return run().thenCompose(damaged -> new EarlierHolders(logs, table, replayer, damaged).find())
                .thenCompose(earlier -> applyWhatIsLeft(earlier)
                        .thenApply(whole ->
                                !whole.hasGaps() && whole.hasOpenContinuation() ? whole.withEarlier(earlier) : whole))
                .whenComplete((whole, failure) -> {
                    if (failure != null) {
                        replay.clear();
                    }
                });
    }

    private CompletableFuture<Void> goBack(long firstKept) {
        long before = searchBefore;
        long[] lastLeft = {-1};
        searchBefore = 0;
        return scan.backwards(firstKept, before, (entry, bytes) -> {
                    replay.countStep();
                    if (bytes.isPresent()) {
                        lastLeft[0] = entry;
                        start = EntryHeader.read(new ByteReader(bytes.get())).replayFrom();
                    }
                    return bytes.isEmpty();
                })
                .thenCompose(found -> scan.forwards(start, lastLeft[0], (entry, bytes) -> {
                    replay.countStep();
                    searchBefore = bytes.isEmpty() ? entry : 0;
                    return bytes.isPresent();
                }));
    }

    private CompletableFuture<Replay> applyWhatIsLeft(ItemMap earlier) {
        long lostAt = Math.min(replay.firstLostEntry(), end);
        replay.clear();
        replay.bases().giveSalvaged(earlier, new RecordPosition(replay.logId(), lostAt, EntryHeader.BYTES));
        return scan.forwards(Math.min(start, end - 1), end, (entry, bytes) -> {
                    replay.applyOrPassOver(entry, bytes, earlier);
                    return true;
                })
                .thenApply(applied -> replay);
    }
}
