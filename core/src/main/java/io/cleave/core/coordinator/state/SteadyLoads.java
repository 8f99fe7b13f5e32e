package io.cleave.core.coordinator.state;

import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import java.util.HashMap;
import java.util.Map;

/** The partitions' total loads, both as last reported and averaged over the last while, and their sums for each node. */
public final class SteadyLoads {
    private static final double MEMORY_MS = 20_000;

    /** @param largest the steady load of its heaviest partition */
    public record OfNode(double latest, double steady, double largest) {}

    /** @param coveredMs how long a time the average covers, up to its memory */
    private record Average(double latest, double steady, double coveredMs, long at) {}

    private static final Average UNKNOWN = new Average(0, 0, 0, 0);

    private final TermClock time;
    private final Map<Long, Average> byPartition = new HashMap<>();

    /** Added up when they are asked for. */
    private final Map<Incarnation, OfNode> byNode = new HashMap<>();

    /** It starts from nothing, so that a term's first reports count for no longer than they have lasted. */
    private double totalRate;

    private long totalRateAt;

    SteadyLoads(TermClock time) {
        this.time = time;
    }

    void reported(Partition partition, double load) {
        Average was = byPartition.get(partition.id());
        if (was == null) {
            put(partition, new Average(load, load, 0, time.now()));
        } else {
            double passedMs = Math.min(MEMORY_MS, Math.max(1.0, (double) time.since(was.at())));
            double coveredMs = Math.min(MEMORY_MS, was.coveredMs() + passedMs);
            double steady = was.steady() + (load - was.steady()) * passedMs / coveredMs;
            put(partition, new Average(load, steady, coveredMs, time.now()));
        }
    }

    /** @param rate the whole cluster's, since the last call */
    void totalRateWas(double rate) {
        totalRate += (rate - totalRate) * Math.min(1, time.since(totalRateAt) / MEMORY_MS);
        totalRateAt = time.now();
    }

    double totalRate() {
        return totalRate;
    }

    /** A new partition takes over the past of the one that it came from, in proportion. */
    void derived(Partition fresh, double load, Partition origin) {
        Average was = averageOf(origin);
        double share = fresh.range().equals(origin.range()) ? 1 : load / Math.max(1, was.latest());
        double steady = share > 1 ? load : share * was.steady();
        put(fresh, new Average(load, steady, was.coveredMs(), time.now()));
    }

    void ownerChanged(Partition partition) {
        byNode.remove(partition.owner());
    }

    void gone(Partition partition) {
        byPartition.remove(partition.id());
    }

    public double of(Partition partition) {
        return averageOf(partition).steady();
    }

    public OfNode of(Incarnation node, TableIndex index) {
        if (index.ownedBy(node).isEmpty()) {
            return new OfNode(0, 0, 0);
        }
        return byNode.computeIfAbsent(node, absent -> {
            OfNode sum = new OfNode(0, 0, 0);
            for (Partition partition : index.ownedBy(node)) {
                Average each = averageOf(partition);
                sum = new OfNode(
                        sum.latest() + each.latest(),
                        sum.steady() + each.steady(),
                        Math.max(sum.largest(), each.steady()));
            }
            return sum;
        });
    }

    private void put(Partition partition, Average average) {
        byPartition.put(partition.id(), average);
        byNode.remove(partition.owner());
    }

    private Average averageOf(Partition partition) {
        return byPartition.getOrDefault(partition.id(), UNKNOWN);
    }
}
