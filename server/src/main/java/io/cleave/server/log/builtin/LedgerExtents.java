package io.cleave.server.log.builtin;

import io.cleave.core.log.Logs;
import io.cleave.core.table.Table;
import io.cleave.server.log.LedgerExtent;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Lists every ledger of every log, with its size and its nodes. */
record LedgerExtents(ChainStore chains, Supplier<Table> tables, Logs logs) {
    CompletableFuture<List<LedgerExtent>> all() {
        return chains.logIds().thenCompose(logIds -> {
            List<CompletableFuture<List<LedgerExtent>>> each =
                    logIds.stream().map(this::extentsOf).toList();
            return CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new))
                    .thenApply(done ->
                            each.stream().flatMap(log -> log.join().stream()).toList());
        });
    }

    private CompletableFuture<List<LedgerExtent>> extentsOf(long logId) {
        return logs.knownDurable(logId)
                .thenApply(durable -> chains.remembered(logId).ledgers().stream()
                        .filter(ledger -> ledger.first() != Ledger.UNKNOWN)
                        .map(ledger -> new LedgerExtent(
                                logId,
                                ledger.id(),
                                Math.max(1, (ledger.isOpen() ? durable : ledger.end()) - ledger.first()),
                                ledger.ageMs(),
                                ledger.nodes(),
                                Refills.isAwaitedBy(ledger, tables.get())))
                        .toList());
    }
}
