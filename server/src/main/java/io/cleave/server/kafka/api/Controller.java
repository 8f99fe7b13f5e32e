package io.cleave.server.kafka.api;

import io.cleave.core.node.Broker;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicAction;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * Deletes topics by name, so that a request which comes late can't hit a topic begun after its retry was confirmed.
 *
 * <p>A request doesn't say how old it is, but it is younger than its connection. So all deletions go through one node,
 * the owner of {@link TopicNames#CONTROLLER}, which can then tell whether a retry may have come first:
 *
 * <ol>
 *   <li>The topic's owner marks it.
 *   <li>This node proves by a write to its log that it has been the controller ever since the connection began, and
 *       checks that no other connection has deleted the name since then. So the marked topic is older than any retry.
 *   <li>The owner deletes the topic if it still has the mark, so it doesn't matter how late this step comes.
 * </ol>
 */
public final class Controller {
    private static final int MAX_REMEMBERED_NAMES = 1 << 16;

    /** Doubles with each round. It starts short, since a silent owner will soon have an heir. */
    private static final Duration FIRST_PATIENCE = Duration.ofSeconds(1);

    /** @param doubted the topics that were left alone because the request may be an old one */
    record Result(Map<String, Outcome> outcomes, Set<String> doubted) {}

    private final int self;
    private final Broker broker;
    private final TopicDirectory directory;
    private final Supplier<Table> tables;
    private final Executor thread;
    private final RecentDeletions recent = new RecentDeletions(MAX_REMEMBERED_NAMES);

    /** @param thread one thread, which owns this object's state */
    public Controller(int self, Broker broker, TopicDirectory directory, Supplier<Table> tables, Executor thread) {
        this.self = self;
        this.broker = broker;
        this.directory = directory;
        this.tables = tables;
        this.thread = thread;
    }

    /** The partition whose owner is the controller. */
    static Optional<Partition> seatIn(Table table) {
        return table.partitions().isEmpty()
                ? Optional.empty()
                : Optional.of(table.partitionOf(TopicNames.hash(TopicNames.CONTROLLER)));
    }

    /** For any thread, before a new connection gets its first answer. */
    public Caller newCaller() {
        Table table = tables.get();
        // Until the partition is settled, its giver may still be confirming deletions.
        boolean seated = seatIn(table)
                .filter(seat -> seat.owner().node() == self && seat.isSettled())
                .isPresent();
        return new Caller(seated, table.ringVersion(), recent.count());
    }

    CompletableFuture<Result> delete(Caller caller, List<String> topics, Duration patience) {
        Deletion deletion = new Deletion(caller, topics, System.nanoTime() + patience.toNanos());
        if (caller.metTheController) {
            deletion.mark(FIRST_PATIENCE);
        } else {
            deletion.doubt();
        }
        return deletion.result;
    }

    /** One request. It goes round the three steps until each topic is dealt with, or time is up. */
    private final class Deletion {
        final CompletableFuture<Result> result = new CompletableFuture<>();
        private final Caller caller;
        private final long deadlineNanos;
        private final Set<String> left;
        private final Map<String, Outcome> outcomes = new HashMap<>();

        Deletion(Caller caller, List<String> topics, long deadlineNanos) {
            this.caller = caller;
            this.deadlineNanos = deadlineNanos;
            left = new HashSet<>(topics);
            topics.forEach(topic -> outcomes.put(topic, Outcome.NOT_OWNER));
        }

        void mark(Duration patience) {
            long mark = ThreadLocalRandom.current().nextLong(Topic.NO_MARK + 1, Long.MAX_VALUE);
            directory
                    .manage(TopicAction.MARK, mark, List.copyOf(left), patience)
                    .thenAccept(found -> isStillTheController()
                            .thenAcceptAsync(proved -> check(proved, found, mark, patience), thread));
        }

        /** A look on the connection's first ring is refused if the name has changed owner since. */
        private CompletableFuture<Boolean> isStillTheController() {
            CompletableFuture<Outcome> seen = new CompletableFuture<>();
            broker.look(
                    caller.ringVersion,
                    System.nanoTime(),
                    List.of(TopicNames.CONTROLLER),
                    sightings -> seen.complete(sightings.get(0).outcome()));
            return seen.thenApply(outcome -> outcome == Outcome.OK || outcome == Outcome.NO_SUCH_TOPIC);
        }

        private void check(boolean proved, Map<String, Outcome> found, long mark, Duration patience) {
            List<String> marked = left.stream()
                    .filter(topic -> found.get(topic) == Outcome.OK)
                    .toList();
            if (!proved || marked.stream().anyMatch(topic -> recent.mayHaveOvertaken(caller, topic))) {
                doubt();
                return;
            }
            marked.forEach(topic -> recent.add(topic, caller));
            found.forEach((topic, outcome) -> {
                // To a client that is retrying, "no such topic" is a confirmation too.
                if (outcome == Outcome.NO_SUCH_TOPIC) {
                    recent.add(topic, caller);
                    note(topic, outcome);
                }
            });
            directory
                    .manage(TopicAction.DELETE, mark, marked, patience)
                    .thenAcceptAsync(
                            deleted -> {
                                deleted.forEach(this::note);
                                if (left.isEmpty() || deadlineNanos - System.nanoTime() <= 0) {
                                    result.complete(new Result(outcomes, Set.of()));
                                } else {
                                    mark(patience.multipliedBy(2));
                                }
                            },
                            thread);
        }

        private void note(String topic, Outcome outcome) {
            if (outcome == Outcome.OK || outcome == Outcome.NO_SUCH_TOPIC) {
                left.remove(topic);
                // If it has gone after an order of ours that went unanswered, that order was carried out.
                outcomes.put(topic, outcomes.get(topic) == Outcome.UNKNOWN ? Outcome.OK : outcome);
            } else if (outcome == Outcome.UNKNOWN) {
                outcomes.put(topic, outcome);
            }
        }

        void doubt() {
            result.complete(new Result(outcomes, left));
        }
    }
}
