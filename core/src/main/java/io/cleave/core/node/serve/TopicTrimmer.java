package io.cleave.core.node.serve;

import io.cleave.core.Clock;
import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.PartitionPage;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicStateResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves topics' starts forward, on request or by their own retention. Each change writes the
 * topic's whole metadata, so checkpoints, hand-overs and failovers carry it like any other.
 */
public final class TopicTrimmer {
    private static final long SWEEP_STEP_NANOS = Duration.ofMillis(100).toNanos();
    private static final int TOPICS_PER_SWEEP_STEP = 2048;

    private final OwnerState state;
    private final RequestHandler handler;
    private final TopicStore store;
    private final Clock clock;
    private final TopicOrdering ordering;

    private long sweptAtNanos;
    private long nextHash = Long.MIN_VALUE;

    public TopicTrimmer(
            OwnerState state, RequestHandler handler, TopicStore store, TopicOrdering ordering, Clock clock) {
        this.store = store;
        this.state = state;
        this.handler = handler;
        this.clock = clock;
        this.ordering = ordering;
        sweptAtNanos = clock.nanos();
    }

    public void deleteRecords(
            long ringVersion, List<RecordDeletion> deletions, Consumer<List<TopicStateResult>> answer) {
        handler.submit(new ClientRequest<>(ringVersion, clock.nanos(), deletions, RequestHandler.REFUSED_LOOK, answer) {
            @Override
            long hashOf(RecordDeletion deletion) {
                return deletion.partition().hash();
            }

            @Override
            TopicStateResult serve(RecordDeletion deletion, LocalPartition local) {
                Topic found = store.find(deletion.partition());
                Topic topic = found == null || found.partitioning().deleting() ? null : found;
                return ordering.trim(deletion, topic, () -> apply(deletion, topic));
            }

            @Override
            TopicStateResult deposed() {
                return new TopicStateResult(Outcome.UNKNOWN, null);
            }
        });
    }

    /** The partitions that are served here, from a hash on. It proves nothing, so it is only for statistics. */
    public PartitionPage partitionsFrom(long firstHash) {
        List<PartitionRef> found = new ArrayList<>();
        int[] visited = {0};
        long through = state.topics.scan(new HashRange(firstHash, Long.MAX_VALUE), 0, (item, stamp) -> {
            if (item instanceof Topic topic && !topic.isDeleted() && isServed(topic)) {
                found.add(topic.ref());
            }
            return ++visited[0] < TOPICS_PER_SWEEP_STEP;
        });
        return new PartitionPage(found, through);
    }

    /**
     * Applies topics' own retention, to a share of the topics at a time. Heartbeats wake the node often enough for that.
     * Full disks are left alone, since a later start frees no space.
     */
    public void step() {
        long now = clock.nanos();
        if (now - sweptAtNanos < SWEEP_STEP_NANOS || !state.topics.mayHaveOwnRetention() || handler.isStalled()) {
            return;
        }
        sweptAtNanos = now;
        if (state.log.isOutOfSpace()) {
            return;
        }
        long wallMillis = clock.wallMillis();
        for (Topic topic : nextToSweep()) {
            if (isServed(topic) && !store.awaitsPartitionZero(topic) && topic.applyRetention(now, wallMillis)) {
                store.replaceWith(topic);
            }
        }
    }

    private boolean isServed(Topic topic) {
        LocalPartition local = state.partitionOf(topic.hash());
        return local != null && local.isServing();
    }

    private List<Topic> nextToSweep() {
        List<Topic> found = new ArrayList<>();
        int[] visited = {0};
        long through = state.topics.scan(new HashRange(nextHash, Long.MAX_VALUE), 0, (item, stamp) -> {
            if (item instanceof Topic topic && topic.hasOwnRetention()) {
                found.add(topic);
            }
            return ++visited[0] < TOPICS_PER_SWEEP_STEP;
        });
        // After the last hash this wraps to the first.
        nextHash = through + 1;
        return found;
    }

    private TopicStateResult apply(RecordDeletion deletion, @Nullable Topic topic) {
        if (topic == null) {
            return RequestHandler.MISSING;
        }
        if (state.log.isOutOfSpace()) {
            return new TopicStateResult(Outcome.DISK_FULL, null);
        }
        if (topic.deleteBefore(deletion.beforeOffset())) {
            store.replaceWith(topic);
        }
        return new TopicStateResult(Outcome.OK, topic.view());
    }
}
