package io.cleave.server.log.bookkeeper;

import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.chain.ChainLookup;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.retention.Sweeper;
import io.cleave.server.log.time.Scheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/**
 * Deletes from BookKeeper the ledgers that this cluster made and that the store says have expired. It goes by BookKeeper's
 * own list, so a ledger isn't forgotten if a process dies between dropping it from its chain and deleting it, or between
 * creating it and joining it. One node does this for the cluster.
 */
final class LedgerSweeper implements Sweeper {
    private final int self;
    private final ChainStore chains;
    private final LedgerClient client;
    private final Scheduler scheduler;

    /** Cleave's id for each of BookKeeper's, so that the metadata of other applications' ledgers is read only once. */
    private Map<Long, OptionalLong> ownIds = new HashMap<>();

    LedgerSweeper(int self, ChainStore chains, LedgerClient client, Scheduler scheduler) {
        this.self = self;
        this.chains = chains;
        this.client = client;
        this.scheduler = scheduler;
    }

    @Override
    public void sweep(Table table, List<Long> logIds)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        if (table.members().stream()
                        .filter(Member::live)
                        .mapToInt(Member::id)
                        .min()
                        .orElse(-1)
                != self) {
            ownIds.clear();
            return;
        }
        List<Long> listed = new ArrayList<>();
        client.forEachLedger(listed::add);
        ChainLookup lookup = new ChainLookup(logIds, chains, scheduler);
        Map<Long, OptionalLong> kept = new HashMap<>();
        for (long externalId : listed) {
            OptionalLong id = ownIds.get(externalId);
            if (id == null) {
                id = readOwnId(externalId);
                ownIds.put(externalId, id);
            }
            // The label is read again, so that nothing is ever deleted on the word of a cache.
            if (id.isPresent() && lookup.hasExpired(id.getAsLong()) && id.equals(readOwnId(externalId))) {
                scheduler.await(unlessGone(client.delete(externalId).thenApply(done -> true), false));
            } else {
                kept.put(externalId, id);
            }
        }
        ownIds = kept;
    }

    private OptionalLong readOwnId(long externalId) throws InterruptedException, ExecutionException, TimeoutException {
        return scheduler.await(unlessGone(client.metadata(externalId).thenApply(client::ownId), OptionalLong.empty()));
    }

    private static <T> CompletableFuture<T> unlessGone(CompletableFuture<T> call, T ifGone) {
        return call.exceptionallyCompose(failure -> LedgerClient.isNoSuchLedger(failure)
                ? CompletableFuture.completedFuture(ifGone)
                : CompletableFuture.failedFuture(failure));
    }
}
