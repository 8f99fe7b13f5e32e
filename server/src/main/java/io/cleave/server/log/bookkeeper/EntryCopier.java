package io.cleave.server.log.bookkeeper;

import io.cleave.core.Bugs;
import io.cleave.server.log.bookkeeper.StockBookies.Entry;
import io.cleave.server.log.chain.Ledger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.bookkeeper.net.BookieId;

/**
 * Puts one of the {@link LastEntries} on two bookies, or shows that it was never acknowledged. It goes on without the
 * third, which may answer and yet be full, or have a disk that hangs.
 */
final class EntryCopier {
    private final StockBookies bookies;
    private final int quorum;
    private final CompletableFuture<Boolean> exists = new CompletableFuture<>();
    private final AtomicInteger holders = new AtomicInteger();
    private final AtomicInteger trustedWithout = new AtomicInteger();

    // Guarded by this.
    private final List<BookieId> without = new ArrayList<>();
    private Optional<Entry> found = Optional.empty();

    private EntryCopier(StockBookies bookies, List<BookieId> ensemble) {
        this.bookies = bookies;
        quorum = Ledger.quorum(ensemble.size());
    }

    /** Says whether the entry exists. It fails if too many bookies do. */
    static CompletableFuture<Boolean> copy(StockBookies bookies, List<BookieId> ensemble, long id) {
        EntryCopier copier = new EntryCopier(bookies, ensemble);
        var unused = forEach(
                        ensemble,
                        bookie -> bookies.read(bookie, id).thenCompose(entry -> copier.answered(bookie, entry)))
                .whenComplete(Bugs.guarded((done, failure) -> {
                    // Without a failure every bookie has answered, and if one had the entry then all now have it.
                    if (failure == null) {
                        copier.exists.complete(false);
                    } else {
                        copier.exists.completeExceptionally(failure);
                    }
                }));
        return copier.exists;
    }

    private CompletableFuture<Void> answered(BookieId bookie, Optional<Entry> entry) {
        List<BookieId> lacking;
        Optional<Entry> known;
        synchronized (this) {
            found = found.or(() -> entry);
            known = found;
            if (entry.isEmpty()) {
                without.add(bookie);
            }
            lacking = List.copyOf(without);
            if (known.isPresent()) {
                without.clear();
            }
        }
        if (entry.isPresent()) {
            countHolder();
        }
        if (known.isPresent()) {
            return forEach(lacking, other -> bookies.write(other, known.get()).thenRun(this::countHolder));
        }
        return lacking.size() == quorum
                ? forEach(lacking, this::countIfTrusted)
                : CompletableFuture.completedFuture(null);
    }

    private void countHolder() {
        if (holders.incrementAndGet() == quorum) {
            exists.complete(true);
        }
    }

    private CompletableFuture<Void> countIfTrusted(BookieId bookie) {
        return bookies.hasRunThroughout(bookie).thenAccept(trusted -> {
            if (trusted && trustedWithout.incrementAndGet() == quorum) {
                exists.complete(false);
            }
        });
    }

    private static CompletableFuture<Void> forEach(
            List<BookieId> some, Function<BookieId, CompletableFuture<Void>> step) {
        return CompletableFuture.allOf(some.stream().map(step).toArray(CompletableFuture<?>[]::new));
    }
}
