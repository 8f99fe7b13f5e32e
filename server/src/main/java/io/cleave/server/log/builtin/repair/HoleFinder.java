package io.cleave.server.log.builtin.repair;

import com.google.common.primitives.Longs;
import io.cleave.core.Futures;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.wire.Bookies;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.builtin.wire.UnheardNodes;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Holes;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.time.Scheduler;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/** Finds how many entries are gone with one that repair has found to be gone for good. It blocks. */
final class HoleFinder {
    private final ChainStore chains;
    private final Bookies bookies;
    private final Scheduler scheduler;

    HoleFinder(ChainStore chains, Bookies bookies, Scheduler scheduler) {
        this.chains = chains;
        this.bookies = bookies;
        this.scheduler = scheduler;
    }

    /** Empty while any node that may hold the ledger doesn't say. */
    Optional<Holes.Run> holeAt(CopyFiller.EntryIsGone gone, Ledger ledger, Table table)
            throws InterruptedException, ExecutionException, TimeoutException {
        boolean isReclaimed = !LostEntryException.caused(gone);
        if (table.formatLevel() < FormatLevel.SIXTH || (isReclaimed && hasOutlivedTheRestore(ledger))) {
            return Optional.empty();
        }
        List<Integer> holders = Stream.concat(ledger.nodes().stream(), ledger.otherLiveNodes(table).stream())
                .toList();
        if (!scheduler
                .await(UnheardNodes.besides(holders, ledger, chains.isRestored(ledger.id()), bookies))
                .isEmpty()) {
            return Optional.empty();
        }
        List<Long> nextHeld = scheduler.await(Futures.all(
                holders,
                node -> bookies.read(node, ledger.id(), EntryIds.firstHeld(gone.entry + 1))
                        .thenApply(answer -> answer.has() ? Longs.fromByteArray(answer.payload()) : gone.entry)));
        long to = nextHeld.stream().reduce(ledger.end(), Math::min);
        return to > gone.entry ? Optional.of(new Holes.Run(gone.entry, to, isReclaimed)) : Optional.empty();
    }

    /** What it lacks is then a later loss, which the status must go on showing. */
    private boolean hasOutlivedTheRestore(Ledger ledger) {
        return ledger.copies().stream().noneMatch(copy -> chains.isOfEarlierEpoch(copy.asOf()));
    }
}
