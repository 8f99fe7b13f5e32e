package io.cleave.core.coordinator.membership;

import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.protocol.Control;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Chooses the machines that are to own nothing, because their heartbeats keep coming late while the others' don't.
 *
 * <p>A busy owner is late too, and moving its partitions would only move the trouble. So a machine with over twice the others' load
 * keeps them, and so does one that fell behind just after it got some from a slow machine. Both are then excused.
 */
public final class SlowMachines {
    private static final int TIMEOUTS_PER_PERIOD = 10;
    private static final int LATE_BY_SHARE_OF_TIMEOUT = 5;

    /** A node is late in a period if it is overdue for this share of it. */
    private static final int OVERDUE_SHARE_OF_PERIOD = 4;

    /** Machines that share a crowded host are all late now and then, and chance decides which is the latest. */
    private static final int TIMES_AS_LATE_AS_OTHERS = 4;

    private static final int SLOW_PERIODS_TO_EMPTY = 3;

    /** It doubles each time, since an empty machine may be on time only because it is idle. */
    private static final int TIMELY_PERIODS_TO_RETURN = 6;

    private static final int MAX_DOUBLINGS = 6;
    private static final int PERIODS_THAT_PARTITIONS_ARE_SUSPECT = 12;
    private static final int TIMELY_PERIODS_TO_END_AN_EXCUSE = 60;
    private static final int LEAST_MACHINES = 3;
    private static final int MACHINES_FOR_EACH_EMPTIED = 10;

    private static final class History {
        int slowPeriods;
        int timelyPeriods;
        int timesEmptied;
        boolean isExcused;
    }

    private record Emptying(long since, List<HashRange> ranges) {}

    private final TermClock time;
    private final long timeoutMs;
    private final long periodMs;
    private final Map<Integer, Long> overdueMsByNode = new HashMap<>();
    private final Map<String, History> histories = new HashMap<>();
    private final Map<String, Emptying> emptied = new TreeMap<>();
    private long periodBeganAt;

    SlowMachines(TermClock time, long timeoutMs) {
        this.time = time;
        this.timeoutMs = timeoutMs;
        periodMs = TIMEOUTS_PER_PERIOD * timeoutMs;
    }

    void heardAfter(int node, long silenceMs) {
        long overdueMs = silenceMs - Control.LookAt.heartbeatMsFor(timeoutMs);
        if (overdueMs > timeoutMs / LATE_BY_SHARE_OF_TIMEOUT) {
            overdueMsByNode.merge(node, overdueMs, Long::sum);
        }
    }

    boolean isToBeEmptied(String machine) {
        return emptied.containsKey(machine);
    }

    /** In words for an operator, for as long as they stay slow. */
    public List<String> describe() {
        return emptied.keySet().stream()
                .filter(machine -> historyOf(machine).slowPeriods > 0)
                .map(machine -> "machine %s is slow, so its partitions go to others; check its CPU, memory and network"
                        .formatted(machine))
                .toList();
    }

    public void tick(TableIndex index, PartitionLoads loads) {
        if (time.since(periodBeganAt) < periodMs) {
            return;
        }
        periodBeganAt = time.now();
        Map<String, List<Member>> machines = index.table().members().stream()
                .filter(member -> member.live() && !member.draining())
                .collect(Collectors.groupingBy(member -> member.info().machine(), TreeMap::new, Collectors.toList()));
        endPeriod(machines);
        overdueMsByNode.clear();
        emptied.keySet().removeIf(machine -> !machines.containsKey(machine) || hasRecovered(historyOf(machine)));
        long troubled = machines.keySet().stream()
                .filter(machine -> historyOf(machine).timelyPeriods == 0)
                .count();
        int most = Math.max(1, machines.size() / MACHINES_FOR_EACH_EMPTIED);
        if (machines.size() < LEAST_MACHINES || mayNeedEveryNode(index)) {
            emptied.clear();
        } else if (troubled <= most) {
            machines.forEach((machine, nodes) -> {
                History history = historyOf(machine);
                if (history.slowPeriods >= SLOW_PERIODS_TO_EMPTY && !isToBeEmptied(machine) && !history.isExcused) {
                    weigh(machine, nodes, most, index, loads);
                }
            });
        }
    }

    private void endPeriod(Map<String, List<Member>> machines) {
        long usualMs = lowerMedian(machines.values().stream().mapToLong(this::overdueMsOf));
        machines.forEach((machine, nodes) -> {
            long overdueMs = overdueMsOf(nodes);
            boolean late = overdueMs >= periodMs / OVERDUE_SHARE_OF_PERIOD;
            boolean slow = late && overdueMs >= TIMES_AS_LATE_AS_OTHERS * usualMs;
            History history = historyOf(machine);
            history.slowPeriods = slow ? history.slowPeriods + 1 : 0;
            history.timelyPeriods = late ? 0 : history.timelyPeriods + 1;
            history.isExcused &= history.timelyPeriods < TIMELY_PERIODS_TO_END_AN_EXCUSE;
        });
    }

    /** For how long most of a machine's nodes were overdue in this period. */
    private long overdueMsOf(List<Member> nodes) {
        return lowerMedian(nodes.stream().mapToLong(node -> overdueMsByNode.getOrDefault(node.id(), 0L)));
    }

    private static long lowerMedian(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    }

    private void weigh(String machine, List<Member> nodes, int most, TableIndex index, PartitionLoads loads) {
        History history = historyOf(machine);
        List<HashRange> ranges = ownedBy(nodes, index).map(Partition::range).toList();
        for (String earlier : List.copyOf(emptied.keySet())) {
            if (hasJustLost(Objects.requireNonNull(emptied.get(earlier)), ranges)) {
                emptied.remove(earlier);
                historyOf(earlier).isExcused = true;
                history.isExcused = true;
            }
        }
        double own = ownedBy(nodes, index).mapToDouble(loads::weightOf).sum();
        double all =
                index.table().partitions().stream().mapToDouble(loads::weightOf).sum();
        long others = index.table().members().stream().filter(Member::live).count() - nodes.size();
        boolean isBusy = own / nodes.size() > 2 * (all - own) / (double) others;
        if (!history.isExcused && !isBusy && emptied.size() < most) {
            history.timesEmptied++;
            emptied.put(machine, new Emptying(time.now(), ranges));
        }
    }

    private boolean hasJustLost(Emptying emptying, List<HashRange> ranges) {
        Set<HashRange> lost = new HashSet<>(emptying.ranges());
        return time.since(emptying.since()) < PERIODS_THAT_PARTITIONS_ARE_SUSPECT * periodMs
                && ranges.stream().anyMatch(lost::contains);
    }

    /** A failover or a drain mustn't wait for memory that only a slow machine has. */
    private static boolean mayNeedEveryNode(TableIndex index) {
        return !index.table().evicted().isEmpty()
                || index.table().members().stream()
                        .anyMatch(member -> member.draining()
                                && !index.ownedBy(member.incarnation()).isEmpty());
    }

    private static boolean hasRecovered(History history) {
        return history.timelyPeriods >= TIMELY_PERIODS_TO_RETURN << Math.min(MAX_DOUBLINGS, history.timesEmptied - 1);
    }

    private static Stream<Partition> ownedBy(List<Member> nodes, TableIndex index) {
        return nodes.stream().flatMap(node -> index.ownedBy(node.incarnation()).stream());
    }

    private History historyOf(String machine) {
        return histories.computeIfAbsent(machine, unknown -> new History());
    }
}
