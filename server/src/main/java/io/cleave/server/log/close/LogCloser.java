package io.cleave.server.log.close;

import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.wire.Bookies;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Closes logs: marks the chain so that no ledger can join it, recovers its open ledgers, and records the end. */
public final class LogCloser {
    private final ChainStore chains;
    private final Bookies bookies;
    private final Map<Long, CompletableFuture<Long>> underway = new ConcurrentHashMap<>();

    public LogCloser(ChainStore chains, Bookies bookies) {
        this.chains = chains;
        this.bookies = bookies;
    }

    public CompletableFuture<Long> close(long logId) {
        Chain known = chains.remembered(logId);
        if (known.state() == Chain.State.CLOSED) {
            return CompletableFuture.completedFuture(known.end());
        }
        CompletableFuture<Long> end = underway.computeIfAbsent(logId, this::begin);
        return end.whenComplete((entries, failure) -> underway.remove(logId, end));
    }

    private CompletableFuture<Long> begin(long logId) {
        return chains.update(logId, Chain::closing)
                .thenCompose(chain -> recover(chain.openLedgers()))
                .thenCompose(recovered -> chains.update(logId, chain -> chain.closed(recovered)))
                .thenApply(Chain::end);
    }

    /**
     * If the writer was in mid-roll, the new ledger is taken to start where the old one turns out to end. The writer
     * switched at or before that entry, and those in between are the same in both.
     */
    private CompletableFuture<List<Ledger>> recover(List<Ledger> open) {
        CompletableFuture<List<Ledger>> recovered = CompletableFuture.completedFuture(List.of());
        for (Ledger ledger : open) {
            recovered = recovered.thenCompose(before -> LedgerRecovery.recover(
                            bookies,
                            before.isEmpty()
                                    ? ledger
                                    : ledger.startingAt(
                                            before.get(before.size() - 1).end()))
                    .thenApply(ended ->
                            Stream.concat(before.stream(), Stream.of(ended)).toList()));
        }
        return recovered;
    }
}
