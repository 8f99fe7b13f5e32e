package io.cleave.core.coordinator.state;

import io.cleave.core.load.Heaviest;
import io.cleave.core.load.Load;
import io.cleave.core.load.NamedLoad;
import io.cleave.core.protocol.Control.Heartbeat;
import io.cleave.core.protocol.Control.PartitionLoad;
import io.cleave.core.table.Child;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Each partition's last measured load. It outlives the owner that measured it, which is when it matters most. */
public final class PartitionLoads {

    /** Fewer topics say little about how densely they lie on the ring. */
    private static final int TOPICS_FOR_A_DENSITY = 1000;

    private final Map<Long, PartitionLoad> byPartition = new HashMap<>();

    /** Partitions whose next report covers only the moments around a hand-over, and is passed over. */
    private final Set<Long> justChanged = new HashSet<>();

    private final Map<Long, Load> planned = new HashMap<>();

    /** Sums over {@link #byPartition}. */
    private long measuredHeapBytes;

    private long measuredTopics;
    private double measuredShare;
    private double measuredWeight;
    private double measuredRate;

    private final Map<Incarnation, Heaviest> heaviest = new HashMap<>();
    private final SteadyLoads steady;

    public PartitionLoads(TermClock time) {
        steady = new SteadyLoads(time);
    }

    public SteadyLoads steady() {
        return steady;
    }

    public void heard(Heartbeat heartbeat, TableIndex index) {
        steady.totalRateWas(measuredRate);
        if (!heartbeat.loads().isEmpty() && !index.ownedBy(heartbeat.from()).isEmpty()) {
            heaviest.put(heartbeat.from(), heartbeat.heaviest());
        }
        for (PartitionLoad load : heartbeat.loads()) {
            Partition partition = index.partition(load.partition());
            if (partition != null
                    && partition.owner().equals(heartbeat.from())
                    && !justChanged.remove(partition.id())) {
                put(partition, load);
                steady.reported(partition, load.load().total());
            }
        }
    }

    /**
     * Until its owner has measured it, a child carries what was planned, and a merged partition the sum of its parts.
     * Call it before the index advances.
     */
    public void landed(TableIndex.Edits edits, TableIndex before) {
        Map<Partition, PartitionLoad> fresh = new LinkedHashMap<>();
        Set<Long> staying = new HashSet<>();
        for (Partition partition : edits.added()) {
            staying.add(partition.id());
            Partition was = before.partition(partition.id());
            if (was == null) {
                PartitionLoad estimated = estimate(partition, before);
                fresh.put(partition, estimated);
                steady.derived(
                        partition,
                        estimated.load().total(),
                        before.table().partitionOf(partition.range().first()));
            }
            steady.ownerChanged(partition);
            if (was == null || (isMeasured(was) && was.epoch() != partition.epoch())) {
                justChanged.add(partition.id());
            }
        }
        for (Partition partition : edits.removed()) {
            steady.ownerChanged(partition);
            heaviest.remove(partition.owner());
            if (!staying.contains(partition.id())) {
                steady.gone(partition);
                count(partition, byPartition.remove(partition.id()), -1);
                justChanged.remove(partition.id());
            }
        }
        fresh.forEach(this::put);
        planned.keySet().removeIf(child -> before.busyWith(child) == null);
    }

    /** Of one that its heir couldn't hold. */
    public void foundToTake(Partition partition, long heapBytes) {
        PartitionLoad known = of(partition);
        put(
                partition,
                new PartitionLoad(
                        partition.id(), known.topics(), known.groups(), heapBytes, known.load(), known.busiest()));
    }

    private void put(Partition partition, PartitionLoad load) {
        count(partition, byPartition.put(partition.id(), load), -1);
        count(partition, load, 1);
    }

    private void count(Partition partition, @Nullable PartitionLoad load, int sign) {
        if (load != null) {
            measuredHeapBytes += sign * load.heapBytes();
            measuredTopics += sign * load.topics();
            measuredShare += sign * partition.range().share();
            measuredWeight += sign * weight(load);
            measuredRate += sign * load.load().appends();
        }
    }

    private PartitionLoad estimate(Partition fresh, TableIndex before) {
        Split split = before.busyWith(fresh.id());
        for (Child child : split == null ? List.<Child>of() : split.children()) {
            if (split != null && child.partition() == fresh.id()) {
                PartitionLoad parent =
                        of(before.table().partitionOf(fresh.range().first()));
                return new PartitionLoad(
                        fresh.id(),
                        child.topics(),
                        child.topics() * parent.groups() / Math.max(1, parent.topics()),
                        heapBytes(parent.partition(), child.topics()),
                        plannedFor(split, child),
                        NamedLoad.NONE);
            }
        }
        PartitionLoad lower = of(before.table().partitionOf(fresh.range().first()));
        PartitionLoad upper = of(before.table().partitionOf(fresh.range().last()));
        return new PartitionLoad(
                fresh.id(),
                lower.topics() + upper.topics(),
                lower.groups() + upper.groups(),
                lower.heapBytes() + upper.heapBytes(),
                lower.load().plus(upper.load()),
                NamedLoad.NONE);
    }

    public PartitionLoad of(Partition partition) {
        PartitionLoad load = byPartition.get(partition.id());
        return load != null ? load : new PartitionLoad(partition.id(), 0, 0, 0, Load.NONE, NamedLoad.NONE);
    }

    /** In appends a second, which is what waits during a failover and must be replayed. */
    public double rateOf(Partition partition) {
        return of(partition).load().appends();
    }

    public double totalOf(Partition partition) {
        return of(partition).load().total();
    }

    /** The table keeps only the children's appends, so the rest is remembered here until their cutover. */
    public void planned(Split split, List<Load> ofChildren) {
        for (int i = 0; i < ofChildren.size(); i++) {
            planned.put(split.children().get(i).partition(), ofChildren.get(i));
        }
    }

    /** Before its cutover. Of a split that an earlier lease holder planned, it has as large a share as of the appends. */
    public Load plannedFor(Split split, Child child) {
        PartitionLoad parent = byPartition.get(split.parent());
        double appends = split.children().stream().mapToDouble(Child::load).sum();
        double share =
                appends > 0 ? child.load() / appends : 1.0 / split.children().size();
        return planned.getOrDefault(
                child.partition(),
                parent == null ? Load.ofAppends(child.load()) : parent.load().times(share));
    }

    /** One that hasn't been measured counts as average. If it counted as idle, the lightest node would inherit them all. */
    public double weightOf(Partition partition) {
        PartitionLoad load = byPartition.get(partition.id());
        return load != null ? weight(load) : byPartition.isEmpty() ? weight(0, 0) : measuredWeight / byPartition.size();
    }

    private static double weight(PartitionLoad load) {
        return weight(load.load().total(), load.topics());
    }

    /** Beside the load's total, topics and the partition itself count a little, so that idle ones are spread too. */
    public static double weight(double load, long topics) {
        return load + topics / 100.0 + 1;
    }

    /** The memory that so many of a partition's topics take, going by their average. */
    public long heapBytes(long partition, long topics) {
        PartitionLoad load = byPartition.get(partition);
        return load == null || load.topics() == 0 ? 0 : (long) ((double) load.heapBytes() / load.topics() * topics);
    }

    /** What a child's copy takes by now. It has gained its share of the topics that were created since it was planned. */
    public long heapBytesOfCopy(Split split, Child child) {
        PartitionLoad parent = byPartition.get(split.parent());
        long planned = split.children().stream().mapToLong(Child::topics).sum();
        long gained = parent == null ? 0 : Math.max(0, parent.topics() - planned);
        double share = planned > 0
                ? (double) child.topics() / planned
                : 1.0 / split.children().size();
        return heapBytes(split.parent(), child.topics() + (long) (gained * share));
    }

    /** One whose owner died before this term began isn't, until its heir serves it. */
    public boolean isMeasured(Partition partition) {
        return byPartition.containsKey(partition.id());
    }

    /** Topics are spread evenly over the hashes, so the size of one that isn't measured is guessed from its range,
     * unless the table notes a larger one. */
    public long heapBytesOf(Partition partition) {
        PartitionLoad load = byPartition.get(partition.id());
        if (load != null) {
            return load.heapBytes();
        }
        long guess = measuredTopics >= TOPICS_FOR_A_DENSITY
                ? Math.round(
                        measuredHeapBytes / measuredShare * partition.range().share())
                : measuredHeapBytes / Math.max(1, byPartition.size());
        return Math.max(guess, partition.notedBytes());
    }

    public double totalRate() {
        return measuredRate;
    }

    /** As much of {@link #totalRate} as has gone on for a while, so that neither a burst nor heat that has passed counts. */
    public double lastingRate() {
        return Math.min(measuredRate, steady.totalRate());
    }

    public boolean coversAll(Table table) {
        return byPartition.size() == table.partitions().size();
    }

    public Partition busiest(Table table) {
        return Collections.max(
                table.partitions(),
                Comparator.comparingDouble(this::totalOf)
                        .thenComparingLong(partition -> of(partition).topics()));
    }

    /** One for each node that has reported since it last gave a partition away. */
    public List<Heaviest> heaviest() {
        return List.copyOf(heaviest.values());
    }

    public Map<Long, PartitionLoad> all() {
        return Map.copyOf(byPartition);
    }
}
