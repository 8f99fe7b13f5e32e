package io.cleave.server.kafka.common;

import io.cleave.core.Bugs;
import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Network;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Asks topics' owners about them, and answers the other nodes' questions. Its futures always succeed, in time. */
public final class TopicDirectory {
    /** Keeps each turn on an owner's thread short. */
    private static final int TOPICS_PER_QUESTION = 1024;

    private static final Duration RETRY_AFTER = Duration.ofMillis(50);

    /** How long past its deadline a request goes on while owners keep answering. */
    private static final Duration SILENCE = Duration.ofMillis(300);

    private final Broker broker;
    private final Network network;
    private final Supplier<Table> tables;
    private final ScheduledExecutorService thread;
    private final OwnerQuestions questions;

    /** @param thread one thread, which owns this object's state */
    public TopicDirectory(
            int self, Broker broker, Network network, Supplier<Table> tables, ScheduledExecutorService thread) {
        questions = new OwnerQuestions(self, network, tables, thread);
        this.broker = broker;
        this.network = network;
        this.tables = tables;
        this.thread = thread;
    }

    public void receive(Address from, Directory message) {
        if (message instanceof Directory.Manage manage
                && manage.orders().stream().allMatch(TopicOrder::isWellFormed)) {
            Consumer<List<TopicResult>> answer =
                    results -> network.send(from, new Directory.Managed(manage.id(), results));
            if (isFromEvictedNode(manage)) {
                answer.accept(Collections.nCopies(manage.orders().size(), TopicResult.NOT_OWNER));
            } else {
                broker.manage(manage.orders(), answer);
            }
        } else if (message instanceof Directory.Managed managed) {
            questions.answered(managed);
        }
    }

    /** Its clients have probably gone elsewhere, and it will refuse their changes itself once it knows. */
    private boolean isFromEvictedNode(Directory.Manage manage) {
        return manage.senderLog() != 0 && tables.get().hasEvicted(manage.senderLog());
    }

    /** For orders that change nothing. */
    public CompletableFuture<List<TopicResult>> submit(List<TopicOrder> orders, Duration timeout) {
        return submit(orders, timeout, Requester.NOBODY);
    }

    /** For orders that change nothing. */
    public CompletableFuture<List<TopicResult>> submitThroughFailover(List<TopicOrder> orders, long deadlineNanos) {
        return submitThroughFailover(orders, deadlineNanos, Requester.NOBODY);
    }

    /**
     * A result for each order, in the same order: UNKNOWN if it may or may not have been carried out, NOT_OWNER if no owner
     * was found, and PENDING if the topic was still changing. The orders must be well formed, except that those
     * which take a ticket are given it here. A change is sent only while its requester is still waiting.
     */
    public CompletableFuture<List<TopicResult>> submit(List<TopicOrder> orders, Duration timeout, Requester requester) {
        return submit(
                orders, new Inquiry(timeout, System.nanoTime(), false, requester), TrackedOrder::resultOfAllAttempts);
    }

    /** The same, for orders that do no harm if repeated, and whose caller doesn't care which attempt had an effect. */
    public CompletableFuture<List<TopicResult>> submitThroughFailover(
            List<TopicOrder> orders, long deadlineNanos, Requester requester) {
        return submit(orders, new Inquiry(SILENCE, deadlineNanos, true, requester), TrackedOrder::resultOfLastAttempt);
    }

    /** The same, for edits of settings. Each counts once, however often it is sent. */
    public CompletableFuture<List<TopicResult>> submitEdits(
            List<TopicOrder> orders, long deadlineNanos, Requester requester) {
        return submit(orders, new Inquiry(SILENCE, deadlineNanos, true, requester), TrackedOrder::resultOfAllAttempts);
    }

    private CompletableFuture<List<TopicResult>> submit(
            List<TopicOrder> orders, Inquiry inquiry, Function<TrackedOrder, TopicResult> verdict) {
        List<TrackedOrder> items = orders.stream().map(TrackedOrder::new).toList();
        // So wide requests about the same topics make the same questions, which they can share.
        List<TrackedOrder> byHash = items.size() <= TOPICS_PER_QUESTION
                ? items
                : items.stream()
                        .sorted(Comparator.comparingLong(
                                item -> item.order.partition().hash()))
                        .toList();
        return CompletableFuture.completedFuture(byHash)
                .thenCompose(all -> askOwners(all, inquiry))
                .thenApply(done -> items.stream().map(verdict).toList());
    }

    private CompletableFuture<Void> askOwners(List<TrackedOrder> items, Inquiry inquiry) {
        return inquiry.maySend(items)
                .thenComposeAsync(
                        may -> may
                                ? askOnce(items, inquiry).thenCompose(done -> repeatWhatIsOpen(items, inquiry))
                                : all(List.of()),
                        thread);
    }

    /** It doesn't wait for the other owners, or a silent one would use up the time. */
    private CompletableFuture<Void> useFirstTickets(List<TrackedOrder> items, Inquiry inquiry) {
        List<TrackedOrder> ready =
                items.stream().filter(TrackedOrder::hasFirstTicket).toList();
        if (ready.isEmpty()) {
            return all(List.of());
        }
        ready.forEach(TrackedOrder::prepareNextAttempt);
        return inquiry.maySend(ready).thenComposeAsync(may -> may ? askOnce(ready, inquiry) : all(List.of()), thread);
    }

    private CompletableFuture<Void> askOnce(List<TrackedOrder> items, Inquiry inquiry) {
        Table table = tables.get();
        Map<Integer, List<TrackedOrder>> byOwner = items.stream()
                .collect(Collectors.groupingBy(
                        item -> table.routeOf(item.order.partition().hash()).node()));
        List<CompletableFuture<Void>> attempts = new ArrayList<>();
        byOwner.forEach((node, owned) -> {
            Member owner = table.member(node);
            if (owner != null && owner.live()) {
                attempts.add(askInTurns(owner, owned, inquiry));
            }
        });
        return all(attempts);
    }

    /** Each question joins the line when the one before it has left, so a wide request delays another by one question. */
    private CompletableFuture<Void> askInTurns(Member owner, List<TrackedOrder> items, Inquiry inquiry) {
        List<TrackedOrder> first = items.subList(0, Math.min(items.size(), TOPICS_PER_QUESTION));
        List<TrackedOrder> rest = items.subList(first.size(), items.size());
        OwnerQuestions.Attempt attempt = questions.ask(owner, first, inquiry);
        CompletableFuture<Void> asked = attempt.over().thenCompose(done -> useFirstTickets(first, inquiry));
        if (rest.isEmpty()) {
            return asked;
        }
        return all(List.of(
                asked,
                attempt.left()
                        .thenCompose(left ->
                                left && inquiry.nanosLeft() > 0 ? askInTurns(owner, rest, inquiry) : all(List.of()))));
    }

    /** While there is time left, an order's fate is unknown only if its owner was deposed and can act on it no more. */
    private CompletableFuture<Void> repeatWhatIsOpen(List<TrackedOrder> items, Inquiry inquiry) {
        List<TrackedOrder> open = items.stream().filter(TrackedOrder::isOpen).toList();
        if (open.isEmpty() || inquiry.nanosLeft() < 2 * RETRY_AFTER.toNanos()) {
            return all(List.of());
        }

        open.forEach(TrackedOrder::prepareNextAttempt);

        CompletableFuture<Boolean> pause = new CompletableFuture<>();
        thread.schedule(Bugs.guarded(() -> pause.complete(true)), RETRY_AFTER.toNanos(), TimeUnit.NANOSECONDS);
        return pause.thenCompose(over -> askOwners(open, inquiry));
    }

    private static CompletableFuture<Void> all(List<CompletableFuture<Void>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
    }
}
