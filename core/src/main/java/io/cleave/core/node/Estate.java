package io.cleave.core.node;

import io.cleave.core.log.OwnLog;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.core.topic.TopicMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What one incarnation has: its view of the table, the partitions that it holds, their topics, and its log. */
final class Estate {
    final Incarnation self;
    final OwnLog log;
    final TopicMap topics = new TopicMap();

    /** By partition id: metadata on its way in. */
    final Map<Long, Stage> stages = new TreeMap<>();

    private Table table = Table.UNSEEDED;
    private List<Holding> holdings = List.of();
    private long[] firsts = {};

    Estate(Incarnation self, OwnLog log) {
        this.self = self;
        this.log = log;
    }

    Table table() {
        return table;
    }

    /** In hash order. */
    List<Holding> holdings() {
        return holdings;
    }

    @Nullable
    Holding holdingOf(long hash) {
        int index = HashRange.floorIndex(firsts, hash);
        return index >= 0 && holdings.get(index).partition().range().contains(hash) ? holdings.get(index) : null;
    }

    void follow(Table newer, long nowNanos) {
        if (newer.partitions() == table.partitions()) {
            table = newer;
            return;
        }
        List<Holding> next = new ArrayList<>();
        for (Partition partition : newer.partitionsConcerning(self.node())) {
            if (partition.owner().equals(self) || partition.isGivenBy(self)) {
                Holding known = holdingOf(partition.range().first());
                boolean same = known != null && known.partition().id() == partition.id();
                Holding holding = known != null && same ? known : new Holding(self, partition, nowNanos);
                holding.update(partition);
                next.add(holding);
            }
        }
        boolean changed = !next.equals(holdings);
        table = newer;
        holdings = next;
        firsts = new long[next.size()];
        for (int i = 0; i < firsts.length; i++) {
            firsts[i] = next.get(i).partition().range().first();
        }
        if (changed) {
            forgetWhatIsNotHeld();
        }
    }

    /** A giver stays in the lineage, and so keeps the range, until the table records the taker's durable adoption. */
    private void forgetWhatIsNotHeld() {
        long unheldFrom = Long.MIN_VALUE;
        for (Holding holding : holdings) {
            HashRange range = holding.partition().range();
            if (range.first() > unheldFrom) {
                topics.cutOut(new HashRange(unheldFrom, range.first() - 1));
            }
            if (range.last() == Long.MAX_VALUE) {
                return;
            }
            unheldFrom = range.last() + 1;
        }
        topics.cutOut(new HashRange(unheldFrom, Long.MAX_VALUE));
    }

    /** Whether a copy may be under way that has yet to learn of changes to this hash. */
    boolean mayBeCopying(long hash) {
        Partition partition = table.partitionOf(hash);
        return !partition.isSettled()
                || table.openSplits().stream().anyMatch(split -> split.parent() == partition.id());
    }
}
