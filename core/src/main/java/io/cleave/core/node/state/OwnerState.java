package io.cleave.core.node.state;

import io.cleave.core.item.ItemMap;
import io.cleave.core.lifecycle.Losses;
import io.cleave.core.load.LoadSample;
import io.cleave.core.log.OwnLog;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What one incarnation has: its view of the table, the partitions that it holds, their topics, and its log. */
public final class OwnerState {
    public final Incarnation self;
    public final OwnLog log;
    public final ItemMap topics = new ItemMap();
    public final LoadSample sample = new LoadSample();
    public final TransferLog transfers;
    public final Tenures tenures = new Tenures(this);
    public final Continuations continuations = new Continuations(this);
    public final UnfedMembers unfed = new UnfedMembers(this);

    /** By partition id. */
    public final Map<Long, Stage> stages = new TreeMap<>();

    /** Items that have come from a source which still serves them. */
    public final List<ItemMap> pulled = new ArrayList<>();

    private Table table = Table.UNSEEDED;
    private List<LocalPartition> partitions = List.of();
    private long[] firsts = {};
    private long firstSettingsVersion;

    public OwnerState(Incarnation self, OwnLog log) {
        this.self = self;
        this.log = log;

        transfers = new TransferLog(log);
    }

    public Table table() {
        return table;
    }

    /** See {@link Losses#firstSettingsVersion}. */
    public long firstSettingsVersion() {
        return firstSettingsVersion;
    }

    /** In hash order. */
    public List<LocalPartition> partitions() {
        return partitions;
    }

    public @Nullable LocalPartition partitionOf(long hash) {
        int index = HashRange.floorIndex(firsts, hash);
        return index >= 0 && partitions.get(index).partition().range().contains(hash) ? partitions.get(index) : null;
    }

    /** In hash order. */
    public List<HashRange> servedRanges() {
        return partitions.stream()
                .filter(LocalPartition::isServing)
                .map(local -> local.partition().range())
                .toList();
    }

    public boolean serves(long hash) {
        LocalPartition local = partitionOf(hash);
        return local != null && local.isServing();
    }

    /** Whether the hash is held here only because its next owner's adoption hasn't been recorded. */
    public boolean hasSealed(long hash) {
        LocalPartition local = partitionOf(hash);
        return local != null && !local.isServing();
    }

    /** The topic with this hash, unless it is deleted or isn't served here now. */
    public @Nullable Topic served(long hash) {
        Topic topic = serves(hash) ? topics.get(hash) : null;
        return topic == null || topic.isDeleted() ? null : topic;
    }

    /** Of the topics that it holds, and of those on their way in. */
    public long topicHeapBytes() {
        long bytes = topics.heapBytes();
        if (!stages.isEmpty()) {
            for (Stage stage : stages.values()) {
                bytes += stage.topics.heapBytes();
            }
        }
        for (int i = 0; i < pulled.size(); i++) {
            bytes += pulled.get(i).heapBytes();
        }
        return bytes;
    }

    /** See {@link TopicMemory#tombstonesCounted}. */
    public long tombstonesCounted() {
        return TopicMemory.tombstonesCounted(topics.tombstones(), topics.tombstoneBytes());
    }

    public void follow(Table newer, long nowNanos) {
        log.raiseFormatLevel(newer.formatLevel());
        long beforeLosses = firstSettingsVersion;
        firstSettingsVersion = Losses.firstSettingsVersion(newer);
        unfed.follow(newer, firstSettingsVersion != beforeLosses);
        if (newer.partitions() == table.partitions()) {
            table = newer;
            return;
        }
        List<LocalPartition> next = new ArrayList<>();
        for (Partition partition : newer.partitionsConcerning(self.node())) {
            if (partition.owner().equals(self) || partition.isGivenBy(self)) {
                LocalPartition known = partitionOf(partition.range().first());
                boolean same = known != null && known.partition().id() == partition.id();
                LocalPartition local =
                        known != null && same ? known : new LocalPartition(self, partition, sample, nowNanos);
                local.update(partition, nowNanos);
                next.add(local);
            }
        }
        List<LocalPartition> before = partitions;
        table = newer;
        partitions = next;
        firsts = new long[next.size()];
        for (int i = 0; i < firsts.length; i++) {
            firsts[i] = next.get(i).partition().range().first();
        }
        if (!next.equals(before)) {
            forgetWhatIsNotHeld(before);
        }
    }

    /** A source stays in the lineage, and so keeps the range, until the table records the destination's durable adoption. */
    private void forgetWhatIsNotHeld(List<LocalPartition> before) {
        long unheldFrom = Long.MIN_VALUE;
        for (LocalPartition local : partitions) {
            HashRange range = local.partition().range();
            if (range.first() > unheldFrom) {
                forget(new HashRange(unheldFrom, range.first() - 1), before);
            }
            if (range.last() == Long.MAX_VALUE) {
                return;
            }
            unheldFrom = range.last() + 1;
        }
        forget(new HashRange(unheldFrom, Long.MAX_VALUE), before);
    }

    private void forget(HashRange unheld, List<LocalPartition> before) {
        topics.cutOut(unheld);
        int from = HashRange.floorIndex(before, local -> local.partition().range(), unheld.first());
        for (LocalPartition local : before.subList(Math.max(from, 0), before.size())) {
            HashRange held = local.partition().range();
            if (held.first() > unheld.last()) {
                return;
            }
            if (held.overlaps(unheld)) {
                transfers.givenAway(held.intersection(unheld), table);
            }
        }
    }

    /** Whether a copy may be under way that has yet to learn of changes to this hash. */
    public boolean mayBeCopying(long hash) {
        Partition partition = table.partitionOf(hash);
        return !partition.isSettled()
                || table.openSplits().stream().anyMatch(split -> split.parent() == partition.id());
    }
}
