package io.cleave.core.coordinator.state;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Change;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The newest table, indexed for the questions that the coordinator asks at every heartbeat. A commit edits it in place,
 * so what it returns is good until the next one lands. Partitions come in hash order.
 */
public final class TableIndex {
    /** What a commit did to the ring. A partition that it only changed is in both lists, as it was and as it is. */
    public record Edits(List<Partition> removed, List<Partition> added) {}

    private static final Comparator<Partition> HASH_ORDER =
            Comparator.comparingLong(partition -> partition.range().first());

    private final Map<Long, Partition> byId = new HashMap<>();
    private final Map<Incarnation, List<Partition>> byOwner = new HashMap<>();
    private final Map<Incarnation, List<Partition>> bySource = new HashMap<>();
    private final SortedSet<Partition> unsettled = new TreeSet<>(HASH_ORDER);
    private final Map<Long, Split> busyWith = new HashMap<>();
    private List<Split> open = List.of();
    private Table table;

    public TableIndex(Table table) {
        this.table = table;
        table.partitions().forEach(this::add);
        indexSplits();
    }

    /** What a decision will do to the ring when it lands. */
    public Edits editsOf(Decision decision) {
        SortedSet<Partition> removed = new TreeSet<>(HASH_ORDER);
        List<Partition> added = new ArrayList<>();
        List<Partition> ring = table.partitions();
        for (Change change : decision.spelledOut()) {
            if (change instanceof Change.PutPartition put) {
                HashRange range = put.partition().range();
                added.add(put.partition());
                for (int i = HashRange.floorIndex(ring, Partition::range, range.first());
                        i < ring.size() && ring.get(i).range().overlaps(range);
                        i++) {
                    removed.add(ring.get(i));
                }
            }
        }
        return new Edits(List.copyOf(removed), added);
    }

    public void advance(Table after, Edits edits) {
        table = after;
        edits.removed().forEach(this::remove);
        edits.added().forEach(this::add);
        indexSplits();
    }

    public Table table() {
        return table;
    }

    public @Nullable Partition partition(long id) {
        return byId.get(id);
    }

    /** A partition that an open split names, and that therefore must exist. */
    public Partition existing(long id) {
        return Objects.requireNonNull(byId.get(id), "an open split names a partition that is gone");
    }

    public Member memberOf(Incarnation incarnation) {
        return Objects.requireNonNull(table.member(incarnation.node()), "an incarnation has no member");
    }

    public List<Partition> ownedBy(Incarnation owner) {
        return byOwner.getOrDefault(owner, List.of());
    }

    /** The unsettled partitions whose lineage begins with this incarnation. */
    public List<Partition> givenBy(Incarnation source) {
        return bySource.getOrDefault(source, List.of());
    }

    public Collection<Partition> unsettled() {
        return unsettled;
    }

    public List<Split> openSplits() {
        return open;
    }

    /** Whether a split, move or merge could begin on it. */
    public boolean isFree(Partition partition) {
        return partition.isSettled() && busyWith(partition.id()) == null;
    }

    /** The open split that has this partition as its parent, as a child or as the neighbour to merge with. */
    public @Nullable Split busyWith(long partition) {
        return busyWith.get(partition);
    }

    private void add(Partition partition) {
        byId.put(partition.id(), partition);
        insert(byOwner, partition.owner(), partition);
        if (!partition.isSettled()) {
            unsettled.add(partition);
            insert(bySource, partition.lineage().get(0).holder(), partition);
        }
    }

    private void remove(Partition partition) {
        byId.remove(partition.id());
        delete(byOwner, partition.owner(), partition);
        if (!partition.isSettled()) {
            unsettled.remove(partition);
            delete(bySource, partition.lineage().get(0).holder(), partition);
        }
    }

    private void indexSplits() {
        open = table.openSplits();
        busyWith.clear();
        for (Split split : open) {
            split.partitions().forEach(partition -> busyWith.put(partition, split));
        }
    }

    private static void insert(Map<Incarnation, List<Partition>> lists, Incarnation key, Partition partition) {
        List<Partition> list = lists.computeIfAbsent(key, absent -> new ArrayList<>());
        list.add(-Collections.binarySearch(list, partition, HASH_ORDER) - 1, partition);
    }

    private static void delete(Map<Incarnation, List<Partition>> lists, Incarnation key, Partition partition) {
        List<Partition> list = Objects.requireNonNull(lists.get(key));
        list.remove(Collections.binarySearch(list, partition, HASH_ORDER));
        if (list.isEmpty()) {
            lists.remove(key);
        }
    }
}
