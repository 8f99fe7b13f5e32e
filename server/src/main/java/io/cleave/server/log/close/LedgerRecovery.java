package io.cleave.server.log.close;

import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.wire.Answer;
import io.cleave.server.log.wire.Bookies;
import io.cleave.server.log.wire.EntryIds;
import io.cleave.server.log.wire.Envelope;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds the end of an open ledger. It reads forward from the last entry known to be durable until one is {@link
 * Verdict#ABSENT}, and writes what it finds back to two bookies. Every read fences, and every step goes on as soon as
 * enough bookies have answered, so a dead or paused one costs nothing. Runs on the read connections' thread.
 */
final class LedgerRecovery {
    private static final String ADVICE = "Start that node, or if its disk is gone for good, one with the same node.id"
            + " and an empty disk, on any machine. Draining it doesn't help";

    private final Bookies bookies;
    private final Ledger ledger;
    private final List<Integer> nodes;
    private final int quorum;
    private final List<CompletableFuture<?>> writtenBack = new ArrayList<>();
    private final CompletableFuture<Ledger> ended = new CompletableFuture<>();
    private Envelope.Stamp stamp = Envelope.Stamp.NONE;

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
        Predicate<Answer> telling = answer -> answer.has() || answer.kind() == Answer.Kind.NEVER_HAD;
        ask(
                        node -> bookies.fenceAndRead(node, ledger.id(), EntryIds.LAST),
                        answers -> answers.stream().filter(telling).count() >= quorum)
                .thenAccept(answers -> {
                    answers.values().forEach(answer -> stamp = stamp.max(answer.stamp()));
                    examine(Math.max(ledger.first(), stamp.durable()));
                });
    }

    private void examine(long entry) {
        ask(node -> bookies.fenceAndRead(node, ledger.id(), entry), answers -> verdict(answers) != Verdict.UNDECIDED)
                .thenAccept(answers -> {
                    switch (verdict(answers.values())) {
                        case PRESENT -> {
                            writeBack(
                                    entry,
                                    answers.values().stream()
                                            .filter(Answer::has)
                                            .findFirst()
                                            .orElseThrow());
                            examine(entry + 1);
                        }
                        case ABSENT -> endAt(entry);
                        case UNDECIDED ->
                            giveUp(
                                    "to say whether entry " + entry + " was saved",
                                    answers,
                                    answer -> answer.kind() == Answer.Kind.SILENT);
                    }
                });
    }

    /** Also to the bookie that showed it, which may not have had it on disk yet. */
    private void writeBack(long entry, Answer found) {
        writtenBack.add(ask(
                        node -> bookies.restore(node, ledger.id(), entry, stamp, found.payload(), true),
                        this::enoughStored)
                .thenAccept(stored -> {
                    if (!enoughStored(stored.values())) {
                        giveUp("to store a second copy of entry " + entry, stored, done -> !done);
                    }
                }));
    }

    private void endAt(long end) {
        CompletableFuture.allOf(writtenBack.toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> ended.complete(ledger.endingAt(end, place -> stamp.everywhere())));
    }

    private Verdict verdict(Collection<Answer> answers) {
        return Verdict.of(nodes.size(), answers.stream().map(Answer::kind).toList());
    }

    private boolean enoughStored(Collection<Boolean> stored) {
        return Collections.frequency(stored, true) >= quorum;
    }

    /** The answers by node, as soon as they are enough or are all in. */
    private <T> CompletableFuture<Map<Integer, T>> ask(
            IntFunction<CompletableFuture<T>> question, Predicate<Collection<T>> enough) {
        CompletableFuture<Map<Integer, T>> result = new CompletableFuture<>();
        Map<Integer, T> answers = new TreeMap<>();
        for (int node : nodes) {
            question.apply(node)
                    .thenAcceptAsync(
                            answer -> {
                                answers.put(node, answer);
                                if (answers.size() == nodes.size() || enough.test(answers.values())) {
                                    result.complete(new TreeMap<>(answers));
                                }
                            },
                            bookies.loop());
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
