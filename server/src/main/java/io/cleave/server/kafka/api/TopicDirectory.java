package io.cleave.server.kafka.api;

import io.cleave.core.node.Broker;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Asks topics' owners about them, and answers the other nodes' questions. Its futures always succeed, in time. */
public final class TopicDirectory {
    /** A client that lists a cluster of millions of topics gets this many. */
    private static final int MAX_LISTED = 10_000;

    /** Stands in a list for the topics left out. The protocol has no field for that, and no topic has such a name. */
    static final String AND_MORE = "(this list is incomplete)";

    /** Keeps each turn on an owner's thread short. */
    private static final int TOPICS_PER_QUESTION = 1024;

    private static final Duration RETRY_AFTER = Duration.ofMillis(50);

    private record Order(TopicAction action, long mark) {}

    private final Broker broker;
    private final Network network;
    private final Supplier<Table> tables;
    private final ScheduledExecutorService thread;
    private final Map<Long, Consumer<Directory>> unanswered = new HashMap<>();

    /** Starts anywhere, so that an answer meant for this process's previous run matches nothing. */
    private long nextId = ThreadLocalRandom.current().nextLong(1L << 48);

    /** @param thread one thread, which owns this object's state */
    public TopicDirectory(Broker broker, Network network, Supplier<Table> tables, ScheduledExecutorService thread) {
        this.broker = broker;
        this.network = network;
        this.tables = tables;
        this.thread = thread;
    }

    public void receive(Address from, Directory message) {
        if (message instanceof Directory.Manage manage
                && manage.topics().stream().allMatch(TopicNames::isLegal)) {
            broker.manage(
                    manage.action(),
                    manage.mark(),
                    manage.topics(),
                    outcomes -> network.send(from, new Directory.Managed(manage.id(), outcomes)));
        } else if (message instanceof Directory.ListTopics list) {
            broker.list(
                    Math.min(list.limit(), MAX_LISTED),
                    topics -> network.send(from, new Directory.Listed(list.id(), topics)));
        } else if (message instanceof Directory.Managed managed) {
            deliver(managed.id(), managed);
        } else if (message instanceof Directory.Listed listed) {
            deliver(listed.id(), listed);
        }
    }

    /** An outcome for each legal name: UNKNOWN if its owner didn't answer in time, NOT_OWNER if none was found. */
    CompletableFuture<Map<String, Outcome>> manage(
            TopicAction action, long mark, Collection<String> topics, Duration patience) {
        long deadlineNanos = System.nanoTime() + patience.toNanos();
        Map<String, Outcome> outcomes = new HashMap<>();
        return CompletableFuture.completedFuture(topics)
                .thenComposeAsync(all -> askOwners(new Order(action, mark), all, outcomes, deadlineNanos), thread)
                .thenApply(done -> outcomes);
    }

    /** Some topics, from the nodes that answer in time. */
    CompletableFuture<Set<String>> list(Duration patience) {
        long deadlineNanos = System.nanoTime() + patience.toNanos();
        Set<String> topics = new TreeSet<>();
        return CompletableFuture.completedFuture(tables.get())
                .thenComposeAsync(table -> askEveryNode(table, topics, deadlineNanos), thread)
                .thenApply(done -> topics);
    }

    private CompletableFuture<Void> askEveryNode(Table table, Set<String> topics, long deadlineNanos) {
        List<Member> live = table.members().stream().filter(Member::live).toList();
        // More than an even share, since topics needn't be spread evenly.
        int share = Math.min(MAX_LISTED, 1 + 4 * MAX_LISTED / Math.max(1, live.size()));
        Set<Member> silent = new HashSet<>(live);
        return all(live.stream()
                        .map(node -> ask(node, id -> new Directory.ListTopics(id, share), deadlineNanos, answer -> {
                            if (answer instanceof Directory.Listed listed) {
                                silent.remove(node);
                                add(listed.topics(), share, topics);
                            }
                        }))
                        .toList())
                .thenRun(() -> {
                    if (!silent.isEmpty() || mayBeBetweenOwners(table)) {
                        topics.add(AND_MORE);
                    }
                });
    }

    /** Whether some topics may have been served by nobody at the moments when the nodes were asked. */
    private boolean mayBeBetweenOwners(Table asked) {
        return tables.get().ringVersion() != asked.ringVersion()
                || asked.partitions().stream()
                        .anyMatch(partition -> !partition.isSettled() || !asked.isLive(partition.owner()));
    }

    private static void add(List<String> listed, int share, Set<String> topics) {
        int room = Math.max(0, MAX_LISTED - topics.size());
        listed.stream().limit(room).forEach(topics::add);
        if (listed.size() > room || listed.size() >= share) {
            topics.add(AND_MORE);
        }
    }

    private CompletableFuture<Void> askOwners(
            Order order, Collection<String> topics, Map<String, Outcome> outcomes, long deadlineNanos) {
        Table table = tables.get();
        Map<Integer, List<String>> byOwner = topics.stream()
                .collect(Collectors.groupingBy(
                        topic -> table.routeOf(TopicNames.hash(topic)).node()));
        List<CompletableFuture<Void>> questions = new ArrayList<>();
        byOwner.forEach((node, owned) -> {
            Member owner = table.member(node);
            if (owner == null || !owner.live()) {
                owned.forEach(topic -> outcomes.put(topic, Outcome.NOT_OWNER));
                return;
            }
            for (int from = 0; from < owned.size(); from += TOPICS_PER_QUESTION) {
                List<String> some = owned.subList(from, Math.min(owned.size(), from + TOPICS_PER_QUESTION));
                questions.add(askOwner(owner, order, List.copyOf(some), outcomes, deadlineNanos));
            }
        });
        return all(questions).thenCompose(done -> retryRefused(order, topics, outcomes, deadlineNanos));
    }

    private CompletableFuture<Void> askOwner(
            Member owner, Order order, List<String> topics, Map<String, Outcome> outcomes, long deadlineNanos) {
        topics.forEach(topic -> outcomes.put(topic, Outcome.UNKNOWN));
        return ask(
                owner, id -> new Directory.Manage(id, order.action(), order.mark(), topics), deadlineNanos, answer -> {
                    if (answer instanceof Directory.Managed managed
                            && managed.outcomes().size() == topics.size()) {
                        for (int i = 0; i < topics.size(); i++) {
                            outcomes.put(topics.get(i), managed.outcomes().get(i));
                        }
                    }
                });
    }

    /** A refusal did nothing, so it is safe to ask again once the route has settled. Silence isn't. */
    private CompletableFuture<Void> retryRefused(
            Order order, Collection<String> topics, Map<String, Outcome> outcomes, long deadlineNanos) {
        List<String> refused = topics.stream()
                .filter(topic -> outcomes.get(topic) == Outcome.NOT_OWNER)
                .toList();

        if (refused.isEmpty() || deadlineNanos - System.nanoTime() < 2 * RETRY_AFTER.toNanos()) {

            return all(List.of());
        }
        CompletableFuture<Boolean> pause = new CompletableFuture<>();
        thread.schedule(() -> pause.complete(true), RETRY_AFTER.toNanos(), TimeUnit.NANOSECONDS);
        return pause.thenCompose(over -> askOwners(order, refused, outcomes, deadlineNanos));
    }

    /** Completes when the node has answered, or at the deadline. */
    private CompletableFuture<Void> ask(
            Member node, LongFunction<Directory> question, long deadlineNanos, Consumer<Directory> onAnswer) {
        long id = nextId++;
        CompletableFuture<Void> over = new CompletableFuture<>();
        var timeout = thread.schedule(
                () -> {
                    unanswered.remove(id);
                    over.complete(null);
                },
                deadlineNanos - System.nanoTime(),
                TimeUnit.NANOSECONDS);
        unanswered.put(id, answer -> {
            timeout.cancel(false);
            onAnswer.accept(answer);
            over.complete(null);
        });
        network.send(node.info().peer(), question.apply(id));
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
