package io.cleave.core.coordinator.balance;

import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.membership.SlowNodes;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.SteadyLoads;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.metrics.ClusterWaits;
import io.cleave.core.metrics.ClusterWaits.Cause;
import io.cleave.core.metrics.Slowness;
import io.cleave.core.metrics.Stages;
import io.cleave.core.metrics.Strain;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the owners that are slow, behind or about to be full, by what they and those who wait for them have measured. */
final class Troubles {
    /** Longer than one hiccup shows in a node's {@link Strain}. */
    private static final long PROOF_MS = 300;

    /** A hot log's large entries take longer than the median log's, so its messages must be this much over the mark to count at once. */
    private static final double FAR_SLOWER = 2;

    /** Trouble comes in fits, so one good report doesn't end it. */
    private static final long LULL_MS = 250;

    /** A log leaves a slow disk by itself, and a full thread may only be writing a checkpoint. */
    private static final long LONG_PROOF_MS = 1000;

    /** An owner that doesn't stand out gains few writers much, and is one of many that are slow for a moment. */
    private static final long ORDINARY_PROOF_MS = 2000;

    private static final double STANDS_OUT = 1.5;

    /** While all nodes start, or all get far more to do, code is cold and clients catch up. That passes by itself. */
    private static final long UPHEAVAL_PROOF_MS = 3000;

    private static final int LEAST_OWNERS_TO_COMPARE = 2;
    private static final long COLD_MS = 15_000;

    /** A healthy log's appends wait for about one write, or for a linger. */
    private static final long BEHIND_BEYOND_TWO_WRITES_MICROS = 15_000;

    /** From here on, waits for the CPU may be the node's own doing. */
    static final int BUSY_PERCENT = 70;

    private static final int NEARLY_FULL_PERCENT = 85;

    /** Below this, the CPU is mostly spent on what doesn't grow with the load. */
    private static final int TELLING_PERCENT = 25;

    /** A node that is busy with less than so many times the least load is busy with something else. */
    static final int TIMES_THE_LEAST_TO_FILL = 5;

    private static final double RISEN = 1.3;
    private static final double SOARED = 2;

    /** A split starts when the owner would be full this soon, and makes parts that would be half full after the longer time. */
    private static final long FULL_WITHIN_MS = 1500;

    private static final long PLANNED_FOR_MS = 3000;
    private static final double AIM_PERCENT = 50;

    /** A load that a starved node can't carry would fall behind at its next owner's next spell too, so it is divided into parts that won't. */
    private static final int TOO_MUCH_IF_STARVED_PERCENT = 45;

    private static final int TOO_MUCH_IF_BEHIND_PERCENT = 35;
    private static final double SAFE_IF_STARVED_PERCENT = 20;

    /** Nobody knows how much is asked of an owner that is behind. */
    private static final int WAYS_IF_BEHIND = 4;

    static final int MOST_WAYS = 8;
    private static final long NEVER = -1;

    private static final class Watch {
        final Climb climb = new Climb();

        /** By partition. The node's sum hides a climb while the heat leaves another of its partitions. */
        Map<Long, Climb> climbs = Map.of();

        /** What each millisecond adds to its load, as a share of that. */
        double growth;

        double shareOfBusiest;

        long troubledSince = NEVER;
        long troubledAt;
        boolean isBehind;
    }

    private final int leastLoad;
    private final TermClock time;
    private final FailureDetector failureDetector;
    private final SlowNodes slowNodes;
    private final PartitionLoads loads;
    private Map<Incarnation, Watch> watches = Map.of();

    /** Over all nodes, as of the last look. */
    private double allLatest;

    private int nodes;
    private int owners;
    private int coldNodes;
    private int risenNodes;
    private int busyNodes;
    private int climbingNodes;

    Troubles(int leastLoad, TermClock time, FailureDetector failureDetector, PartitionLoads loads) {
        this.leastLoad = leastLoad;
        this.time = time;
        this.failureDetector = failureDetector;
        slowNodes = failureDetector.slowNodes;
        this.loads = loads;
    }

    /** Those that have lasted, the busiest owner's first. */
    List<Trouble> look(TableIndex index) {
        sumUp(index);
        ClusterWaits waits = slowNodes.waits();
        Map<Incarnation, Watch> next = new HashMap<>();
        List<Trouble> troubles = new ArrayList<>();
        for (ClusterWaits.OfNode node : waits.nodes()) {
            Member owner = index.table().member(node.id());
            if (owner == null || !owner.live()) {
                continue;
            }
            SteadyLoads.OfNode load = loads.steady().of(owner.incarnation(), index);
            if (Math.max(load.latest(), load.steady()) >= leastLoad) {
                Watch watch =
                        next.computeIfAbsent(owner.incarnation(), self -> watches.getOrDefault(self, new Watch()));
                followClimbs(watch, load, index.ownedBy(owner.incarnation()));
                Trouble trouble = judge(owner, watch, load, node.stages(), waits.usual());
                if (trouble != null) {
                    troubles.add(trouble);
                }
            }
        }
        watches = next;
        troubles.sort(Comparator.comparingDouble(trouble -> -trouble.load()));
        return troubles;
    }

    private void followClimbs(Watch watch, SteadyLoads.OfNode load, List<Partition> owned) {
        watch.climb.add(load.latest(), time.now());
        double slope = watch.climb.slope();
        Map<Long, Climb> next = new HashMap<>();
        for (Partition partition : owned) {
            if (loads.totalOf(partition) >= leastLoad) {
                Climb climb = next.computeIfAbsent(partition.id(), id -> watch.climbs.getOrDefault(id, new Climb()));
                climb.add(loads.totalOf(partition), time.now());
                slope = hasSoared(partition) ? Math.max(slope, climb.slope()) : slope;
            }
        }
        watch.climbs = next;
        watch.shareOfBusiest = owned.stream().mapToDouble(loads::totalOf).max().orElse(0) / Math.max(1, load.latest());
        watch.growth = slope / Math.max(1, load.latest());
    }

    private void sumUp(TableIndex index) {
        allLatest = 0;
        risenNodes = 0;
        nodes = 0;
        owners = 0;
        coldNodes = 0;
        busyNodes = 0;
        climbingNodes = 0;
        for (Member member : index.table().members()) {
            if (member.live() && !member.draining()) {
                SteadyLoads.OfNode load = loads.steady().of(member.incarnation(), index);
                allLatest += load.latest();
                risenNodes += load.latest() > RISEN * load.steady() ? 1 : 0;
                nodes++;
                owners += index.ownedBy(member.incarnation()).isEmpty() ? 0 : 1;
                coldNodes += failureDetector.writableForMs(member.incarnation()) < COLD_MS ? 1 : 0;
                Watch watch = watches.get(member.incarnation());
                boolean isBusy = (watch != null && watch.isBehind)
                        || slowNodes.strainOf(member.incarnation()).busyPercent() >= BUSY_PERCENT;
                busyNodes += isBusy ? 1 : 0;
                climbingNodes += watch != null && watch.growth > 0 ? 1 : 0;
            }
        }
    }

    /** Where most nodes are busy or soon will be, a move costs more than it gains, unless its source has far more than the others. */
    boolean isBeyondHelp(Trouble trouble) {
        return 2 * Math.max(busyNodes, climbingNodes) > nodes && !standsOut(trouble.load());
    }

    /** Its node's sum needn't show that, if the heat has just left another of its partitions. */
    boolean hasSoared(Partition partition) {
        return loads.totalOf(partition)
                > Math.max(
                        (double) TIMES_THE_LEAST_TO_FILL * leastLoad,
                        SOARED * loads.steady().of(partition));
    }

    private boolean standsOut(double load) {
        return load >= STANDS_OUT * allLatest / Math.max(1, nodes);
    }

    /** Whether few nodes' loads climb, while most nodes are warm and have CPU left. */
    private boolean climbsAlone() {
        return climbingNodes <= Math.max(1, owners / 4) && 2 * Math.max(coldNodes, busyNodes) <= nodes;
    }

    private boolean isInUpheaval() {
        return 2 * coldNodes > nodes || 4 * risenNodes > 3 * Math.max(owners, LEAST_OWNERS_TO_COMPARE);
    }

    /** It is fresher than the node's load. */
    boolean hasCpuToSpare(Member node) {
        return slowNodes.strainOf(node.incarnation()).busyPercent() < NEARLY_FULL_PERCENT;
    }

    /** Whether it has shown any sign of trouble, however briefly. */
    boolean isSuspect(Member node) {
        Watch watch = watches.get(node.incarnation());
        return (watch != null && watch.troubledSince != NEVER)
                || slowNodes.strainOf(node.incarnation()).busyPercent() >= BUSY_PERCENT;
    }

    /** It has gained or lost load, so what it went through before says nothing. */
    void forget(Incarnation node) {
        watches.remove(node);
    }

    private @Nullable Trouble judge(Member owner, Watch watch, SteadyLoads.OfNode load, Stages stages, Stages usual) {
        Strain strain = slowNodes.strainOf(owner.incarnation());
        int busy = load.latest() >= (double) TIMES_THE_LEAST_TO_FILL * leastLoad ? strain.busyPercent() : 0;
        boolean isBehind = strain.queueMicros() > 2 * stages.logWriteMicros() + BEHIND_BEYOND_TWO_WRITES_MICROS;
        boolean willFill =
                busy >= TELLING_PERCENT && watch.growth > 0 && busy * (1 + watch.growth * FULL_WITHIN_MS) >= 100;
        Cause cause = slownessOf(owner, strain, stages, usual);
        watch.isBehind = isBehind;
        if (!isBehind && !willFill && cause == null && busy < NEARLY_FULL_PERCENT) {
            watch.troubledSince = time.since(watch.troubledAt) > LULL_MS ? NEVER : watch.troubledSince;
            return null;
        }
        watch.troubledAt = time.now();
        watch.troubledSince = watch.troubledSince == NEVER ? time.now() : watch.troubledSince;
        long forMs = time.since(watch.troubledSince);
        boolean isFelt = isBehind
                || cause == Cause.CPU
                || (cause == Cause.NETWORK
                        && slowNodes
                                .presentCauseOf(owner.incarnation(), FAR_SLOWER)
                                .isPresent());
        double carried = Math.max(load.latest(), load.steady());
        long proofMs = !standsOut(carried) ? ORDINARY_PROOF_MS : willFill ? 0 : isFelt ? PROOF_MS : LONG_PROOF_MS;
        // The others' loads are up to a second old, and may be those of a heat that has come here since.
        boolean isUrgent = willFill && climbsAlone();
        if (!isUrgent && forMs < (isInUpheaval() ? UPHEAVAL_PROOF_MS : proofMs)) {
            return null;
        }
        String words = willFill
                ? "its load is climbing, with %d%% of its CPU in use".formatted(busy)
                : isBehind
                        ? "its appends queue for " + strain.queueMicros() / 1000 + " ms"
                        : cause != null && busy < BUSY_PERCENT
                                ? cause.words()
                                : "%d%% of its CPU is in use".formatted(busy);
        int ways = waysFor(load, watch, busy, willFill, cause);
        boolean isFull = isBehind && (cause == null || busy >= BUSY_PERCENT);
        return new Trouble(owner, carried, words, ways, isBehind, cause != null, isFull, willFill, forMs);
    }

    private static int waysFor(
            SteadyLoads.OfNode load, Watch watch, int busy, boolean willFill, @Nullable Cause cause) {
        double rise = load.latest() / Math.max(1, load.steady());
        double ofBusiest = busy * watch.shareOfBusiest;
        boolean isTelling = busy >= TELLING_PERCENT;
        int needed = (int) Math.ceil(busy * (1 + watch.growth * PLANNED_FOR_MS) / AIM_PERCENT);
        int ways = willFill || busy >= BUSY_PERCENT ? Math.max(watch.isBehind ? WAYS_IF_BEHIND : 2, needed) : 1;
        // A rise that has ended and left room is no reason to divide what only needs a quicker machine.
        boolean mayOutgrow = ways > 1 || (cause == null && watch.isBehind) || watch.growth > 0;
        if (isTelling && rise > SOARED && mayOutgrow) {
            ways = Math.max(ways, rise > SOARED * SOARED || watch.isBehind ? MOST_WAYS : WAYS_IF_BEHIND);
        } else if (watch.isBehind && cause == null && rise > RISEN) {
            // A starved node catches up in bursts, which are no rise.
            ways = Math.max(ways, WAYS_IF_BEHIND);
        } else if (watch.isBehind
                ? ofBusiest >= (cause == null ? TELLING_PERCENT : TOO_MUCH_IF_BEHIND_PERCENT)
                : cause == Cause.CPU && ofBusiest >= TOO_MUCH_IF_STARVED_PERCENT) {
            ways = Math.max(ways, (int) Math.ceil(Math.min(ofBusiest, BUSY_PERCENT) / SAFE_IF_STARVED_PERCENT));
        }
        return Math.min(MOST_WAYS, ways);
    }

    /** A silent node is the failure detector's. A slow disk matters only if the owner's own log can't go round it. */
    private @Nullable Cause slownessOf(Member owner, Strain strain, Stages stages, Stages usual) {
        if (Slowness.isSlow(strain.stallMicros(), usual.stallMicros())) {
            return Cause.CPU;
        }
        return slowNodes
                .presentCauseOf(owner.incarnation(), 1)
                .filter(cause -> cause == Cause.NETWORK
                        || (cause == Cause.DISK && Slowness.isSlow(stages.logWriteMicros(), usual.logWriteMicros())))
                .orElse(null);
    }
}
