package io.cleave.server.log.builtin.close;

import io.cleave.core.table.Incarnation;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.wire.Bookies;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Copy;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.StoreMoment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Closes logs: marks the chain so that no ledger can join it, recovers its open ledgers, and records the end. */
public final class LogCloser {
    /** Fences an open ledger, and gives it back with its end. */
    public interface Recovery {
        CompletableFuture<Ledger> recover(long logId, Ledger open);
    }

    private final ChainStore chains;
    private final Supplier<Table> tables;
    private final Recovery recovery;
    private final Map<Long, CompletableFuture<Long>> underway = new ConcurrentHashMap<>();

    public LogCloser(ChainStore chains, Supplier<Table> tables, Recovery recovery) {
        this.chains = chains;
        this.tables = tables;
        this.recovery = recovery;
    }

    /** For the built-in engine's ledgers. */
    public LogCloser(ChainStore chains, Supplier<Table> tables, Bookies bookies) {
        this(chains, tables, (logId, open) -> MovedLedger.recover(bookies, open, chains.isRestored(open.id())));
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
        return chains.update(logId, chain -> checkNotMissing(logId, chain).closing())
                .thenCompose(marked -> marked.state() == Chain.State.CLOSED
                        ? CompletableFuture.completedFuture(marked)
                        : end(logId, marked))
                .thenApply(Chain::end);
    }

    /** The chain is fetched while the ledgers are being recovered, and again only if it has changed by then. */
    private CompletableFuture<Chain> end(long logId, Chain marked) {
        CompletableFuture<ChainStore.Stored> fetched = chains.fetch(logId);
        return recover(logId, marked.openLedgers())
                .thenCombine(chains.lastWriteOf(logId), LogCloser::dated)
                .thenCompose(ended -> fetched.thenCompose(before ->
                        chains.updateFrom(logId, before, chain -> checkNotEmptied(logId, chain, chain.closed(ended)))));
    }

    private static List<Ledger> dated(List<Ledger> ended, StoreMoment moment) {
        return ended.stream().map(ledger -> ledger.withEnding(moment)).toList();
    }

    /** A log without a chain is closed as empty, which is right only if it never took a write. */
    private Chain checkNotMissing(long logId, Chain chain) {
        Incarnation writer = Incarnation.ofLog(logId);
        // Nobody asks for a pack that was never written, but one may be younger than a restored backup.
        boolean wasWritten = PackTiers.isPack(logId)
                ? !chains.isOfEarlierEpoch(writer.joinedAt())
                : tables.get().reliesOnLogOf(writer);
        if (chain.equals(Chain.UNWRITTEN) && wasWritten) {
            throw new IllegalStateException(
                    ("the store has no chain for the log of %s, which was written to. Check that"
                                    + " the node had the same store.members and store.root as the coordinators")
                            .formatted(PackTiers.nameOf(logId)));
        }
        return chain;
    }

    /**
     * In a later epoch the chain may be older than the disks, whose copies have expired or moved since. A log that a
     * partition relies on has had entries, so to find none shows that, and only an operator may give them up.
     */
    private Chain checkNotEmptied(long logId, Chain open, Chain closed) {
        Table table = tables.get();
        Incarnation writer = Incarnation.ofLog(logId);
        List<Copy> copies = open.openLedgers().stream()
                .flatMap(ledger -> ledger.copies().stream())
                .toList();
        boolean emptied =
                table.tableEpoch() > 0 && closed.end() == 0 && !copies.isEmpty() && table.reliesOnLogOf(writer);
        if (emptied
                && !PackTiers.isPack(logId)
                && copies.stream()
                        .noneMatch(copy -> copy.isLossAccepted(table)
                                && !chains.isOfEarlierEpoch(Objects.requireNonNull(table.member(copy.node()))
                                        .lossAcceptedAt()))) {
            throw new IllegalStateException(
                    ("no running node has any of the log of %s, which was written to nodes %s. Start"
                                    + " every node that the cluster had. If the records have expired or are gone, give them up with"
                                    + " 'cleave node accept-loss' for those nodes")
                            .formatted(
                                    writer,
                                    copies.stream().map(Copy::node).distinct().toList()));
        }
        return closed;
    }

    /**
     * If the writer was in mid-roll, the new ledger is taken to start where the old one turns out to end. The writer
     * switched at or before that entry, and those in between are the same in both.
     */
    private CompletableFuture<List<Ledger>> recover(long logId, List<Ledger> open) {
        CompletableFuture<List<Ledger>> recovered = CompletableFuture.completedFuture(List.of());
        for (Ledger ledger : open) {
            recovered = recovered.thenCompose(before -> recovery.recover(
                            logId,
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
