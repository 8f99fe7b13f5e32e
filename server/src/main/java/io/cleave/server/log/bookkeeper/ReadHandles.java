package io.cleave.server.log.bookkeeper;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.cleave.core.Bugs;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.time.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.apache.bookkeeper.client.api.ReadHandle;

/**
 * The ledgers that are open for reading. Opening one needs BookKeeper's metadata store and reading it doesn't, so the
 * newest are opened ahead and kept. Each costs that store a watch, so older ones are opened when they are read.
 */
final class ReadHandles {
    static final int MAX_KEPT = 4096;
    private static final int MAX_OTHERS = 2048;

    private final LedgerClient client;
    private final Map<Long, CompletableFuture<ReadHandle>> kept = new ConcurrentHashMap<>();
    private final Cache<Long, CompletableFuture<ReadHandle>> others = CacheBuilder.newBuilder()
            .maximumSize(MAX_OTHERS)
            .expireAfterAccess(Duration.ofHours(1))
            .<Long, CompletableFuture<ReadHandle>>removalListener(
                    removed -> close(Objects.requireNonNull(removed.getValue())))
            .build();

    ReadHandles(LedgerClient client) {
        this.client = client;
    }

    /** On any thread. */
    CompletableFuture<ReadHandle> of(Ledger ledger) {
        CompletableFuture<ReadHandle> known = kept.get(ledger.id());
        if (known == null) {
            known = others.getIfPresent(ledger.id());
        }
        if (known != null && !known.isCompletedExceptionally()) {
            return known;
        }
        return others.asMap()
                .compute(
                        ledger.id(),
                        (id, old) -> old == null || old.isCompletedExceptionally() ? client.open(ledger) : old);
    }

    /** For a ledger whose handle it has given. */
    StockBookies bookiesOf(Ledger ledger) {
        return client.bookiesOf(ledger);
    }

    /** Blocks, and opens one at a time. One that can't be opened holds up no other, unless none can be. */
    void keepNewest(List<Chain> chains, int most, Scheduler scheduler)
            throws InterruptedException, ExecutionException, TimeoutException {
        List<Ledger> wanted = chains.stream()
                .flatMap(chain -> chain.ledgers().stream())
                .sorted(Comparator.comparingLong(Ledger::externalId).reversed())
                .limit(most)
                .toList();
        keepOnly(wanted.stream().map(Ledger::id).collect(Collectors.toSet()));
        ExecutionException failure = null;
        for (Ledger ledger : wanted) {
            try {
                if (!kept.containsKey(ledger.id())) {
                    CompletableFuture<ReadHandle> opening = client.open(ledger);
                    scheduler.await(opening);
                    kept.put(ledger.id(), opening);
                }
            } catch (ExecutionException e) {
                if (!client.isConnected()) {
                    throw e;
                }
                failure = LedgerClient.isNoSuchLedger(e) ? failure : e;
            }
        }
        if (failure != null) {
            throw failure;
        }
    }

    void close() {
        keepOnly(Set.of());
        others.invalidateAll();
    }

    private void keepOnly(Set<Long> ledgerIds) {
        kept.forEach((id, handle) -> {
            if (!ledgerIds.contains(id) && kept.remove(id, handle)) {
                close(handle);
            }
        });
    }

    private static void close(CompletableFuture<ReadHandle> handle) {
        var unused = handle.thenAccept(ReadHandle::closeAsync).exceptionally(Bugs::report);
    }
}
