package io.cleave.server.kafka.common;

import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Network;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Asks topics' owners about them, and answers the other nodes' questions. Its futures always succeed, in time. */
public final class TopicDirectory {
    /** Keeps each turn on an owner's thread short. */
    private static final int TOPICS_PER_QUESTION = 1024;

    /** A question about no more never waits for an {@link OwnerWindow}. */
    private static final int FEW_TOPICS = 16;

    private static final Duration RETRY_AFTER = Duration.ofMillis(50);

    /** How long past its deadline a request goes on while owners keep answering. */
    private static final Duration SILENCE = Duration.ofMillis(300);

    /** Questions are seldom lost, and a copy adds to the work of an owner that is merely slow. */
    private static final Duration RESEND_AFTER = Duration.ofSeconds(1);

    /** An order, and the latest that is known of its fate. */
    private static final class Item {
        TopicOrder order;
        TopicResult result = TopicResult.NOT_OWNER;

        /** Whether an attempt or a copy that went unanswered may have been carried out, or may yet be. */
        boolean inDoubt;

        /** Whether an owner has said that it is being carried out, or will be looked at again. */
        boolean wasPending;

        Item(TopicOrder order) {
            this.order = order.wantingTicket();
        }

        boolean hasFirstTicket() {
            return order.token() == TopicOrder.WANTS_TICKET && result.outcome() == Outcome.NEEDS_TICKET;
        }

        boolean isOpen() {
            return !result.isDecided();
        }

        /** A refusal is true only of the last attempt. To a deletion, "no such topic" is no refusal. */
        TopicResult resultOfAllAttempts() {
            boolean deniesAnEffect =
                    result.isDecided() && result.outcome() != Outcome.OK && order.action() != TopicAction.DELETE;
            return inDoubt && deniesAnEffect ? TopicResult.UNKNOWN : resultOfLastAttempt();
        }

        TopicResult resultOfLastAttempt() {
            boolean onlyAskedForTicket =
                    order.token() == TopicOrder.WANTS_TICKET && result.outcome() == Outcome.UNKNOWN;
            if (onlyAskedForTicket
                    || result.outcome() == Outcome.NOT_OWNER
                    || result.outcome() == Outcome.NEEDS_TICKET) {
                return inDoubt || wasPending ? TopicResult.UNKNOWN : TopicResult.NOT_OWNER;
            }
            return result;
        }

        /** Only one copy's answer is heard. An owner whose log has stalled refuses the second while the first waits. */
        void sentAgain() {
            inDoubt |= order.isChangeForClient();
        }

        void prepareNextAttempt() {
            inDoubt |= order.isChangeForClient() && result.outcome() == Outcome.UNKNOWN;
            wasPending |= order.isChangeForClient() && result.outcome() == Outcome.PENDING;
            if (result.outcome() == Outcome.NEEDS_TICKET) {
                order = order.withTicketFrom(result);
            }
        }
    }

    /** Each useful answer extends it, so that a request about 100,000 topics isn't cut short while owners work. */
    private static final class Deadline {
        private final Duration timeout;
        private final long notBeforeNanos;
        long progressAtNanos = System.nanoTime();

        Deadline(Duration timeout, long notBeforeNanos) {
            this.timeout = timeout;
            this.notBeforeNanos = notBeforeNanos;
        }

        long nanosLeft() {
            long now = System.nanoTime();
            return Math.max(notBeforeNanos - now, progressAtNanos + timeout.toNanos() - now);
        }
    }

    /** Says when to send a question again. The gaps double, since its owner may merely be overloaded. */
    private static final class Backoff {
        private long sentAtNanos = System.nanoTime();
        private long gapNanos = RESEND_AFTER.toNanos();

        boolean isDue(long progressAtNanos) {
            long now = System.nanoTime();
            if (Math.min(now - sentAtNanos, now - progressAtNanos) < gapNanos) {
                return false;
            }
            sentAtNanos = now;
            gapNanos *= 2;
            return true;
        }
    }

    /** @param mayResend whether an owner may be sent an order again that it hasn't answered */
    private record Inquiry(Deadline deadline, boolean mayResend, Requester requester) {}

    private final int self;
    private final Broker broker;
    private final Network network;
    private final Supplier<Table> tables;
    private final ScheduledExecutorService thread;
    private final Map<Long, Consumer<Directory>> unanswered = new HashMap<>();
    private final Map<Integer, OwnerWindow> windows = new HashMap<>();

    /** Starts anywhere, so that an answer meant for this process's previous run matches nothing. */
    private long nextId = ThreadLocalRandom.current().nextLong(1L << 48);

    /** @param thread one thread, which owns this object's state */
    public TopicDirectory(
            int self, Broker broker, Network network, Supplier<Table> tables, ScheduledExecutorService thread) {
        this.self = self;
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
            deliver(managed.id(), managed);
        }
    }

    /** Its clients have probably gone elsewhere, and it will refuse their changes itself once it knows. */
    private boolean isFromEvictedNode(Directory.Manage manage) {
        Incarnation sender = Incarnation.ofLog(manage.senderLog());
        Table table = tables.get();
        return manage.senderLog() != 0 && sender.joinedAt() <= table.version() && !table.isLive(sender);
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
                orders,
                new Inquiry(new Deadline(timeout, System.nanoTime()), false, requester),
                Item::resultOfAllAttempts);
    }

    /** The same, for orders that do no harm if repeated, and whose caller doesn't care which attempt had an effect. */
    public CompletableFuture<List<TopicResult>> submitThroughFailover(
            List<TopicOrder> orders, long deadlineNanos, Requester requester) {
        return submit(
                orders, new Inquiry(new Deadline(SILENCE, deadlineNanos), true, requester), Item::resultOfLastAttempt);
    }

    /** The same, for edits of settings. Each counts once, however often it is sent. */
    public CompletableFuture<List<TopicResult>> submitEdits(
            List<TopicOrder> orders, long deadlineNanos, Requester requester) {
        return submit(
                orders, new Inquiry(new Deadline(SILENCE, deadlineNanos), true, requester), Item::resultOfAllAttempts);
    }

    private CompletableFuture<List<TopicResult>> submit(
            List<TopicOrder> orders, Inquiry inquiry, Function<Item, TopicResult> verdict) {
        List<Item> items = orders.stream().map(Item::new).toList();
        return CompletableFuture.completedFuture(items)
                .thenCompose(all -> askOwners(all, inquiry))
                .thenApply(done -> items.stream().map(verdict).toList());
    }

    private CompletableFuture<Void> askOwners(List<Item> items, Inquiry inquiry) {
        return mayBeSent(items, inquiry)
                .thenComposeAsync(
                        may -> may
                                ? askOnce(items, inquiry).thenCompose(done -> repeatWhatIsOpen(items, inquiry))
                                : all(List.of()),
                        thread);
    }

    private static CompletableFuture<Boolean> mayBeSent(List<Item> items, Inquiry inquiry) {
        return items.stream().anyMatch(item -> item.order.isChangeForClient())
                ? inquiry.requester().isStillWaiting()
                : CompletableFuture.completedFuture(true);
    }

    /** It doesn't wait for the other owners, or a silent one would use up the time. */
    private CompletableFuture<Void> useFirstTickets(List<Item> items, Inquiry inquiry) {
        List<Item> ready = items.stream().filter(Item::hasFirstTicket).toList();
        if (ready.isEmpty()) {
            return all(List.of());
        }
        ready.forEach(Item::prepareNextAttempt);
        return mayBeSent(ready, inquiry)
                .thenComposeAsync(may -> may ? askOnce(ready, inquiry) : all(List.of()), thread);
    }

    private CompletableFuture<Void> askOnce(List<Item> items, Inquiry inquiry) {
        Table table = tables.get();
        Map<Integer, List<Item>> byOwner = items.stream()
                .collect(Collectors.groupingBy(
                        item -> table.routeOf(item.order.partition().hash()).node()));
        List<CompletableFuture<Void>> questions = new ArrayList<>();
        byOwner.forEach((node, owned) -> {
            Member owner = table.member(node);
            if (owner == null || !owner.live()) {
                return;
            }
            questions.add(
                    owned.size() <= FEW_TOPICS
                            ? askOwner(owner, owned, inquiry).thenCompose(done -> useFirstTickets(owned, inquiry))
                            : askInTurns(owner, owned, inquiry));
        });
        return all(questions);
    }

    /** Each question joins the line when the one before it has left, so a wide request delays another by one question. */
    private CompletableFuture<Void> askInTurns(Member owner, List<Item> items, Inquiry inquiry) {
        if (items.isEmpty()) {
            return all(List.of());
        }
        List<Item> first = items.subList(0, Math.min(items.size(), TOPICS_PER_QUESTION));
        OwnerWindow.Turn turn = windows.computeIfAbsent(owner.id(), absent -> new OwnerWindow(thread))
                .join(first.size(), () -> isOver(owner, inquiry));
        // The client may have given up during the wait.
        CompletableFuture<Boolean> mayGo = turn.begun.isDone()
                ? turn.begun
                : turn.begun
                        .thenCompose(begun -> begun ? mayBeSent(first, inquiry) : turn.begun)
                        .thenApplyAsync(may -> may, thread);
        return mayGo.thenCompose(may -> {
            if (!may) {
                turn.end();
                return all(List.of());
            }
            CompletableFuture<Void> asked = askOwner(owner, first, inquiry)
                    .thenRun(turn::end)
                    .thenCompose(done -> useFirstTickets(first, inquiry));
            return all(List.of(asked, askInTurns(owner, items.subList(first.size(), items.size()), inquiry)));
        });
    }

    private boolean isOver(Member owner, Inquiry inquiry) {
        return inquiry.deadline().nanosLeft() <= 0 || !tables.get().isLive(owner.incarnation());
    }

    private CompletableFuture<Void> askOwner(Member owner, List<Item> items, Inquiry inquiry) {
        items.forEach(item -> item.result = TopicResult.UNKNOWN);
        List<TopicOrder> orders = items.stream().map(item -> item.order).toList();
        Member sender = tables.get().member(self);
        long senderLog = sender != null && sender.live() && orders.stream().anyMatch(TopicOrder::isChangeForClient)
                ? sender.incarnation().logId()
                : 0;
        Runnable onCopy = () -> items.forEach(Item::sentAgain);
        return ask(owner, id -> new Directory.Manage(id, orders, senderLog), inquiry, onCopy, answer -> {
            if (answer instanceof Directory.Managed managed && managed.results().size() == items.size()) {
                for (int i = 0; i < items.size(); i++) {
                    items.get(i).result = managed.results().get(i);
                }
                if (items.stream().anyMatch(item -> !item.isOpen() || item.hasFirstTicket())) {
                    inquiry.deadline().progressAtNanos = System.nanoTime();
                }
            }
        });
    }

    /** While there is time left, an order's fate is unknown only if its owner was deposed and can act on it no more. */
    private CompletableFuture<Void> repeatWhatIsOpen(List<Item> items, Inquiry inquiry) {
        List<Item> open = items.stream().filter(Item::isOpen).toList();
        if (open.isEmpty() || inquiry.deadline().nanosLeft() < 2 * RETRY_AFTER.toNanos()) {
            return all(List.of());
        }

        open.forEach(Item::prepareNextAttempt);

        CompletableFuture<Boolean> pause = new CompletableFuture<>();
        thread.schedule(() -> pause.complete(true), RETRY_AFTER.toNanos(), TimeUnit.NANOSECONDS);
        return pause.thenCompose(over -> askOwners(open, inquiry));
    }

    /** Completes when the node has answered or been evicted, or at the deadline. */
    private CompletableFuture<Void> ask(
            Member node,
            LongFunction<Directory> question,
            Inquiry inquiry,
            Runnable onCopy,
            Consumer<Directory> onAnswer) {
        long id = nextId++;
        CompletableFuture<Void> over = new CompletableFuture<>();
        unanswered.put(id, answer -> {
            onAnswer.accept(answer);
            over.complete(null);
        });
        Runnable send = () -> network.send(node.info().peer(), question.apply(id));
        Backoff resending = new Backoff();
        Runnable check = () -> {
            if (isOver(node, inquiry)) {
                unanswered.remove(id);
                over.complete(null);
            } else if (inquiry.mayResend() && resending.isDue(inquiry.deadline().progressAtNanos)) {
                // Under the same id, so that a slow owner's answer to the first copy still counts.
                onCopy.run();
                send.run();
            }
        };
        var timer = thread.scheduleWithFixedDelay(
                check, RETRY_AFTER.toNanos(), RETRY_AFTER.toNanos(), TimeUnit.NANOSECONDS);
        over.thenRun(() -> timer.cancel(false));
        send.run();
        return over;
    }

    private void deliver(long id, Directory answer) {
        if (!thread.isShutdown()) {
            thread.execute(() -> Optional.ofNullable(unanswered.remove(id)).ifPresent(asker -> asker.accept(answer)));
        }
    }

    private static CompletableFuture<Void> all(List<CompletableFuture<Void>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
    }
}
