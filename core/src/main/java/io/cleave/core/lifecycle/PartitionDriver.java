package io.cleave.core.lifecycle;

import io.cleave.core.Clock;
import io.cleave.core.ordering.Asker;
import io.cleave.core.ordering.ChangeRecord;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Network;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Partitioning;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.settings.TopicSettings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finishes the changes that topics' partitions 0 have recorded, by having the other partitions created, configured or deleted.
 * It runs at the owner of partition 0 and stores no progress. Every step can be repeated, so a new owner starts again.
 *
 * <p>A partition is created in three steps, so that no delayed order can create it after the topic's deletion:
 *
 * <ol>
 *   <li>Its owner issues a {@linkplain CreationTokens token}.
 *   <li>This node proves by a write to its log that it still owns partition 0, and that no deletion has begun.
 *   <li>The owner creates the partition if the token is still valid. Any deletion began after step 2, and so revokes it.
 * </ol>
 */
public final class PartitionDriver {
    /** What it needs of the node. */
    public interface Owner {
        Table table();

        /** Some may be in ranges that aren't served here any more. */
        Collection<Topic> changingTopics();

        /** The partition, if this node serves it now. */
        @Nullable
        Topic served(PartitionRef first);

        /** Runs the task once a log write that begins after now is durable, and so never if this node has been deposed. */
        void afterConfirmation(Runnable task);

        /** Every partition exists, and has the settings. That may begin a further change. */
        void finish(Topic first);

        /** No other partition is left. */
        void finishDeleting(Topic doomed);
    }

    private static final long ROUND_NANOS = Duration.ofMillis(100).toNanos();
    private static final long TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    /** Bounds the messages and the log records that one node causes at a time. */
    private static final int MAX_PARTITIONS_IN_FLIGHT = 2 * TopicNames.MAX_PARTITIONS;

    /** One change to one topic. */
    private static final class Job {
        final PartitionRef first;
        final Partitioning change;
        final TopicSettings settings;

        /** Who asked for the deletion, so that the other partitions can refuse that client's older changes too. */
        final @Nullable Asker deleter;

        /** The partitions that are still to be created, configured or deleted. */
        final BitSet left = new BitSet();

        int openAttempts;
        boolean queued;

        Job(Topic topic) {
            first = topic.ref();
            ChangeRecord changes = topic.partitioning().deleting() ? topic.changes() : null;
            deleter = changes == null ? null : changes.lastDeleter().orElse(null);
            change = topic.partitioning();
            settings = change.deleting() ? TopicSettings.NONE : topic.settings();
            // Growth visits the older partitions too, and so replaces any that an operator has accepted as lost.
            left.set(1, change.target());
        }
    }

    /** A job's dealings with one node. It has one question out at a time. */
    private static final class Attempt {
        final Job job;
        final Address node;
        final int size;
        final long deadlineNanos;
        List<TopicOrder> asked = List.of();

        Attempt(Job job, Address node, int size, long deadlineNanos) {
            this.job = job;
            this.node = node;
            this.size = size;
            this.deadlineNanos = deadlineNanos;
        }
    }

    private final Owner owner;
    private final Network network;
    private final Clock clock;
    private final RandomGenerator random;
    private final Map<PartitionRef, Job> jobs = new TreeMap<>();

    /** Jobs take turns, so that one whose node is down doesn't hold up the others. */
    private final Queue<Job> queue = new ArrayDeque<>();

    /** By a random id, which is negative and even. */
    private final Map<Long, Attempt> attempts = new LinkedHashMap<>();

    private int partitionsInFlight;
    private long nextRoundNanos = Long.MIN_VALUE;

    public PartitionDriver(Owner owner, Network network, Clock clock, RandomGenerator random) {
        this.owner = owner;
        this.network = network;
        this.clock = clock;
        this.random = random;
    }

    /** Whether the answer is a driver's. Others who ask in the same process use positive ids. */
    public static boolean isForDriver(Directory.Managed answer) {
        return answer.id() < 0;
    }

    /** A change has just been recorded. */
    public void wake() {
        if (queue.isEmpty()) {
            nextRoundNanos = Long.MIN_VALUE;
        }
    }

    /** Does what is due, and returns when to be called again. */
    public long step() {
        if (jobs.isEmpty() && attempts.isEmpty() && owner.changingTopics().isEmpty()) {
            return Long.MAX_VALUE;
        }
        long now = clock.nanos();
        if (now >= nextRoundNanos) {
            nextRoundNanos = now + ROUND_NANOS;
            attempts.entrySet().stream()
                    .filter(each -> now >= each.getValue().deadlineNanos)
                    .map(Map.Entry::getKey)
                    .toList()
                    .forEach(this::end);
            findJobs();
        }
        while (!queue.isEmpty() && partitionsInFlight < MAX_PARTITIONS_IN_FLIGHT) {
            Job job = queue.remove();
            job.queued = false;
            if (isCurrent(job)) {
                start(job, now);
            }
        }
        return nextRoundNanos;
    }

    public void receive(Directory.Managed answer) {
        long id = answer.id() & ~1L;
        Attempt attempt = attempts.get(id);
        if (attempt == null
                || attempt.asked.size() != answer.results().size()
                || questionId(id, attempt) != answer.id()) {
            return;
        }
        List<TopicOrder> creations = new ArrayList<>();
        for (int i = 0; i < attempt.asked.size(); i++) {
            TopicOrder order = attempt.asked.get(i);
            TopicResult result = answer.results().get(i);
            if (order.action() == TopicAction.PREPARE_PARTITION && result.outcome() == Outcome.OK) {
                creations.add(new TopicOrder(
                        TopicAction.CREATE_PARTITION, order.partition(), 1, result.token(), order.settings()));
            } else if (isDone(order.action(), result.outcome())) {
                attempt.job.left.clear(order.partition().index());
            }
        }
        if (creations.isEmpty()) {
            end(id);
        } else {
            confirmAndAsk(id, attempt, creations);
        }
    }

    private static boolean isDone(TopicAction action, Outcome outcome) {
        return outcome == Outcome.OK
                || outcome == (action == TopicAction.DELETE ? Outcome.NO_SUCH_TOPIC : Outcome.ALREADY_EXISTS);
    }

    private void findJobs() {
        jobs.values().removeIf(job -> !isCurrent(job));
        for (Topic topic : owner.changingTopics()) {
            Job job = owner.served(topic.ref()) == null
                    ? null
                    : jobs.computeIfAbsent(topic.ref(), absent -> new Job(topic));
            if (job != null && !job.queued && job.openAttempts == 0) {
                job.queued = true;
                queue.add(job);
            }
        }
    }

    private boolean isCurrent(Job job) {
        Topic topic = owner.served(job.first);
        return topic != null && topic.partitioning().equals(job.change);
    }

    private void start(Job job, long now) {
        TopicAction action = job.change.deleting() ? TopicAction.DELETE : TopicAction.PREPARE_PARTITION;
        Table table = owner.table();
        Map<Integer, List<TopicOrder>> byNode = job.left.stream()
                .mapToObj(index -> TopicOrder.of(action, job.first.sibling(index))
                        .with(job.settings)
                        .askedBy(job.deleter))
                .collect(Collectors.groupingBy(
                        order -> table.routeOf(order.partition().hash()).node(), TreeMap::new, Collectors.toList()));
        byNode.forEach((node, orders) -> {
            Member member = table.member(node);
            if (member != null && member.live()) {
                long id = random.nextLong(Long.MIN_VALUE, 0) & ~1L;
                Attempt attempt = new Attempt(job, member.info().peer(), orders.size(), now + TIMEOUT_NANOS);
                attempts.put(id, attempt);
                job.openAttempts++;
                partitionsInFlight += attempt.size;
                confirmAndAsk(id, attempt, orders);
            }
        });
        finishIfDone(job);
    }

    /** The wait also keeps orders from being sent for a change that isn't durable yet. */
    private void confirmAndAsk(long id, Attempt attempt, List<TopicOrder> orders) {
        if (!isCurrent(attempt.job)) {
            end(id);
            return;
        }
        attempt.asked = orders;
        Directory.Manage question = new Directory.Manage(questionId(id, attempt), orders);
        owner.afterConfirmation(() -> network.send(attempt.node, question));
    }

    /** The lowest bit tells the answer to a creation from a repeated answer to its preparation. */
    private static long questionId(long id, Attempt attempt) {
        return attempt.asked.get(0).action() == TopicAction.CREATE_PARTITION ? id | 1 : id;
    }

    private void end(long id) {
        Attempt attempt = Objects.requireNonNull(attempts.remove(id));
        partitionsInFlight -= attempt.size;
        attempt.job.openAttempts--;
        finishIfDone(attempt.job);
    }

    private void finishIfDone(Job job) {
        if (!job.left.isEmpty() || !isCurrent(job)) {
            return;
        }
        Topic topic = Objects.requireNonNull(owner.served(job.first));
        if (job.change.deleting()) {
            owner.finishDeleting(topic);
        } else {
            owner.finish(topic);
        }
    }
}
