package io.cleave.core.node.serve;

import io.cleave.core.item.ItemCodec;
import io.cleave.core.lifecycle.Losses;
import io.cleave.core.log.RecordKind;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.ordering.Change;
import io.cleave.core.ordering.ChangeRecord;
import io.cleave.core.ordering.Entry;
import io.cleave.core.quota.TopicQuotas;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.RingItem;
import io.cleave.core.ring.TopicId;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.EarlyNodes;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicAmendments;
import io.cleave.core.topic.TopicMemory;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds this incarnation's topics, and records their changes in its log and its memory. */
public final class TopicStore {
    private static final long TWIN_REPORT_INTERVAL_NANOS =
            Duration.ofSeconds(10).toNanos();

    /** A topic that has begun to get partitions can't go back, so they may exceed the limit by this fraction of it. */
    private static final int PARTITION_SLACK = 8;

    public final Keeping keeping;

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final TopicMemory memory;
    private final TopicQuotas quotas;
    private final Runnable cutEntry;
    private final TailNotifier tails;
    private long bytesLogged;
    private long nextTwinReportNanos = Long.MIN_VALUE;

    public TopicStore(
            OwnerState state, NodeEnvironment environment, TopicMemory memory, TopicQuotas quotas, Runnable cutEntry) {
        this.state = state;
        this.environment = environment;
        this.memory = memory;
        this.quotas = quotas;
        this.cutEntry = cutEntry;
        keeping = new Keeping(state);
        tails = new TailNotifier(state.log, environment.watcher());
    }

    @Nullable
    Topic find(PartitionRef partition) {
        Topic topic = state.topics.get(partition.hash());
        return topic != null && !topic.isDeleted() && topic.isReferredToBy(partition) ? topic : null;
    }

    boolean isVacant(long hash) {
        RingItem holder = state.topics.item(hash);
        return holder == null || holder.isDeleted();
    }

    /** A topic that isn't stored yet. */
    Topic newLife(PartitionRef named) {
        return Topic.created(named.inLife(environment.random().nextLong(1, Long.MAX_VALUE)));
    }

    /** For a partition that wasn't found: whatever keeps it from being created at its hash, or null. */
    @Nullable
    String twinOf(PartitionRef wanted) {
        if (isVacant(wanted.hash()) || (!wanted.hasName() && wanted.life() != TopicId.TWIN_LIFE)) {
            return null;
        }
        String twin = state.topics.item(wanted.hash()) instanceof Topic topic
                ? topic.ref().label()
                : "of a consumer group";
        // A refused creation reaches its client as a bare outcome, so only this line names the other topic.
        if (wanted.hasName()
                && !twin.equals(wanted.label())
                && environment.clock().nanos() >= nextTwinReportNanos) {
            nextTwinReportNanos = environment.clock().nanos() + TWIN_REPORT_INTERVAL_NANOS;
            environment
                    .events()
                    .accept("refused the topic " + wanted.label() + ": its name has the same hash as " + twin);
        }
        return twin;
    }

    /**
     * For a partition that wasn't found: whether an earlier topic of its name has left one at its hash. That happens only
     * when an operator has accepted the loss of that topic's partition 0, which alone could have had the others deleted.
     */
    boolean isOrphanInPlaceOf(PartitionRef wanted) {
        return wanted.index() > 0 && find(wanted.inLife(TopicId.ANY_LIFE)) != null;
    }

    /** Whether it may be of another life than its partition 0, or have other settings. See {@link Losses}. */
    public boolean awaitsPartitionZero(Topic topic) {
        return topic.partition() > 0 && topic.settings().version() < state.firstSettingsVersion();
    }

    ReserveShare newReserveShare() {
        return new ReserveShare(state.log, environment.logs());
    }

    boolean hasRoomForTopic() {
        return state.topicHeapBytes() < memory.limitBytes();
    }

    /** After its batch has been added to the log. */
    void appended(Topic topic) {
        if (state.topicHeapBytes() >= memory.indexLimitBytes()) {
            EarlyNodes.writeIfGrown(topic, state.log);
        }
        changed(topic);
    }

    boolean hasRoomForPromisedPartition() {
        return state.topicHeapBytes() < memory.limitBytes() + memory.limitBytes() / PARTITION_SLACK;
    }

    /** The new partitions must be recorded if this says {@link Outcome#OK}, and mustn't otherwise. */
    Outcome admit(PartitionRef first, int newPartitions) {
        return quotas.admit(first.topic(), first.hash(), newPartitions);
    }

    boolean isRefusedByQuota(long hash) {
        return quotas.isRefusing(hash);
    }

    public void replaceWith(Topic topic) {
        if (topic.isDeleted() && topic.partition() == 0) {
            Topic deleted = Objects.requireNonNull(state.topics.get(topic.hash()));
            quotas.deleted(topic.name(), topic.hash(), deleted.partitioning().target());
        }
        if (topic.isDeleted()) {
            ChangeRecord record = recordAt(topic.hash());
            record.add(record.entryFor(Change.Kind.ENDED), maxChangesOf(topic));
            topic.keepChanges(record);
        }
        writeWhole(topic);
        changed(topic);
    }

    /** The record of changes of whatever has the hash, brought up to now, or a new one. */
    ChangeRecord recordAt(long hash) {
        Topic holder = state.topics.get(hash);
        ChangeRecord kept = holder == null ? null : holder.changes();
        ChangeRecord record = kept == null ? new ChangeRecord() : kept;
        record.advance(state.tenures.adoptedAtNanos(hash), environment.clock().nanos());
        return record;
    }

    boolean hasRoomForTombstone() {
        return memory.hasRoomForTombstone(state.tombstonesCounted());
    }

    int maxChangesOf(Topic holder) {
        boolean hasRoom = hasRoomForPromisedPartition() && (!holder.isDeleted() || hasRoomForTombstone());
        return hasRoom ? ChangeRecord.USUAL_ENTRIES : ChangeRecord.FEW_ENTRIES;
    }

    /** For a topic of which only that record has changed, by these entries. */
    void storeChanges(Topic topic, List<Entry> entries, int maxEntries) {
        if (state.log.formatLevel() < FormatLevel.SECOND) {
            return;
        }
        if (state.log.isOutOfSpace()) {
            state.tenures.keepUnlogged(environment.clock().nanos());
            return;
        }
        // A tombstone may not be in the log yet.
        if (topic.isDeleted() || state.log.formatLevel() < FormatLevel.FIFTH) {
            writeWhole(topic);
        } else {
            counting(() -> TopicAmendments.writeNotes(topic, entries, maxEntries, state.log));
        }
        if (state.log.isFull()) {
            cutEntry.run();
        }
    }

    /** The sum of all that it has put into the log. */
    long bytesLogged() {
        return bytesLogged;
    }

    /** A new life takes over the record of changes from its tombstone. */
    void writeWhole(Topic topic) {
        Topic earlier = topic.hasChanges() ? null : state.topics.get(topic.hash());
        if (earlier != null && earlier.hasChanges()) {
            topic.keepChanges(recordAt(topic.hash()));
        }
        counting(() -> {
            ItemCodec.write(topic, state.log.stamp(), state.log.formatLevel(), state.log.begin(RecordKind.TOPICS));
            state.log.end();
        });
    }

    /** As {@link #replaceWith}, for a topic whose producers haven't changed, so that they needn't be written again. */
    void amend(Topic topic) {
        if (TopicAmendments.mayOmitProducers(topic, state.log)) {
            counting(() -> TopicAmendments.writeWithoutProducers(topic, state.log));
            changed(topic);
        } else {
            replaceWith(topic);
        }
    }

    private void counting(Runnable write) {
        long before = state.log.bytesAdded();
        write.run();
        bytesLogged += state.log.bytesAdded() - before;
    }

    /** After a change that no reader can see has been added to the log. */
    public void restamp(Topic topic) {
        state.topics.put(topic, state.log.stamp());
        if (state.log.isFull()) {
            cutEntry.run();
        }
    }

    /** After the change has been added to the log. */
    void changed(Topic topic) {
        tails.changed(topic);
        restamp(topic);
    }
}
