package io.cleave.server.log.bookkeeper;

import io.cleave.core.Bugs;
import io.cleave.server.log.bookkeeper.StockBookies.Entry;
import io.cleave.server.log.chain.Ledger;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.bookkeeper.net.BookieId;

/**
 * Makes an open ledger safe for BookKeeper's recovery. That ends a ledger at the first entry which two bookies lack, and
 * a rolled-back bookie and a lagging one can both lack an acknowledged entry. So the ledger's last entries are first
 * sought on enough of its bookies, and put on two. Enough are all, or two that haven't restarted and so have forgotten nothing.
 */
final class LastEntries {
    private final StockBookies bookies;
    private final List<BookieId> ensemble;
    private final long firstOnEnsemble;
    private final CompletableFuture<Map<BookieId, Optional<Entry>>> heard = new CompletableFuture<>();

    // Guarded by this.
    private final Map<BookieId, Optional<Entry>> newest = new LinkedHashMap<>();
    private final Map<BookieId, Optional<Entry>> newestOfTrusted = new LinkedHashMap<>();
    private int finished;

    private LastEntries(StockBookies bookies, LedgerEnd.Fragment last) {
        this.bookies = bookies;
        firstOnEnsemble = last.first();
        ensemble = last.ensemble();
    }

    /** Gives how many entries the ledger has at least. It fails, and names the bookies that it waits for, if too few answer. */
    static CompletableFuture<Long> spread(StockBookies bookies, LedgerEnd.Fragment fragment) {
        LastEntries last = new LastEntries(bookies, fragment);
        last.ensemble.forEach(last::askForNewest);
        return last.heard.thenCompose(last::copyUnconfirmed);
    }

    private void askForNewest(BookieId bookie) {
        var unused = bookies.read(bookie, StockBookies.LAST)
                .thenCompose(entry -> {
                    answered(newest, bookie, entry, ensemble.size());
                    return bookies.hasRunThroughout(bookie).thenAccept(trusted -> {
                        if (trusted) {
                            answered(newestOfTrusted, bookie, entry, Ledger.quorum(ensemble.size()));
                        }
                    });
                })
                .whenComplete(Bugs.guarded((done, failure) -> finishedOne()));
    }

    private synchronized void answered(
            Map<BookieId, Optional<Entry>> answers, BookieId bookie, Optional<Entry> entry, int enough) {
        answers.put(bookie, entry);
        if (answers.size() >= enough) {
            heard.complete(Map.copyOf(answers));
        }
    }

    private synchronized void finishedOne() {
        if (++finished == ensemble.size() && !heard.isDone()) {
            List<BookieId> silent = new ArrayList<>(ensemble);
            silent.removeAll(newest.keySet());
            heard.completeExceptionally(new IOException(("waiting for bookies %s, which may hold the only copies of"
                            + " acknowledged entries. Start them, with empty disks if theirs are gone for good")
                    .formatted(silent)));
        }
    }

    /** A recovery begins at what the newest entry says was confirmed, so only the entries from there on matter. */
    private CompletableFuture<Long> copyUnconfirmed(Map<BookieId, Optional<Entry>> newestByBookie) {
        List<Entry> entries =
                newestByBookie.values().stream().flatMap(Optional::stream).toList();
        long from = entries.stream().mapToLong(entry -> entry.confirmed() + 1).reduce(firstOnEnsemble, Math::max);
        long through = entries.stream().mapToLong(Entry::id).max().orElse(-1);
        List<CompletableFuture<Boolean>> copies = LongStream.rangeClosed(from, through)
                .mapToObj(id -> EntryCopier.copy(bookies, ensemble, id))
                .toList();
        return all(copies)
                .thenApply(done -> from
                        + copies.stream().takeWhile(CompletableFuture::join).count());
    }

    private static CompletableFuture<Void> all(List<? extends CompletableFuture<?>> steps) {
        return CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new));
    }
}
