package io.cleave.server.log.builtin.read;

import io.cleave.core.Bugs;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.log.ReclaimedEntryException;
import io.cleave.core.table.PackTiers;
import io.cleave.server.log.builtin.wire.Bookies;
import io.cleave.server.log.chain.ChainStore;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Says why an entry couldn't be read, to its reader and to repair. Runs on the read connections' thread. */
final class ReadFailures {
    private final ChainStore chains;
    private final Bookies bookies;
    private final Set<EntryReader.Source> reporting = new HashSet<>();

    ReadFailures(ChainStore chains, Bookies bookies) {
        this.chains = chains;
        this.bookies = bookies;
    }

    /** Repair doesn't read copies that it believes to be whole, so only a reader can tell it of damage. */
    void reportIfUnexpected(long logId, long entry, EntryReader.Source source) {
        boolean unexpected = chains.remembered(logId)
                .ledger(source.ledgerId())
                .filter(ledger -> ledger.vouchesFor(source.node(), entry))
                .isPresent();
        if (unexpected && reporting.add(source)) {
            chains.update(
                            logId,
                            chain -> entry < chain.firstKept()
                                    ? chain
                                    : chain.repair(source.ledgerId(), ledger -> ledger.doubting(source.node())))
                    .whenCompleteAsync(Bugs.guarded((chain, failure) -> reporting.remove(source)), bookies.loop());
        }
    }

    /** An acceptance from before the restore says nothing about what the restore has cost. */
    RuntimeException reclaimed(long logId, long entry, long ledgerId) {
        List<Integer> nodes = chains.remembered(logId).ledger(ledgerId).stream()
                .flatMap(ledger -> ledger.nodes().stream())
                .sorted()
                .toList();
        boolean isAccepted = !nodes.isEmpty()
                && nodes.stream()
                        .map(bookies.table()::member)
                        .allMatch(member -> member != null && !chains.isOfEarlierEpoch(member.lossAcceptedAt()));
        return isAccepted ? new LostEntryException(logId, entry) : new ReclaimedEntryException(logId, entry, nodes);
    }

    IOException unreachable(long logId, long entry) {
        List<Integer> nodes = chains.borrowed().newest(logId).holding(entry).stream()
                .flatMap(ledger -> ledger.nodes().stream())
                .toList();
        return new IOException("can't read entry %d of log %s: %s"
                .formatted(
                        entry,
                        PackTiers.nameOf(logId),
                        nodes.isEmpty()
                                ? "the store is away or knows of no such entry"
                                : "no good copy came from nodes " + nodes + adviceFor(logId, entry)));
    }

    private String adviceFor(long logId, long entry) {
        List<Integer> awaited = chains.borrowed().newest(logId).holding(entry).stream()
                .flatMap(ledger -> ledger.awaitedDisks(bookies.table()).stream())
                .toList();
        return awaited.isEmpty()
                ? ""
                : ". Put back the disks that nodes %s had before, or give them up with 'cleave node accept-loss'"
                        .formatted(awaited);
    }
}
