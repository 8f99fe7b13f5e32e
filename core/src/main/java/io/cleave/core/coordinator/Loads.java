package io.cleave.core.coordinator;

import io.cleave.core.protocol.Control.Heartbeat;
import io.cleave.core.protocol.Control.PartitionLoad;
import io.cleave.core.protocol.Control.TopicLoad;
import io.cleave.core.table.Child;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/** Each partition's last measured load. It outlives the owner that measured it, which is when it matters most. */
final class Loads {
    private static final TopicLoad NO_TOPIC = new TopicLoad("", 0);

    private final Map<Long, PartitionLoad> byPartition = new HashMap<>();

    void heard(Heartbeat heartbeat, Holdings holdings) {
        for (PartitionLoad load : heartbeat.loads()) {
            Partition partition = holdings.partition(load.partition());
            if (partition != null && partition.owner().equals(heartbeat.from())) {
                byPartition.put(load.partition(), load);
            }
        }
    }

    /** A new child is taken to carry what was planned for it, until its owner says otherwise. */
    void follow(Holdings holdings) {
        for (Split split : holdings.openSplits()) {
            for (Child child : split.children()) {
                byPartition.putIfAbsent(
                        child.partition(),
                        new PartitionLoad(child.partition(), child.topics(), child.load(), 0, NO_TOPIC));
            }
        }
        byPartition.keySet().removeIf(id -> holdings.partition(id) == null);
    }

    PartitionLoad of(Partition partition) {
        PartitionLoad load = byPartition.get(partition.id());
        return load != null ? load : new PartitionLoad(partition.id(), 0, 0, 0, NO_TOPIC);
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
                Comparator.comparingDouble(
                                (Partition partition) -> of(partition).appendsPerSecond())
                        .thenComparingLong(partition -> of(partition).topics()));
    }

    Map<Long, PartitionLoad> all() {
        return Map.copyOf(byPartition);
    }
}
