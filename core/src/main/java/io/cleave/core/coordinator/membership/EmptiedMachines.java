package io.cleave.core.coordinator.membership;

import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.metrics.ClusterWaits.Cause;
import io.cleave.core.metrics.ClusterWaits.Culprit;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the machines that are to own nothing, because {@link SlowNodes} has named them for so long that even their quiet partitions
 * are worth moving. The busy ones have left by then.
 *
 * <p>If the slowness follows the partitions, moving them only moves the trouble. Both machines are then excused.
 */
public final class EmptiedMachines {
    private static final long LOOK_EVERY_MS = 500;

    /** Every node applies every move, and only this machine's clients gain. So the wait grows with the square of the machines. */
    private static final long WAIT_MS_PER_SQUARED_MACHINE = 30;

    private static final long SHORTEST_WAIT_MS = 2000;
    private static final long LONGEST_WAIT_MS = 30_000;

    /** A machine's load matters from this part of what makes one partition's matter, since it has been slow for longer. */
    private static final int LIGHTER_THAN_A_PARTITION = 10;

    /** With less load, a machine must be this slow for this long. */
    private static final long VERY_SLOW_MICROS = 50_000;

    private static final long QUIET_WAIT_MS = 30_000;

    /** It doubles each time, since an empty machine may be quick only because it is idle. */
    private static final long WELL_MS_TO_RETURN = 30_000;

    private static final int WELL_COUNTS_TIMES = 4;
    private static final int MAX_DOUBLINGS = 7;
    private static final long PARTITIONS_SUSPECT_MS = 120_000;

    /** Among more, nearly every machine gets something from an emptied one, and what is heavy has been followed by itself. */
    private static final int FEW_MACHINES = 12;

    private static final long WELL_MS_TO_END_AN_EXCUSE = 600_000;
    private static final int LEAST_MACHINES = 3;
    private static final int MACHINES_FOR_EACH_EMPTIED = 6;
    private static final int MOST_BUSY_PERCENT = 70;

    private static final class History {
        /** The time for which it has been slow, less a multiple of the time for which it has been well since. */
        long slowMs;

        long slowAt;
        int timesEmptied;
        boolean isExcused;
    }

    private record Emptying(long since, Set<HashRange> ranges) {}

    private final CoordinatorSettings settings;
    private final TermClock time;
    private final SlowNodes slowNodes;
    private final Map<String, History> histories = new HashMap<>();
    private final Map<String, Emptying> emptied = new TreeMap<>();
    private long lookedAt;
    private boolean needsEveryNode;

    EmptiedMachines(CoordinatorSettings settings, TermClock time, SlowNodes slowNodes) {
        this.settings = settings;
        this.time = time;
        this.slowNodes = slowNodes;
    }

    public boolean contains(String machine) {
        return !needsEveryNode && emptied.containsKey(machine);
    }

    /** In words for an operator, for as long as they stay slow. */
    public List<String> describe() {
        return emptied.keySet().stream()
                .filter(machine -> historyOf(machine).slowAt == lookedAt)
                .map(machine -> "machine %s is slow, so its partitions go to others; check its CPU, memory and network"
                        .formatted(machine))
                .toList();
    }

    public void tick(TableIndex index, PartitionLoads loads) {
        if (time.since(lookedAt) < LOOK_EVERY_MS) {
            return;
        }
        long passedMs = Math.min(2 * LOOK_EVERY_MS, time.since(lookedAt));
        lookedAt = time.now();
        needsEveryNode = mayNeedEveryNode(index);
        Map<String, List<Member>> machines = index.table().members().stream()
                .filter(member -> member.live() && !member.draining())
                .collect(Collectors.groupingBy(member -> member.info().machine(), TreeMap::new, Collectors.toList()));
        // A slow disk holds up others' logs, which leave it.
        Map<String, Long> waitMicros = slowNodes.waits().culprits().stream()
                .filter(culprit -> culprit.wholeMachine() && culprit.cause() != Cause.DISK)
                .collect(Collectors.toMap(Culprit::machine, Culprit::waitMicros, Math::max));
        machines.keySet().forEach(machine -> note(historyOf(machine), waitMicros.containsKey(machine), passedMs));
        emptied.keySet().removeIf(machine -> !machines.containsKey(machine) || hasRecovered(historyOf(machine)));
        if (settings.relieveAbove() == 0 || !index.table().policy().relieves() || machines.size() < LEAST_MACHINES) {
            emptied.clear();
            return;
        }
        long waitMs = Math.min(
                LONGEST_WAIT_MS,
                Math.max(SHORTEST_WAIT_MS, WAIT_MS_PER_SQUARED_MACHINE * machines.size() * machines.size()));
        machines.forEach((machine, nodes) -> {
            long slowMs = historyOf(machine).slowMs;
            if (slowMs >= waitMs
                    && waitMicros.containsKey(machine)
                    && !emptied.containsKey(machine)
                    && !historyOf(machine).isExcused) {
                double load = ownedBy(nodes, index).mapToDouble(loads::totalOf).sum();
                boolean matters = (LIGHTER_THAN_A_PARTITION * load >= settings.relieveAbove()
                                && settings.relievesIn(index.table()))
                        || (slowMs >= QUIET_WAIT_MS && waitMicros.getOrDefault(machine, 0L) >= VERY_SLOW_MICROS);
                if (matters
                        && nodes.stream()
                                .anyMatch(node -> slowNodes
                                        .presentCauseOf(node.incarnation(), 1)
                                        .isPresent())) {
                    weigh(machine, nodes, machines.size(), index, loads);
                }
            }
        });
    }

    private void note(History history, boolean isSlow, long passedMs) {
        if (isSlow) {
            history.slowMs = Math.min(LONGEST_WAIT_MS, history.slowMs + passedMs);
            history.slowAt = time.now();
        } else {
            history.slowMs = Math.max(0, history.slowMs - WELL_COUNTS_TIMES * passedMs);
            history.isExcused &= time.since(history.slowAt) < WELL_MS_TO_END_AN_EXCUSE;
        }
    }

    private void weigh(String machine, List<Member> nodes, int machines, TableIndex index, PartitionLoads loads) {
        History history = historyOf(machine);
        Set<HashRange> ranges = ownedBy(nodes, index).map(Partition::range).collect(Collectors.toSet());
        Map.copyOf(emptied).forEach((earlier, emptying) -> {
            if (time.since(emptying.since()) < PARTITIONS_SUSPECT_MS
                    && machines < FEW_MACHINES
                    && emptying.ranges().stream().anyMatch(ranges::contains)) {
                emptied.remove(earlier);
                historyOf(earlier).isExcused = true;
                history.isExcused = true;
            }
        });
        if (!history.isExcused
                && emptied.size() < Math.max(1, machines / MACHINES_FOR_EACH_EMPTIED)
                && othersHaveRoomFor(nodes, index, loads)) {
            history.timesEmptied++;
            emptied.put(machine, new Emptying(time.now(), ranges));
        }
    }

    /** A machine with over twice the others' load may be slow for that reason. */
    private boolean othersHaveRoomFor(List<Member> nodes, TableIndex index, PartitionLoads loads) {
        List<Member> live =
                index.table().members().stream().filter(Member::live).toList();
        int others = live.size() - nodes.size();
        double own = ownedBy(nodes, index).mapToDouble(loads::weightOf).sum();
        double all = ownedBy(live, index).mapToDouble(loads::weightOf).sum();
        long busyPercents = live.stream()
                .mapToLong(member -> slowNodes.strainOf(member.incarnation()).busyPercent())
                .sum();
        return own / nodes.size() <= 2 * (all - own) / others && busyPercents < (long) MOST_BUSY_PERCENT * others;
    }

    /** A failover or a drain mustn't wait for memory that only a slow machine has. */
    private static boolean mayNeedEveryNode(TableIndex index) {
        return !index.table().evicted().isEmpty()
                || index.table().members().stream()
                        .anyMatch(member -> member.draining()
                                && !index.ownedBy(member.incarnation()).isEmpty());
    }

    private boolean hasRecovered(History history) {
        return time.since(history.slowAt) >= WELL_MS_TO_RETURN << Math.min(MAX_DOUBLINGS, history.timesEmptied - 1);
    }

    private static Stream<Partition> ownedBy(List<Member> nodes, TableIndex index) {
        return nodes.stream().flatMap(node -> index.ownedBy(node.incarnation()).stream());
    }

    private History historyOf(String machine) {
        return histories.computeIfAbsent(machine, unknown -> new History());
    }
}
