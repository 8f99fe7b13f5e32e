package io.cleave.server.kafka.topic;

import io.cleave.core.node.state.Broker;
import io.cleave.core.ordering.Change;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicInfo;
import io.cleave.server.kafka.common.Requester;
import io.cleave.server.kafka.common.TopicDirectory;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes topics by name, so that a request which comes late can't hit a topic begun after its retry was confirmed.
 *
 * <p>A request doesn't say how old it is, but it is younger than its connection. So all deletions go through one node,
 * the owner of {@link TopicNames#CONTROLLER}, which can then tell whether a retry may have come first:
 *
 * <ol>
 *   <li>The topic's owner says which life of the topic it has.
 *   <li>This node proves by a write to its log that it has been the controller ever since the connection began, and
 *       checks that no other connection has deleted the name since then. So that life is older than any retry.
 *   <li>The owner deletes the topic if it still has that life, so it doesn't matter how late this step comes.
 * </ol>
 */
public final class Controller {
    private static final int MAX_REMEMBERED_NAMES = 1 << 16;
    private static final int MAX_STAMPS = 1 << 14;

    /** Doubles with each round. It starts short, since a silent owner will soon have an heir. */
    private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(1);

    /** @param doubted the topics that were left alone because the request may be an old one */
    record Result(Map<PartitionRef, TopicResult> results, Set<PartitionRef> doubted) {}

    private final int self;
    private final Broker broker;
    private final TopicDirectory directory;
    private final Supplier<Table> tables;
    private final Executor thread;
    private final RecentDeletions recent = new RecentDeletions(MAX_REMEMBERED_NAMES);
    private final IssuedStamps stamps = new IssuedStamps(MAX_STAMPS);

    private long seatEpoch;

    /** @param thread one thread, which owns this object's state */
    public Controller(int self, Broker broker, TopicDirectory directory, Supplier<Table> tables, Executor thread) {
        this.self = self;
        this.broker = broker;
        this.directory = directory;
        this.tables = tables;
        this.thread = thread;
    }

    /** The partition whose owner is the controller. */
    public static Optional<Partition> seatIn(Table table) {
        return table.partitions().isEmpty()
                ? Optional.empty()
                : Optional.of(table.partitionOf(TopicNames.hash(TopicNames.CONTROLLER)));
    }

    /** For any thread, before a new connection gets its first answer. */
    public Caller newCaller() {
        Table table = tables.get();
        return new Caller(ownSeatIn(table).isPresent(), table.ringVersion(), recent.count());
    }

    /** For any thread. Stands for a connection that begins now, so that a gateway can open it when a client needs it. */
    OptionalLong newStamp(String token) {
        Caller now = newCaller();
        if (!now.metTheController) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(stamps.issue(token, now));
    }

    /** For any thread. Says whether the caller now counts as old as the stamp. */
    boolean backdate(Caller caller, long stamp) {
        Caller then = stamps.find(caller.token, stamp);
        if (then != null) {
            caller.backdateTo(then);
        }
        return then != null;
    }

    /** For one thread. Runs the task if this node has got or lost the seat, so that no open connection can delete here. */
    public void tableChanged(Table table, Runnable ifSeatChanged) {
        long before = seatEpoch;
        seatEpoch = ownSeatIn(table).map(Partition::epoch).orElse(0L);
        if (seatEpoch != before) {
            ifSeatChanged.run();
        }
    }

    /** For any thread. Whether clients are sent to another node with their deletions. */
    boolean isElsewhere() {
        return seatIn(tables.get()).filter(seat -> seat.owner().node() != self).isPresent();
    }

    /** Until the partition is settled, its source may still be confirming deletions. */
    private Optional<Partition> ownSeatIn(Table table) {
        return seatIn(table).filter(seat -> seat.owner().node() == self && seat.isSettled());
    }

    CompletableFuture<Result> delete(Caller caller, List<PartitionRef> topics, Duration timeout, Requester requester) {
        Deletion deletion = new Deletion(caller, requester, topics, System.nanoTime() + timeout.toNanos());
        if (caller.metTheController) {
            deletion.find(FIRST_TIMEOUT);
        } else {
            deletion.doubt();
        }
        return deletion.result;
    }

    /** One request. It goes round the three steps until each topic is dealt with, or time is up. */
    private final class Deletion {
        final CompletableFuture<Result> result = new CompletableFuture<>();
        private final Caller caller;
        private final Requester requester;
        private final long deadlineNanos;
        private final Set<PartitionRef> toFind;

        /** The lives that have passed the second step, and may not have gone yet. No later life may take their place. */
        private final Map<PartitionRef, TopicInfo> toDelete = new HashMap<>();

        private final Map<PartitionRef, TopicResult> results = new HashMap<>();

        Deletion(Caller caller, Requester requester, List<PartitionRef> topics, long deadlineNanos) {
            this.caller = caller;
            this.requester = requester;
            this.deadlineNanos = deadlineNanos;
            toFind = new HashSet<>(topics);
            topics.forEach(topic -> results.put(topic, TopicResult.NOT_OWNER));
        }

        void find(Duration timeout) {
            List<PartitionRef> topics = List.copyOf(toFind);
            var unused = directory
                    .submit(
                            topics.stream()
                                    .map(topic -> TopicOrder.of(TopicAction.CHECK, topic)
                                            .askedBy(requester.asking(Change.Kind.DELETION)))
                                    .toList(),
                            timeout)
                    .thenCompose(found -> isStillTheController()
                            .thenCompose(proved ->
                                    proved ? requester.isStillWaiting() : CompletableFuture.completedFuture(false))
                            .thenAcceptAsync(proved -> check(proved, topics, found, timeout), thread))
                    .exceptionally(this::fail);
        }

        /** A look on the connection's first ring is refused if the name has changed owner since. */
        private CompletableFuture<Boolean> isStillTheController() {
            CompletableFuture<Outcome> seen = new CompletableFuture<>();
            broker.readState(
                    caller.ringVersion,
                    System.nanoTime(),
                    List.of(PartitionRef.named(TopicNames.CONTROLLER)),
                    sightings -> seen.complete(sightings.get(0).outcome()));
            return seen.thenApply(outcome -> outcome == Outcome.OK || outcome == Outcome.NO_SUCH_TOPIC);
        }

        private void check(boolean proved, List<PartitionRef> topics, List<TopicResult> found, Duration timeout) {
            boolean mayBeLate = IntStream.range(0, topics.size())
                    .anyMatch(i -> found.get(i).topic() != null && recent.mayHaveOvertaken(caller, topics.get(i)));
            if (!proved || mayBeLate) {
                doubt();
                return;
            }
            for (int i = 0; i < topics.size(); i++) {
                PartitionRef topic = topics.get(i);
                TopicInfo life = found.get(i).topic();
                if (life != null) {
                    toDelete.put(topic, life);
                    results.put(topic, TopicResult.of(Outcome.UNKNOWN, life));
                } else if (found.get(i).outcome() == Outcome.NO_SUCH_TOPIC) {
                    results.put(topic, found.get(i));
                } else {
                    continue;
                }
                // To a client that is retrying, "no such topic" is a confirmation too.
                if (life == null) {
                    recent.addMissing(topic, caller);
                } else {
                    recent.add(topic, caller);
                }
                toFind.remove(topic);
            }
            delete(timeout);
        }

        private void delete(Duration timeout) {
            List<Map.Entry<PartitionRef, TopicInfo>> lives =
                    toDelete.entrySet().stream().map(Map.Entry::copyOf).toList();
            List<TopicOrder> orders = lives.stream()
                    .map(life ->
                            TopicOrder.of(TopicAction.DELETE, life.getValue().partition(0)))
                    .toList();
            // These lives were read while the client still waited, so their deletion is harmless however late.
            var unused = directory
                    .submit(orders, timeout, () -> CompletableFuture.completedFuture(true))
                    .thenAcceptAsync(
                            deleted -> {
                                for (int i = 0; i < lives.size(); i++) {
                                    // If that life has gone by now, an earlier order of ours was carried out, or might
                                    // as well have been.
                                    if (deleted.get(i).isDecided()) {
                                        toDelete.remove(lives.get(i).getKey());
                                        results.put(
                                                lives.get(i).getKey(),
                                                TopicResult.of(
                                                        Outcome.OK, lives.get(i).getValue()));
                                    }
                                }
                                if ((toFind.isEmpty() && toDelete.isEmpty())
                                        || deadlineNanos - System.nanoTime() <= 0) {
                                    result.complete(new Result(results, Set.of()));
                                } else if (toFind.isEmpty()) {
                                    delete(timeout.multipliedBy(2));
                                } else {
                                    find(timeout.multipliedBy(2));
                                }
                            },
                            thread)
                    .exceptionally(this::fail);
        }

        private @Nullable Void fail(Throwable cause) {
            result.completeExceptionally(cause);
            return null;
        }

        void doubt() {
            result.complete(new Result(results, toFind));
        }
    }
}
