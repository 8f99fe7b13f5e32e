package io.cleave.server.kafka.common;

import io.cleave.core.Bugs;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Network;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.server.peer.OwnerCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries one attempt of some orders to their owner, and puts its answers into them. For one thread.
 *
 * <p>After a change of owner, every member of a group asks about all of the group's topics. An answer must be newer than its
 * request, so none can be cached. But requests with the same lookups share a question that <i>hasn't left yet</i>. So an owner's
 * work depends on how many topics are asked about, and not on how many clients ask.
 */
final class OwnerQuestions {
    /** A question about no more never waits for an {@link OwnerWindow}. */
    private static final int FEW_TOPICS = 16;

    /** For how long such a question waits for the answer to an equal one, and gathers requests. */
    private static final Duration GATHERING = Duration.ofMillis(5);

    private static final Duration LOOK_AGAIN = Duration.ofMillis(50);

    /** Questions are seldom lost, and a copy adds to the work of an owner that is merely slow. So the gaps double too. */
    private static final Duration RESEND_AFTER = Duration.ofSeconds(1);

    /** @param left whether the question was sent, as soon as that is known */
    record Attempt(CompletableFuture<Boolean> left, CompletableFuture<Void> over) {}

    private record Asker(List<TrackedOrder> items, Inquiry inquiry, CompletableFuture<Void> over) {}

    private record Subject(Incarnation owner, List<TopicOrder> orders) {}

    private final int self;
    private final Supplier<Table> tables;
    private final ScheduledExecutorService thread;
    private final OwnerCalls<List<TopicResult>> calls;
    private final Map<Integer, OwnerWindow> windows = new HashMap<>();

    /** The latest question about each list of lookups, until it is over. */
    private final Map<Subject, Question> lookups = new HashMap<>();

    OwnerQuestions(int self, Network network, Supplier<Table> tables, ScheduledExecutorService thread) {
        this.self = self;
        this.tables = tables;
        this.thread = thread;
        calls = new OwnerCalls<>(network);
    }

    /** It is over when the owner has answered or been evicted, or at the inquiry's deadline. */
    Attempt ask(Member owner, List<TrackedOrder> items, Inquiry inquiry) {
        Asker asker = new Asker(items, inquiry, new CompletableFuture<>());
        Subject subject = new Subject(
                owner.incarnation(), items.stream().map(item -> item.order).toList());
        boolean mayShare = subject.orders().stream().allMatch(OwnerQuestions::isLookup);
        Question earlier = mayShare ? lookups.get(subject) : null;
        if (earlier != null && !earlier.left.isDone()) {
            earlier.askers.add(asker);
            return new Attempt(earlier.left, asker.over());
        }
        Question question = new Question(owner, subject.orders(), asker);
        if (mayShare) {
            lookups.put(subject, question);
            var unused = question.over
                    .thenRun(() -> lookups.remove(subject, question))
                    .exceptionally(Bugs::report);
        }
        question.leaveAfter(earlier);
        return new Attempt(question.left, asker.over());
    }

    /** From any thread. */
    void answered(Directory.Managed answer) {
        if (!thread.isShutdown()) {
            thread.execute(() -> calls.answered(answer.id(), answer.results()));
        }
    }

    /** A client that may create topics looks them up by asking for a ticket, which it is given only for a missing one. */
    private static boolean isLookup(TopicOrder order) {
        return order.action() == TopicAction.CHECK
                || (order.action() == TopicAction.CREATE && order.token() == TopicOrder.WANTS_TICKET);
    }

    private final class Question {
        final List<Asker> askers = new ArrayList<>();
        final CompletableFuture<Boolean> left = new CompletableFuture<>();
        final CompletableFuture<Void> over = new CompletableFuture<>();
        private final Member owner;
        private final List<TopicOrder> orders;
        private OwnerCalls<List<TopicResult>>.@Nullable Call call;
        private long sentAtNanos;
        private long gapNanos = RESEND_AFTER.toNanos();

        Question(Member owner, List<TopicOrder> orders, Asker first) {
            this.owner = owner;
            this.orders = orders;
            askers.add(first);
        }

        /** @param earlier an equal question that is on its way */
        void leaveAfter(@Nullable Question earlier) {
            var timer = thread.scheduleWithFixedDelay(
                    Bugs.guarded(this::check), LOOK_AGAIN.toNanos(), LOOK_AGAIN.toNanos(), TimeUnit.NANOSECONDS);
            var unused = over.thenRun(() -> timer.cancel(false)).exceptionally(Bugs::report);
            if (orders.size() > FEW_TOPICS) {
                leaveInTurn();
            } else if (earlier == null) {
                leave();
            } else {
                var gathering = thread.schedule(Bugs.guarded(this::leave), GATHERING.toNanos(), TimeUnit.NANOSECONDS);
                unused = earlier.over
                        .thenRun(() -> {
                            gathering.cancel(false);
                            leave();
                        })
                        .exceptionally(Bugs::report);
            }
        }

        private void leaveInTurn() {
            OwnerWindow.Turn turn = windows.computeIfAbsent(owner.id(), absent -> new OwnerWindow(thread))
                    .join(orders.size());
            var unused = over.thenRun(turn::end).exceptionally(Bugs::report);
            if (turn.begun.isDone()) {
                leave();
                return;
            }
            // The client may have given up during the wait. Only lookups have more askers, and they may always be sent.
            Asker first = askers.get(0);
            unused = turn.begun
                    .thenCompose(begun -> first.inquiry().maySend(first.items()))
                    .thenAcceptAsync(
                            may -> {
                                if (may) {
                                    leave();
                                } else {
                                    end();
                                }
                            },
                            thread)
                    .exceptionally(Bugs::report);
        }

        private void leave() {
            if (left.isDone()) {
                return;
            }
            askers.forEach(asker -> asker.items().forEach(item -> item.result = TopicResult.UNKNOWN));
            Member sender = tables.get().member(self);
            long senderLog = sender != null && sender.live() && orders.stream().anyMatch(TopicOrder::isChangeForClient)
                    ? sender.incarnation().logId()
                    : 0;
            call = calls.prepare(owner, id -> new Directory.Manage(id, orders, senderLog));
            var unused = call.answer()
                    .thenAccept(results -> results.ifPresent(this::take))
                    .exceptionally(Bugs::report);
            sentAtNanos = System.nanoTime();
            call.send();
            left.complete(true);
        }

        private void take(List<TopicResult> results) {
            if (results.size() == orders.size()) {
                if (results.stream().anyMatch(result -> result.outcome() == Outcome.NEEDS_TICKET)) {
                    // A ticket stands for one change.
                    while (askers.size() > 1) {
                        new Question(owner, orders, askers.remove(askers.size() - 1)).leaveAfter(null);
                    }
                }
                askers.forEach(asker -> give(asker, results));
            }
            end();
        }

        private void give(Asker asker, List<TopicResult> results) {
            long now = System.nanoTime();
            for (int i = 0; i < results.size(); i++) {
                asker.items().get(i).result = results.get(i).receivedAt(now);
                if (results.get(i).loggedBytes() > 0) {
                    asker.inquiry().logged(results.get(i).loggedBytes());
                }
            }
            if (results.stream().anyMatch(result -> result.outcome() == Outcome.LATE)) {
                asker.inquiry().wasLate();
            }
            if (asker.items().stream().anyMatch(item -> !item.isOpen() || item.hasFirstTicket())) {
                asker.inquiry().progressed();
            }
        }

        private void check() {
            List<Asker> late = askers.stream()
                    .filter(asker -> asker.inquiry().nanosLeft() <= 0)
                    .toList();
            if (late.size() == askers.size() || !tables.get().isLive(owner.incarnation())) {
                end();
                return;
            }
            late.forEach(asker -> askers.removeIf(each -> each.over().equals(asker.over())));
            late.forEach(asker -> asker.over().complete(null));
            if (call != null
                    && System.nanoTime() - sentAtNanos >= gapNanos
                    && askers.stream().anyMatch(asker -> asker.inquiry().wantsCopyAfter(gapNanos))) {
                sentAtNanos = System.nanoTime();
                gapNanos *= 2;
                askers.forEach(asker -> asker.items().forEach(TrackedOrder::sentAgain));
                call.send();
            }
        }

        private void end() {
            if (call != null) {
                call.abandon();
            }
            left.complete(false);
            over.complete(null);
            askers.forEach(asker -> asker.over().complete(null));
        }
    }
}
