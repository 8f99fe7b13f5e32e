package io.cleave.server.log.chain;

import com.google.common.cache.CacheBuilder;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Table;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Answers {@link LogReader#firstLeft}. A restored chain still lists what has expired since its backup, and only reading shows
 * where that ends. Thread-safe.
 */
public final class ReclaimedFronts {
    private static final int MOST_REMEMBERED = 1 << 16;

    private record Restored(long logId, long end) {}

    private final ChainStore chains;
    private final Supplier<Table> tables;
    private final LogReader logs;
    private final Map<Restored, CompletableFuture<Long>> found = CacheBuilder.newBuilder()
            .maximumSize(MOST_REMEMBERED)
            .<Restored, CompletableFuture<Long>>build()
            .asMap();

    public ReclaimedFronts(ChainStore chains, Supplier<Table> tables, LogReader logs) {
        this.chains = chains;
        this.tables = tables;
        this.logs = logs;
    }

    /** While reads can't tell, it goes by the chain, so that no reader skips a record that may be left. */
    public CompletableFuture<Long> firstLeft(long logId) {
        CompletableFuture<Long> firstKept = logs.firstKept(logId);
        return chains.isOfEarlierEpoch(Incarnation.ofLog(logId).joinedAt())
                ? firstKept.thenCompose(first -> firstLeft(logId, first))
                : firstKept;
    }

    private CompletableFuture<Long> firstLeft(long logId, long firstListed) {
        List<Ledger> ledgers = chains.borrowed().newest(logId).ledgers();
        // A disk that was slow to delete may still have earlier entries, and a search would stop at those.
        long firstKept = ledgers.stream()
                .mapToLong(ledger -> ledger.holes().reclaimedTo())
                .reduce(firstListed, Math::max);
        long end = endOfSearch(logId, firstKept);
        Restored restored = new Restored(logId, end);
        CompletableFuture<Long> search =
                found.computeIfAbsent(restored, absent -> halve(logId, firstKept, firstKept, end));
        // Its reads may have brought news of a loss.
        return search.thenApply(left -> endOfSearch(logId, firstKept) < end ? firstKept : Math.max(firstKept, left))
                .exceptionally(unknown -> {
                    found.remove(restored, search);
                    return firstKept;
                });
    }

    /** What went with its disks hasn't expired, and says nothing of the entries before it. */
    private long endOfSearch(long logId, long firstKept) {
        return chains.borrowed().newest(logId).ledgers().stream()
                .takeWhile(ledger -> !ledger.isOpen() && !wentWithItsDisks(ledger))
                .mapToLong(Ledger::end)
                .reduce(firstKept, Math::max);
    }

    /** Once repair has made it whole again, only its holes tell. */
    private boolean wentWithItsDisks(Ledger ledger) {
        return (ledger.isWrittenOff(tables.get()) && ledger.hasLostItsDisks(tables.get()))
                || ledger.holes().runs().stream().anyMatch(hole -> !hole.isReclaimed());
    }

    private CompletableFuture<Long> halve(long logId, long from, long guess, long to) {
        if (from >= to) {
            return CompletableFuture.completedFuture(from);
        }
        return logs.readEntry(logId, guess)
                .thenApply(entry -> true)
                .exceptionallyCompose(failure -> LostEntryException.isGoneForGood(failure)
                        ? CompletableFuture.completedFuture(false)
                        : CompletableFuture.failedFuture(failure))
                .thenCompose(isLeft -> isLeft
                        ? halve(logId, from, (from + guess) >>> 1, guess)
                        : halve(logId, guess + 1, (guess + 1 + to) >>> 1, to));
    }
}
