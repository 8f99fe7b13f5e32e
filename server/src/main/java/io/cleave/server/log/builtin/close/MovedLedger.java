package io.cleave.server.log.builtin.close;

import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.wire.BookieAnswer;
import io.cleave.server.log.builtin.wire.Bookies;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.builtin.wire.UnheardNodes;
import io.cleave.server.log.chain.Ledger;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Asks every other node for an open ledger. After a restore or an accepted loss, the chain may not know that the ledger
 * ended, and that it was moved. What its own disks still have may be only a lagging copy.
 */
final class MovedLedger {
    private MovedLedger() {}

    static CompletableFuture<Ledger> recover(Bookies bookies, Ledger open, boolean isRestored) {
        // In a lost history, repair may have left a standby with the only copy that is in reach.
        return LedgerRecovery.recover(bookies, isRestored ? open.withoutStandby() : open)
                .thenCompose(ended -> {
                    Table table = bookies.table();
                    boolean doubtful = ended.end() == ended.first()
                            || open.copies().stream().anyMatch(copy -> copy.isReplaced(table));
                    if (!isRestored && !(doubtful && mayHaveMoved(open, table))) {
                        return CompletableFuture.completedFuture(ended);
                    }
                    return search(bookies, open, ended, table)
                            .thenCompose(found -> isRestored
                                    ? unlessUnlistedNodesMayHaveMore(bookies, open, found, table)
                                    : CompletableFuture.completedFuture(found));
                });
    }

    /** It waits for nodes that only others remember in the same cases as for those of the table. */
    private static CompletableFuture<Ledger> unlessUnlistedNodesMayHaveMore(
            Bookies bookies, Ledger open, Ledger found, Table table) {
        List<Integer> asked = table.members().stream()
                .filter(member -> member.live() || open.copyOn(member.id()).isPresent())
                .map(Member::id)
                .toList();
        int tooMany = open.hasLostItsDisks(table) ? 1 : Ledger.COPIES;
        return UnheardNodes.besides(asked, open, /* isRestored= */ true, bookies)
                .thenCompose(unheard -> unheard.size() >= tooMany
                        ? CompletableFuture.failedFuture(UnheardNodes.waitingFor(unheard, open.id()))
                        : CompletableFuture.completedFuture(found));
    }

    /** A new epoch restarts every node, so this leaves out the usual failover. */
    private static boolean mayHaveMoved(Ledger open, Table table) {
        return table.tableEpoch() > 0
                && open.copies().stream().allMatch(copy -> {
                    Member member = table.member(copy.node());
                    return member == null || copy.predates(member);
                });
    }

    /** Its own disks may all have given their copies away to emptier ones. */
    private static boolean mayAllBeDown(Ledger open, Table table) {
        return table.members().stream()
                        .filter(member -> !member.live()
                                && !member.draining()
                                && open.copyOn(member.id()).isEmpty())
                        .count()
                >= Ledger.COPIES;
    }

    /** A node that is down is waited for only if it may have the last copy, or every quiet log would wait for it. */
    private static List<Integer> nodesToAsk(Ledger open, Table table) {
        boolean patient = open.hasLostItsDisks(table) || mayAllBeDown(open, table);
        return table.members().stream()
                .filter(member -> member.live() || (patient && !member.draining()))
                .map(Member::id)
                .filter(node -> open.copyOn(node).isEmpty())
                .toList();
    }

    private static CompletableFuture<BookieAnswer> askForNewest(Bookies bookies, int node, Ledger open, Table table) {
        return Objects.requireNonNull(table.member(node)).live()
                ? bookies.read(node, open.id(), EntryIds.LAST)
                : CompletableFuture.completedFuture(BookieAnswer.without(BookieAnswer.Kind.SILENT));
    }

    private static CompletableFuture<Ledger> search(Bookies bookies, Ledger open, Ledger found, Table table) {
        Map<Integer, CompletableFuture<BookieAnswer>> answers = new TreeMap<>();
        nodesToAsk(open, table).forEach(node -> answers.put(node, askForNewest(bookies, node, open, table)));
        return CompletableFuture.allOf(answers.values().toArray(CompletableFuture<?>[]::new))
                .thenCompose(done -> {
                    List<Integer> holders = thatSaid(BookieAnswer.Kind.HAS, answers);
                    List<Integer> silent = thatSaid(BookieAnswer.Kind.SILENT, answers);
                    if (!silent.isEmpty()) {
                        return CompletableFuture.failedFuture(UnheardNodes.waitingFor(silent, open.id()));
                    }
                    if (holders.isEmpty()) {
                        return CompletableFuture.completedFuture(found);
                    }
                    List<Integer> ensemble = Stream.concat(holders.stream(), open.nodes().stream())
                            .limit(Math.max(holders.size(), open.copies().size()))
                            .toList();
                    return LedgerRecovery.recover(
                                    bookies, open.foundOn(ensemble).onDisksOf(table))
                            .thenApply(moved -> moved.end() > found.end() ? moved : found);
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
