package io.cleave.server.log.builtin.close;

import io.cleave.core.Bugs;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.wire.BookieAnswer;
import io.cleave.server.log.builtin.wire.Bookies;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.log.builtin.wire.UnreadableCopies;
import io.cleave.server.log.chain.Copy;
import io.cleave.server.log.chain.Ledger;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds the end of an open ledger. It reads forward from the last entry known to be durable until one is {@link
 * RecoveryVerdict#ABSENT}, and writes what it finds back to two bookies. Every read fences, and every step goes on as soon as
 * enough bookies have answered, so a dead or paused one costs nothing. Later entries are asked for meanwhile, since a hot log has
 * dozens in flight. Runs on the read connections' thread.
 */
final class LedgerRecovery {
    private static final String ADVICE = "Start that node, or if its disk is gone for good, one with the same node.id"
            + " and an empty disk, on any machine. Draining it doesn't help";

    private static final int FIRST_READ_AHEAD = 8;
    private static final int MOST_READ_AHEAD = 64;

    /** Much more could time out on a slow link. */
    private static final int BYTES_READ_AHEAD = 1 << 20;

    private final Bookies bookies;
    private final Ledger ledger;
    private final List<Integer> nodes;
    private final int quorum;
    private final List<CompletableFuture<?>> writtenBack = new ArrayList<>();
    private final CompletableFuture<Ledger> ended = new CompletableFuture<>();

    /** The nodes that have been asked for their newest entry, except those that failed to answer. */
    private final Set<Integer> askedForNewest = new HashSet<>();

    /** By entry: the answers that were asked for before the walk got there. */
    private final Map<Long, CompletableFuture<Map<Integer, BookieAnswer>>> readAhead = new HashMap<>();

    private int largestEntryBytes = 1;
    private boolean mayReadAhead = true;
    private Envelope.Watermarks stamp = Envelope.Watermarks.NONE;

    private LedgerRecovery(Bookies bookies, Ledger ledger) {
        this.bookies = bookies;
        this.ledger = ledger;
        this.nodes = ledger.nodes();
        this.quorum = Ledger.quorum(nodes.size());
    }

    static CompletableFuture<Ledger> recover(Bookies bookies, Ledger ledger) {
        LedgerRecovery recovery = new LedgerRecovery(bookies, ledger);
        bookies.loop().execute(recovery::findStart);
        return recovery.ended;
    }

    /** Any stamp is a safe start. Waiting for two telling answers only keeps the walk short. */
    private void findStart() {
        Predicate<BookieAnswer> telling = answer -> answer.has() || answer.kind() == BookieAnswer.Kind.NEVER_HAD;
        ask(
                        this::askForNewest,
                        answers -> answers.values().stream().filter(telling).count() >= quorum
                                || answers.keySet().containsAll(ledger.countedNodes()))
                .thenRun(() -> examineFrom(ledger.first()))
                .exceptionally(Bugs::report);
    }

    /** The answer counts whenever it comes, even in the middle of the walk. */
    private CompletableFuture<BookieAnswer> askForNewest(int node) {
        askedForNewest.add(node);
        return fenceAndRead(node, EntryIds.LAST)
                .thenApplyAsync(
                        answer -> {
                            note(answer);
                            if (answer.kind() == BookieAnswer.Kind.SILENT) {
                                askedForNewest.remove(node);
                            }
                            return answer;
                        },
                        bookies.loop());
    }

    private void examineFrom(long entry) {
        if (!ended.isDone()) {
            examine(Math.max(entry, stamp.durable()));
        }
    }

    private void examine(long entry) {
        CompletableFuture<Map<Integer, BookieAnswer>> early = readAhead.remove(entry);
        CompletableFuture<Map<Integer, BookieAnswer>> asked =
                early == null ? askFor(entry) : early.thenCompose(answers -> askAgainIfUndecided(entry, answers));
        readAheadOf(entry);
        asked.thenAccept(answers -> {
                    switch (verdict(answers)) {
                        case PRESENT -> {
                            keep(entry, answers);
                            examineFrom(entry + 1);
                        }
                        case ABSENT -> endUnlessUnreadable(entry, answers);
                        case UNDECIDED -> giveUpOn(entry, answers);
                    }
                })
                .exceptionally(Bugs::report);
    }

    private CompletableFuture<Map<Integer, BookieAnswer>> askFor(long entry) {
        return ask(node -> fenceAndRead(node, entry), answers -> verdict(answers) != RecoveryVerdict.UNDECIDED);
    }

    /** The longer the walk has been, the further it reads ahead. */
    private void readAheadOf(long entry) {
        int wanted = Math.min(MOST_READ_AHEAD, FIRST_READ_AHEAD + 3 * writtenBack.size());
        int count = mayReadAhead ? Math.min(wanted, BYTES_READ_AHEAD / largestEntryBytes) : 0;
        for (long later = entry + 1; later <= entry + count; later++) {
            readAhead.computeIfAbsent(later, this::askFor);
        }
    }

    /** A read that had to queue behind others may have timed out for that reason alone, so it is repeated once they have ended. */
    private CompletableFuture<Map<Integer, BookieAnswer>> askAgainIfUndecided(
            long entry, Map<Integer, BookieAnswer> answers) {
        if (verdict(answers) != RecoveryVerdict.UNDECIDED) {
            return CompletableFuture.completedFuture(answers);
        }
        mayReadAhead = false;
        return CompletableFuture.allOf(readAhead.values().toArray(CompletableFuture<?>[]::new))
                .thenCompose(othersHaveEnded -> askFor(entry));
    }

    private void note(BookieAnswer answer) {
        stamp = stamp.max(answer.stamp());
        largestEntryBytes = Math.max(largestEntryBytes, answer.payload().length);
    }

    /**
     * A bookie that was silent at the start may hold far more than was known then. Its newest entry says how much of
     * that can be skipped, so the walk covers only what the writer had in flight.
     */
    private void keep(long entry, Map<Integer, BookieAnswer> answers) {
        Map.Entry<Integer, BookieAnswer> holder = answers.entrySet().stream()
                .filter(answer -> answer.getValue().has())
                .findFirst()
                .orElseThrow();
        if (!askedForNewest.contains(holder.getKey())) {
            var unused = askForNewest(holder.getKey());
        }
        BookieAnswer found = holder.getValue();
        // The copy that is written back replaces the stamp from which the next attempt would start.
        note(found);
        writeBack(entry, found);
    }

    private CompletableFuture<BookieAnswer> fenceAndRead(int node, long entry) {
        Table table = bookies.table();
        Copy copy = ledger.copyOn(node).orElseThrow();
        if (!RecoveryVerdict.mayAsk(ledger, copy, table)) {
            return CompletableFuture.completedFuture(BookieAnswer.without(BookieAnswer.Kind.SILENT));
        }
        return bookies.fenceAndRead(
                        Objects.requireNonNull(table.member(node)).info().bookie(), ledger.id(), entry)
                .thenApply(answer -> RecoveryVerdict.worthOf(answer, copy, table));
    }

    private void giveUpOn(long entry, Map<Integer, BookieAnswer> answers) {
        Predicate<BookieAnswer> silent = answer -> answer.kind() == BookieAnswer.Kind.SILENT;
        if (answers.values().stream().anyMatch(silent)) {
            giveUp("to say whether entry " + entry + " was saved", answers, silent);
            return;
        }
        List<Integer> replaced = nodes.stream()
                .filter(node -> Objects.requireNonNull(answers.get(node)).kind() == BookieAnswer.Kind.REPLACED)
                .sorted()
                .toList();
        ended.completeExceptionally(new IOException(("waiting for the disks that nodes %s had before, which may hold"
                        + " entry %d of ledger %d. Put them back, or give them up with 'cleave node accept-loss'")
                .formatted(replaced, entry, ledger.id())));
    }

    /** Also to the bookie that showed it, which may not have had it on disk yet. */
    private void writeBack(long entry, BookieAnswer found) {
        writtenBack.add(ask(
                        node -> bookies.restore(node, ledger.id(), entry, stamp, found.payload(), true),
                        this::enoughStored)
                .thenAccept(stored -> {
                    if (!enoughStored(stored)) {
                        giveUp("to store a second copy of entry " + entry, stored, done -> !done);
                    }
                }));
    }

    /** The verdict allows for one bad disk. If one has been replaced, another that can't read the entry may have its last copy. */
    private void endUnlessUnreadable(long entry, Map<Integer, BookieAnswer> answers) {
        Table table = bookies.table();
        if (ledger.copies().stream().noneMatch(copy -> copy.isReplaced(table))) {
            endAt(entry);
            return;
        }
        List<Integer> unsure = answers.entrySet().stream()
                .filter(answer -> answer.getValue().kind() == BookieAnswer.Kind.MAY_HAVE_LOST)
                .map(Map.Entry::getKey)
                .toList();
        UnreadableCopies.objection(unsure, ledger.id(), entry, bookies)
                .thenAcceptAsync(
                        why -> why.ifPresentOrElse(ended::completeExceptionally, () -> endAt(entry)), bookies.loop())
                .exceptionally(Bugs::report);
    }

    private void endAt(long end) {
        CompletableFuture.allOf(writtenBack.toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> ended.complete(ledger.endingAt(end, place -> stamp.everywhere())))
                .exceptionally(Bugs::report);
    }

    /** A standby need not say that it lacks an entry, since its having one made none durable. */
    private RecoveryVerdict verdict(Map<Integer, BookieAnswer> answers) {
        if (ledger.countedNodes().size() < quorum) {
            // With two standbys nothing became durable, so no disk can hold the last copy of an acknowledged entry.
            return answers.values().stream().anyMatch(BookieAnswer::has)
                    ? RecoveryVerdict.PRESENT
                    : RecoveryVerdict.ABSENT;
        }
        boolean writtenOff = ledger.isWrittenOff(bookies.table());
        List<Integer> judges = writtenOff ? nodes : ledger.countedNodes();
        List<BookieAnswer.Kind> kinds = answers.entrySet().stream()
                .filter(answer ->
                        judges.contains(answer.getKey()) || answer.getValue().has())
                .map(answer -> answer.getValue().kind())
                .toList();
        return writtenOff
                ? RecoveryVerdict.ofWrittenOff(judges.size(), kinds)
                : RecoveryVerdict.of(judges.size(), kinds);
    }

    private boolean enoughStored(Map<Integer, Boolean> stored) {
        return Collections.frequency(stored.values(), true) >= quorum;
    }

    /** The answers by node, as soon as they are enough or are all in. */
    private <T> CompletableFuture<Map<Integer, T>> ask(
            IntFunction<CompletableFuture<T>> question, Predicate<Map<Integer, T>> enough) {
        CompletableFuture<Map<Integer, T>> result = new CompletableFuture<>();
        Map<Integer, T> answers = new TreeMap<>();
        for (int node : nodes) {
            question.apply(node)
                    .thenAcceptAsync(
                            answer -> {
                                answers.put(node, answer);
                                if (answers.size() == nodes.size() || enough.test(answers)) {
                                    result.complete(new TreeMap<>(answers));
                                }
                            },
                            bookies.loop())
                    .exceptionally(Bugs::report);
        }
        return result;
    }

    private <T> void giveUp(String purpose, Map<Integer, T> answers, Predicate<T> missing) {
        String awaited = answers.entrySet().stream()
                .filter(answer -> missing.test(answer.getValue()))
                .map(answer -> "node " + answer.getKey())
                .collect(Collectors.joining(" or "));
        String wait = "waiting for the bookie of %s %s (ledger %d, on nodes %s). "
                .formatted(awaited, purpose, ledger.id(), nodes);
        ended.completeExceptionally(new IOException(wait + ADVICE));
    }
}
