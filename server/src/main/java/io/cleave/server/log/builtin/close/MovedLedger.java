package io.cleave.server.log.builtin.close;

import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.wire.BookieAnswer;
import io.cleave.server.log.builtin.wire.Bookies;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.chain.Ledger;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Asks every other node for an open ledger before that is closed as empty. After a restore or an accepted loss, the chain
 * may not know that the ledger ended, and that repair moved it.
 */
final class MovedLedger {
    private MovedLedger() {}

    static CompletableFuture<Ledger> recover(Bookies bookies, Ledger open) {
        return LedgerRecovery.recover(bookies, open).thenCompose(ended -> {
            Table table = bookies.table();
            return ended.end() == ended.first() && mayHaveMoved(open, table)
                    ? search(bookies, open, ended, table)
                    : CompletableFuture.completedFuture(ended);
        });
    }

    /** A new epoch restarts every node, so this leaves out the usual failover. */
    private static boolean mayHaveMoved(Ledger open, Table table) {
        return table.tableEpoch() > 0
                && open.copies().stream().allMatch(copy -> {
                    Member member = table.member(copy.node());
                    return member == null || copy.predates(member);
                });
    }

    private static CompletableFuture<Ledger> search(Bookies bookies, Ledger open, Ledger empty, Table table) {
        Map<Integer, CompletableFuture<BookieAnswer>> answers = new TreeMap<>();
        open.otherLiveNodes(table).forEach(node -> answers.put(node, bookies.read(node, open.id(), EntryIds.LAST)));
        return CompletableFuture.allOf(answers.values().toArray(CompletableFuture<?>[]::new))
                .thenCompose(done -> {
                    List<Integer> holders = thatSaid(BookieAnswer.Kind.HAS, answers);
                    List<Integer> silent = thatSaid(BookieAnswer.Kind.SILENT, answers);
                    if (!silent.isEmpty()) {
                        return CompletableFuture.failedFuture(
                                new IOException("waiting for nodes %s to say whether they hold ledger %d"
                                        .formatted(silent, open.id())));
                    }
                    if (holders.isEmpty()) {
                        return CompletableFuture.completedFuture(empty);
                    }
                    List<Integer> ensemble = Stream.concat(holders.stream(), open.nodes().stream())
                            .limit(Math.max(holders.size(), open.copies().size()))
                            .toList();
                    return LedgerRecovery.recover(
                            bookies, open.foundOn(ensemble).onDisksOf(table));
                });
    }

    private static List<Integer> thatSaid(
            BookieAnswer.Kind kind, Map<Integer, CompletableFuture<BookieAnswer>> answers) {
        return answers.entrySet().stream()
                .filter(answer -> answer.getValue().join().kind() == kind)
                .map(Map.Entry::getKey)
                .toList();
    }
}
