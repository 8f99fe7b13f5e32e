package io.cleave.core.coordinator;

import io.cleave.core.protocol.Control.Heartbeat;
import io.cleave.core.protocol.Control.PartitionLoad;
import io.cleave.core.protocol.Control.TopicLoad;
import io.cleave.core.table.Change;
import io.cleave.core.table.Child;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Each partition's last measured load. It outlives the owner that measured it, which is when it matters most. */
final class Loads {
    private static final TopicLoad NO_TOPIC = new TopicLoad("", 0);

    private final Map<Long, PartitionLoad> byPartition = new HashMap<>();

    /** Partitions whose next report covers only the moments around a hand-over, and is passed over. */
    private final Set<Long> justChanged = new HashSet<>();

    void heard(Heartbeat heartbeat, Holdings holdings) {
        for (PartitionLoad load : heartbeat.loads()) {
            Partition partition = holdings.partition(load.partition());
            if (partition != null
                    && partition.owner().equals(heartbeat.from())
                    && !justChanged.remove(partition.id())) {
                byPartition.put(partition.id(), load);
            }
        }
    }

    /**
     * Until its owner has measured it, a child carries what was planned, and a merged partition the sum of its parts.
     */
    void landed(Commit commit, Holdings before, Holdings after) {
        for (Change change : commit.changes()) {
            if (change instanceof Change.PutPartition put) {
                Partition partition = put.partition();
                Partition was = before.partition(partition.id());
                if (was == null) {
                    byPartition.put(partition.id(), estimate(partition, before));
                }
                if (byPartition.containsKey(partition.id()) && (was == null || was.epoch() != partition.epoch())) {
                    justChanged.add(partition.id());
                }
            }
        }
        byPartition.keySet().removeIf(id -> after.partition(id) == null);
        justChanged.retainAll(byPartition.keySet());
    }

    private PartitionLoad estimate(Partition fresh, Holdings before) {
        Split split = before.busyWith(fresh.id());
        for (Child child : split == null ? List.<Child>of() : split.children()) {
            if (child.partition() == fresh.id()) {
                return new PartitionLoad(fresh.id(), child.topics(), child.load(), 0, NO_TOPIC);
            }
        }
        PartitionLoad lower = of(before.table().partitionOf(fresh.range().first()));
        PartitionLoad upper = of(before.table().partitionOf(fresh.range().last()));
        return new PartitionLoad(
                fresh.id(),
                lower.topics() + upper.topics(),
                lower.appendsPerSecond() + upper.appendsPerSecond(),
                0,
                NO_TOPIC);
    }

    PartitionLoad of(Partition partition) {
        PartitionLoad load = byPartition.get(partition.id());
        return load != null ? load : new PartitionLoad(partition.id(), 0, 0, 0, NO_TOPIC);
    }

    double rateOf(Partition partition) {
        return of(partition).appendsPerSecond();
    }

    double weightOf(Partition partition) {
        PartitionLoad load = of(partition);
        return weight(load.appendsPerSecond(), load.topics());
    }

    /** In appends a second. Topics and the partition itself count a little, so that idle ones are spread too. */
    static double weight(double appendsPerSecond, long topics) {
        return appendsPerSecond + topics / 100.0 + 1;
    }

    boolean coversAll(Table table) {
        return byPartition.size() == table.partitions().size();
    }

    Partition busiest(Table table) {
        return Collections.max(
                table.partitions(),
                Comparator.comparingDouble(this::rateOf)
                        .thenComparingLong(partition -> of(partition).topics()));
    }

    Map<Long, PartitionLoad> all() {
        return Map.copyOf(byPartition);
    }
}
