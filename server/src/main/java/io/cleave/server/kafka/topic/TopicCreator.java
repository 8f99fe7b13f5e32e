package io.cleave.server.kafka.topic;

import io.cleave.core.ordering.Asker;
import io.cleave.core.ordering.Change.Kind;
import io.cleave.core.ordering.OwnerClock;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicInfo;
import io.cleave.core.topic.settings.TopicSettings;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.common.Requester;
import io.cleave.server.kafka.common.TopicDirectory;
import io.cleave.server.kafka.common.TopicIds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.ToIntFunction;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Creates and grows topics for clients. Such a change is never taken back, so the owners of the new partitions are
 * first asked whether they could hold them. The owner of partition 0 then does the work, and this only waits for it.
 */
public final class TopicCreator {
    /** As in Kafka. Partitions 0 don't count, since the size of a request bounds those. */
    private static final int MAX_PARTITIONS_PER_REQUEST = 10_000;

    private static final int MIN_TIMEOUT_MS = 2_000;
    private static final int MAX_TIMEOUT_MS = 10_000;

    private static final Refusal BAD_COUNT =
            new Refusal(Errors.INVALID_PARTITIONS, "a topic has 1 to " + TopicNames.MAX_PARTITIONS + " partitions");
    private static final Refusal TOO_MANY_AT_ONCE = new Refusal(
            Errors.POLICY_VIOLATION, "one request may add " + MAX_PARTITIONS_PER_REQUEST + " partitions at most");

    /** One topic of a request, on its way through the steps. It leaves them when it is refused. */
    public static final class Change {
        private final String topic;
        private final int count;
        private final TopicSettings settings;
        private @Nullable Refusal refusal;
        private @Nullable TopicInfo found;
        private OwnerClock clock = OwnerClock.NONE;

        /** @param objection what is wrong with the rest of the topic's entry, if anything */
        public Change(String topic, int count, @Nullable Refusal objection) {
            this(topic, count, TopicSettings.NONE, objection);
        }

        public Change(String topic, int count, TopicSettings settings, @Nullable Refusal objection) {
            this.settings = settings;
            this.topic = topic;
            this.count = count;
            refusal = count < 1 || count > TopicNames.MAX_PARTITIONS ? BAD_COUNT : objection;
            refuse(Refusal.ofName(topic, 0));
        }

        public String topic() {
            return topic;
        }

        public int count() {
            return count;
        }

        public TopicSettings settings() {
            return settings;
        }

        /** Null for success. */
        public @Nullable Refusal refusal() {
            return refusal;
        }

        /** Zero unless the topic was created. */
        public Uuid id() {
            return found == null ? Uuid.ZERO_UUID : TopicIds.toUuid(found.id());
        }

        private void refuse(@Nullable Refusal reason) {
            refusal = refusal == null ? reason : refusal;
        }

        private void take(TopicResult result) {
            refuse(Refusal.ofOrder(result.outcome()));
            found = result.topic();
        }

        private PartitionRef first() {
            return found == null ? PartitionRef.named(topic) : found.partition(0);
        }

        private int firstNew() {
            return found == null ? 1 : found.partitions();
        }
    }

    private final TopicDirectory directory;

    public TopicCreator(TopicDirectory directory) {
        this.directory = directory;
    }

    public static Duration timeout(int timeoutMs) {
        return Duration.ofMillis(Math.max(MIN_TIMEOUT_MS, Math.min(timeoutMs, MAX_TIMEOUT_MS)));
    }

    /** How many topics and partitions may be asked about at once for these changes. */
    static long entriesOf(Collection<Change> changes) {
        long added = changes.stream()
                .filter(change -> change.refusal == null)
                .mapToLong(change -> change.count - 1)
                .sum();
        return changes.size() + Math.min(added, MAX_PARTITIONS_PER_REQUEST);
    }

    /** When the future completes, each change says how it ended. */
    public CompletableFuture<Void> create(
            List<Change> changes, boolean validateOnly, Duration timeout, Requester requester) {
        Asker asker = validateOnly ? null : requester.asking(Kind.CREATION);
        // A topic that exists must be told so, whether or not there would be room for it.
        List<Change> toCheck = changes.stream()
                .filter(change -> validateOnly || change.count > 1)
                .toList();
        CompletableFuture<Void> tried = ask(
                        TopicAction.CHECK, toCheck, change -> 1, timeout, requester, asker, (change, result) -> {
                            if (result.outcome() != Outcome.NO_SUCH_TOPIC) {
                                change.refuse(Refusal.ofOrder(
                                        result.outcome() == Outcome.OK ? Outcome.ALREADY_EXISTS : readOutcome(result)));
                            }
                        })
                .thenCompose(done -> tryPartitions(changes, timeout));
        return validateOnly
                ? tried
                : tried.thenCompose(done -> ask(
                                TopicAction.CREATE,
                                changes,
                                Change::count,
                                timeout,
                                requester,
                                asker,
                                (change, result) -> {
                                    // Somebody else has created and deleted the topic since the request came.
                                    change.refuse(
                                            result.outcome() == Outcome.NO_SUCH_TOPIC
                                                    ? Refusal.ofOrder(Outcome.ALREADY_EXISTS)
                                                    : null);
                                    change.take(result);
                                }))
                        .thenCompose(done -> awaitPartitions(changes, timeout));
    }

    /** The same, for adding partitions to topics. */
    public CompletableFuture<Void> grow(
            List<Change> changes, boolean validateOnly, Duration timeout, Requester requester) {
        Asker asker = validateOnly ? null : requester.asking(Kind.GROWTH);
        CompletableFuture<Void> tried = ask(
                        TopicAction.CHECK, changes, change -> 1, timeout, requester, asker, (change, result) -> {
                            change.take(new TopicResult(readOutcome(result), result.topic(), 0, result.settings()));
                            change.refuse(change.firstNew() < change.count ? null : noGrowth(change));
                        })
                .thenCompose(done -> tryPartitions(changes, timeout));
        return validateOnly
                ? tried
                : tried.thenCompose(done -> ask(
                                TopicAction.GROW,
                                changes,
                                Change::count,
                                timeout,
                                requester,
                                asker,
                                (change, result) -> {
                                    change.refuse(result.outcome() == Outcome.ALREADY_EXISTS ? noGrowth(change) : null);
                                    change.take(result);
                                }))
                        .thenCompose(done -> awaitPartitions(changes, timeout));
    }

    private static Refusal noGrowth(Change change) {
        return new Refusal(
                Errors.INVALID_PARTITIONS,
                "the topic already has, or is getting, at least " + change.count + " partitions");
    }

    /** A question that went unanswered has changed nothing. */
    private static Outcome readOutcome(TopicResult result) {
        return result.outcome() == Outcome.UNKNOWN ? Outcome.NOT_OWNER : result.outcome();
    }

    private CompletableFuture<Void> tryPartitions(List<Change> changes, Duration timeout) {
        List<Change> askers = new ArrayList<>();
        List<TopicOrder> trials = new ArrayList<>();
        for (Change change : stillOpen(changes)) {
            if (trials.size() + change.count - change.firstNew() > MAX_PARTITIONS_PER_REQUEST) {
                change.refuse(TOO_MANY_AT_ONCE);
                continue;
            }
            for (int index = change.firstNew(); index < change.count; index++) {
                askers.add(change);
                trials.add(TopicOrder.of(TopicAction.PREPARE_PARTITION, PartitionRef.named(change.topic, index)));
            }
        }
        return query(trials, timeout).thenAccept(results -> {
            for (int i = 0; i < results.size(); i++) {
                if (results.get(i).outcome() != Outcome.ALREADY_EXISTS) {
                    askers.get(i).refuse(Refusal.ofOrder(readOutcome(results.get(i))));
                }
            }
        });
    }

    /** A topic that has gone by now was deleted after the change was accepted. */
    private CompletableFuture<Void> awaitPartitions(List<Change> changes, Duration timeout) {
        List<Change> unfinished = stillOpen(changes).stream()
                .filter(change -> change.firstNew() < change.count)
                .toList();
        List<TopicOrder> checks = unfinished.stream()
                .map(change -> TopicOrder.of(TopicAction.CHECK, change.first(), change.count))
                .toList();
        return query(checks, timeout).thenAccept(results -> {
            for (int i = 0; i < results.size(); i++) {
                unfinished.get(i).refuse(results.get(i).isDecided() ? null : Refusal.ofOrder(Outcome.PENDING));
            }
        });
    }

    private CompletableFuture<Void> ask(
            TopicAction action,
            List<Change> changes,
            ToIntFunction<Change> count,
            Duration timeout,
            Requester requester,
            @Nullable Asker asker,
            BiConsumer<Change, TopicResult> onResult) {
        List<Change> open = stillOpen(changes);
        List<TopicOrder> orders = open.stream()
                .map(change -> TopicOrder.of(action, change.first(), count.applyAsInt(change))
                        .with(change.settings)
                        .askedBy(asker == null ? null : asker.knowing(change.clock)))
                .toList();
        var answered =
                action == TopicAction.CHECK ? query(orders, timeout) : directory.submit(orders, timeout, requester);
        return answered.thenAccept(results -> {
            for (int i = 0; i < results.size(); i++) {
                open.get(i).clock = results.get(i).clock();
                onResult.accept(open.get(i), results.get(i));
            }
        });
    }

    /** For orders that change nothing. */
    private CompletableFuture<List<TopicResult>> query(List<TopicOrder> orders, Duration timeout) {
        return directory.submitThroughFailover(orders, System.nanoTime() + timeout.toNanos());
    }

    private static List<Change> stillOpen(List<Change> changes) {
        return changes.stream().filter(change -> change.refusal == null).toList();
    }
}
