package io.cleave.server.log.builtin;

import io.cleave.core.lifecycle.Losses;
import io.cleave.core.log.Logs;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.log.SoundEntries;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Tells from a log's chain which of its entries a restore or an accepted loss may have cost. */
public record LogDamage(ChainStore chains, Supplier<Table> tables, Logs logs) {
    public CompletableFuture<SoundEntries> soundEntries(long logId) {
        return readEnded(logId).thenCompose(chain -> {
            Table table = tables.get();
            if (chain.openLedgers().stream()
                    .anyMatch(open -> open.isWrittenOff(table) || chains.isRestored(open.id()))) {
                return CompletableFuture.failedFuture(
                        new IOException("it isn't known yet what is left of the log of " + Incarnation.ofLog(logId)));
            }
            long writtenOffTo = chain.ledgers().stream()
                    .filter(ledger -> isTouched(ledger, table) && !ledger.hasWholeCopyInReach(table))
                    .mapToLong(Ledger::end)
                    .reduce(chain.firstKept(), Math::max);
            return reclaimedTo(logId, chain.ledgers())
                    .thenApply(reclaimedTo -> new SoundEntries(
                            Math.max(writtenOffTo, reclaimedTo),
                            chain.state() == Chain.State.CLOSED ? chain.end() : Long.MAX_VALUE));
        });
    }

    /** No failover closes a pack's log, and after a restore the store may not even list it. */
    private CompletableFuture<Chain> readEnded(long logId) {
        return PackTiers.isPack(logId) && tables.get().hasEvicted(logId)
                ? logs.close(logId).thenCompose(end -> chains.read(logId))
                : chains.read(logId);
    }

    /** A last ledger in which nothing was found has left the chain. */
    boolean mayBeCutShort(long logId) {
        Table table = tables.get();
        Chain chain = chains.remembered(logId);
        return Losses.acceptedDuring(Incarnation.ofLog(logId), table) > 0
                && chain.ledger(chain.lastLedgerId())
                        .map(last -> isTouched(last, table))
                        .orElse(true);
    }

    private static boolean isTouched(Ledger ledger, Table table) {
        return ledger.isWrittenOff(table) || !ledger.holes().isEmpty();
    }

    /** A history that a restore gave up has reclaimed each log from its front, so the first entry that is left ends the search. So does an upload, since a missing object never passes for an expired one. */
    private CompletableFuture<Long> reclaimedTo(long logId, List<Ledger> ledgers) {
        if (ledgers.isEmpty()
                || !chains.isRestored(ledgers.get(0).id())
                || ledgers.get(0).isUploaded()) {
            return CompletableFuture.completedFuture(0L);
        }
        Ledger first = ledgers.get(0);
        return logs.readEntry(logId, first.first())
                .thenApply(left -> 0L)
                .exceptionallyCompose(failure -> LostEntryException.isGoneForGood(failure)
                        ? reclaimedTo(logId, ledgers.subList(1, ledgers.size()))
                                .thenApply(later -> Math.max(first.end(), later))
                        : CompletableFuture.failedFuture(failure));
    }
}
