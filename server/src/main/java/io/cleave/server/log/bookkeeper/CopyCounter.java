package io.cleave.server.log.bookkeeper;

import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.retention.CopyReport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;

/**
 * Counts, for an operator, how many of each ledger's bookies are registered. Whether those hold every entry is for
 * BookKeeper's auditor to check.
 */
final class CopyCounter {
    /** Within the time for which a status waits. */
    private static final long TIMEOUT_MILLIS = 700;

    private final LedgerClient client;
    private final LongPredicate isRestored;

    /** A closed ledger's bookies change only when one is lost, so these are read again only then. */
    private final Map<Long, LedgerMetadata> closed = new ConcurrentHashMap<>();

    private CompletableFuture<CopyReport> counting = CompletableFuture.failedFuture(new IllegalStateException());

    /** @param isRestored by a ledger's id. Such a one lacks no copies if BookKeeper has deleted it, since it has expired */
    CopyCounter(LedgerClient client, LongPredicate isRestored) {
        this.isRestored = isRestored;
        this.client = client;
    }

    /** Callers share one count, so that a silent metadata store holds up one thread. */
    synchronized CompletableFuture<CopyReport> count(List<Ledger> ledgers, Table table) {
        // A draining node holds no copies, so it never has to wait for any.
        Map<Integer, Integer> draining =
                table.members().stream().filter(Member::draining).collect(Collectors.toMap(Member::id, member -> 0));
        if (counting.isDone()) {
            counting = CompletableFuture.supplyAsync(() -> countNow(ledgers, draining), CopyCounter::onNewThread);
        }
        return counting.copy()
                .orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .exceptionally(failure -> uncounted(ledgers.size(), draining));
    }

    private CopyReport countNow(List<Ledger> ledgers, Map<Integer, Integer> draining) {
        LedgerClient.Bookies bookies;
        try {
            bookies = client.bookies();
        } catch (IOException e) {
            throw new CompletionException(e);
        }
        closed.keySet().retainAll(ledgers.stream().map(Ledger::id).collect(Collectors.toSet()));
        List<CompletableFuture<Integer>> copies = ledgers.stream()
                .map(ledger -> copiesOf(ledger, bookies.readable()))
                .toList();
        int shortLedgers = 0;
        long shortEntries = 0;
        int fewest = Ledger.COPIES;
        for (int i = 0; i < ledgers.size(); i++) {
            Ledger ledger = ledgers.get(i);
            int count = copies.get(i).join();
            fewest = Math.min(fewest, count);
            if (count < Ledger.COPIES) {
                shortLedgers++;
                shortEntries += ledger.isOpen() ? 0 : ledger.end() - ledger.first();
            }
        }
        List<String> problems = new ArrayList<>();
        if (bookies.writable().size() < Ledger.COPIES) {
            problems.add(("BookKeeper at %s has %d writable bookies, and a ledger needs %d."
                            + " Appends wait until there are enough; start or add bookies")
                    .formatted(client.uri(), bookies.writable().size(), Ledger.COPIES));
        }
        if (shortLedgers > 0) {
            problems.add(("%d of %d ledgers are short of copies (the worst is on %d running bookies);"
                            + " BookKeeper's auto-recovery restores them, if it runs and has a bookie to spare")
                    .formatted(shortLedgers, ledgers.size(), fewest));
        }
        return new CopyReport(
                ledgers.size(), shortLedgers, shortEntries, fewest, 0, List.of(), draining, problems, 0, List.of());
    }

    private CompletableFuture<Integer> copiesOf(Ledger ledger, Set<BookieId> running) {
        LedgerMetadata known = closed.get(ledger.id());
        if (known != null && fewestCopies(known, running) == Ledger.COPIES) {
            return CompletableFuture.completedFuture(Ledger.COPIES);
        }
        return client.metadata(ledger.externalId())
                .thenApply(metadata -> Optional.of(metadata)
                        .filter(found -> client.ownId(found).orElse(-1) == ledger.id()))
                .exceptionallyCompose(failure -> LedgerClient.isNoSuchLedger(failure)
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure))
                .thenApply(found -> {
                    found.filter(LedgerMetadata::isClosed).ifPresent(metadata -> closed.put(ledger.id(), metadata));
                    return found.map(metadata -> fewestCopies(metadata, running))
                            .orElse(!ledger.isOpen() && isRestored.test(ledger.id()) ? Ledger.COPIES : 0);
                });
    }

    private static int fewestCopies(LedgerMetadata ledger, Set<BookieId> running) {
        return ledger.getAllEnsembles().values().stream()
                .mapToInt(ensemble ->
                        (int) ensemble.stream().filter(running::contains).count())
                .min()
                .orElse(0);
    }

    private CopyReport uncounted(int ledgers, Map<Integer, Integer> draining) {
        String problem = ("no BookKeeper cluster answers at %s, so copies can't be counted."
                        + " Until one does, no ledger is begun, closed or moved off a failed bookie")
                .formatted(client.uri());
        return new CopyReport(ledgers, 0, 0, 0, 0, List.of(), draining, List.of(problem), 0, List.of());
    }

    private static void onNewThread(Runnable task) {
        Thread thread = new Thread(task, "copy-counter");
        thread.setDaemon(true);
        thread.start();
    }
}
