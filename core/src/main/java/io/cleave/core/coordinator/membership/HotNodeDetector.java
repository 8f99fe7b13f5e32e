package io.cleave.core.coordinator.membership;

import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.coordinator.state.Pacing;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.log.LogEnds;
import io.cleave.core.protocol.Control;
import io.cleave.core.table.Child;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A faster failure detector for the few nodes that take many appends, where each moment of silence holds up thousands
 * of them. Such a node sends heartbeats more often. It is overdue once they have stopped for an {@link AdaptiveTimeout}
 * and a {@link LogProbe} confirms that its log has stopped too. The rules of {@link FailureDetector} go on applying.
 *
 * <p>If the rest of its machine is silent too, the other nodes there are evicted with it. One commit then does for all.
 */
public final class HotNodeDetector {
    private static final long FIND_HOT_EVERY_MS = 100;
    /** A node that has just become hot is compiling code or serving a backlog, and is allowed to stumble. */
    private static final int SETTLES_IN_TIMEOUTS = 2;

    /** A node that is heard again this soon was never worth evicting. */
    private static final int FALSE_ALARM_WITHIN_TIMEOUTS = 2;

    private static final double SUSPECT_AT_SHARE = 0.4;
    private static final double LOG_STILL_FOR_SHARE = 0.3;
    private static final double MISSED_AFTER_HEARTBEATS = 1.25;

    private static final class HotNode {
        final String machine;
        final long since;

        /** Only while it is suspected. */
        @Nullable
        LogProbe probe;

        HotNode(String machine, long now) {
            this.machine = machine;
            since = now;
        }
    }

    private final CoordinatorSettings settings;
    private final TermClock time;
    private final FailureDetector failureDetector;
    private final PartitionLoads loads;
    private final SurgeDetector surge;
    private final LogEnds logs;
    private final Executor thread;
    private final long usualTimeoutMs;
    private final AdaptiveTimeout timeout;
    private final Map<Incarnation, HotNode> hot = new LinkedHashMap<>();
    private final Map<String, Long> machineHeardAt = new HashMap<>();
    /** When each node that was found overdue had last been heard. */
    private final Map<Incarnation, Long> accused = new HashMap<>();

    /** Those whose hot node was found overdue, and that haven't been heard since. */
    private final Set<String> lostMachines = new HashSet<>();

    private long searchedAt;

    public HotNodeDetector(
            CoordinatorSettings settings,
            TermClock time,
            FailureDetector failureDetector,
            PartitionLoads loads,
            SurgeDetector surge,
            LogEnds logs,
            Executor thread) {
        this.surge = surge;
        this.settings = settings;
        this.time = time;
        this.failureDetector = failureDetector;
        this.loads = loads;
        this.logs = logs;
        this.thread = thread;
        usualTimeoutMs = settings.nodeTimeout().toMillis();
        timeout = new AdaptiveTimeout(time, usualTimeoutMs);
    }

    /** Must be told of a heartbeat before {@link FailureDetector} is. */
    public void heard(Incarnation from, String machine) {
        stillRuns(from);
        HotNode node = hot.get(from);
        long dueInMs = Control.LookAt.heartbeatMsFor(
                node != null && time.since(node.since) > usualTimeoutMs ? timeout.shortestMs() : usualTimeoutMs);
        failureDetector
                .silenceMs(from)
                .ifPresent(silenceMs -> timeout.heartbeatWasLate(machine, silenceMs - dueInMs, silenceOf(machine)));
        machineHeardAt.put(machine, time.now());
        lostMachines.remove(machine);
        if (node != null) {
            node.probe = null;
        }
    }

    /** Its machine is back. The new incarnation would otherwise be evicted before its first heartbeat. */
    public void askedToJoin(Control.Join join) {
        stillRuns(join.replaces());
        lostMachines.remove(join.info().machine());
    }

    /** Its process has shown a sign of life. If it has just been found overdue, that was a false alarm. */
    private void stillRuns(Incarnation incarnation) {
        Long lastHeardAt = accused.remove(incarnation);
        if (lastHeardAt != null) {
            timeout.falseAlarm(time.since(lastHeardAt));
        }
    }

    /** What the node is told, which sets the pace of its heartbeats. */
    public long shortestTimeoutMs(Incarnation node) {
        return hot.containsKey(node) ? timeout.shortestMs() : usualTimeoutMs;
    }

    public void tick(TableIndex index) {
        hot.keySet().removeIf(node -> !index.table().isLive(node));
        accused.values().removeIf(heardAt -> time.since(heardAt) > FALSE_ALARM_WITHIN_TIMEOUTS * usualTimeoutMs);
        lostMachines.removeIf(machine -> silenceOf(machine) > FALSE_ALARM_WITHIN_TIMEOUTS * usualTimeoutMs);
        if (settings.hotAbove() > 0
                && time.since(searchedAt)
                        >= Math.max(
                                FIND_HOT_EVERY_MS,
                                Pacing.restMsAfter(index.table().partitions().size()))) {
            searchedAt = time.now();
            findHot(index);
        }
        hot.forEach((incarnation, node) -> {
            if (node.probe == null && isSettled(node) && isSilentFor(SUSPECT_AT_SHARE, incarnation, node, index)) {
                node.probe = new LogProbe(time, logs, thread, incarnation.logId());
            }
            if (node.probe != null) {
                node.probe.tick();
            }
        });
    }

    public boolean isSuspect(Member member) {
        HotNode node = hot.get(member.incarnation());
        return (node != null && node.probe != null) || isSuspect(member.info().machine());
    }

    public List<Incarnation> suspects(TableIndex index) {
        if (lostMachines.isEmpty() && hot.values().stream().allMatch(node -> node.probe == null)) {
            return List.of();
        }
        return index.table().members().stream()
                .filter(member -> isSuspect(member) && failureDetector.mayEvictEarly(member.incarnation()))
                .map(Member::incarnation)
                .toList();
    }

    /** Who should be evicted now, and why. */
    public Map<Incarnation, String> overdue(TableIndex index) {
        Map<Incarnation, String> overdue = new LinkedHashMap<>();
        hot.forEach((incarnation, node) -> {
            if (node.probe != null
                    && node.probe.stillForMs() >= LOG_STILL_FOR_SHARE * timeout.shortestMs()
                    && isSilentFor(1, incarnation, node, index)
                    && failureDetector.mayEvictEarly(incarnation)
                    && !isAnotherMachineSuspected(node)) {
                long silenceMs = failureDetector.silenceMs(incarnation).orElse(0);
                accused.put(incarnation, time.now() - silenceMs);
                lostMachines.add(node.machine);
                overdue.put(incarnation, "it is hot, silent for " + silenceMs + " ms, and its log has stopped");
            }
        });
        for (Member member :
                lostMachines.isEmpty() ? List.<Member>of() : index.table().members()) {
            String machine = member.info().machine();
            if (lostMachines.contains(machine)
                    && silenceOf(machine) >= machineTimeoutMs(machine)
                    && failureDetector.mayEvictEarly(member.incarnation())) {
                overdue.putIfAbsent(
                        member.incarnation(), "its machine has been silent for " + silenceOf(machine) + " ms");
            }
        }
        return overdue;
    }

    /** Its hot node is in doubt, and each of its other nodes has missed a heartbeat. */
    private boolean isSuspect(String machine) {
        return silenceOf(machine) > MISSED_AFTER_HEARTBEATS * Control.LookAt.heartbeatMsFor(usualTimeoutMs)
                && (lostMachines.contains(machine)
                        || hot.values().stream().anyMatch(node -> node.probe != null && node.machine.equals(machine)));
    }

    /** That would sooner mean a stall that they share than two failures. */
    private boolean isAnotherMachineSuspected(HotNode node) {
        return hot.values().stream().anyMatch(other -> other.probe != null && !other.machine.equals(node.machine));
    }

    private boolean isSettled(HotNode node) {
        return time.since(node.since) >= SETTLES_IN_TIMEOUTS * usualTimeoutMs;
    }

    private boolean isSilentFor(double shareOfTimeout, Incarnation incarnation, HotNode node, TableIndex index) {
        return (!surge.isOn()
                        && failureDetector.silenceMs(incarnation).orElse(0)
                                >= shareOfTimeout * timeout.forProcessMs(node.machine))
                || (silenceOf(node.machine) >= shareOfTimeout * machineTimeoutMs(node.machine)
                        && hasNeighbour(incarnation, node, index));
    }

    /** Long enough for each of the machine's other nodes to have missed two heartbeats. */
    private long machineTimeoutMs(String machine) {
        return Math.max(timeout.forMachineMs(machine), 2 * Control.LookAt.heartbeatMsFor(usualTimeoutMs));
    }

    private long silenceOf(String machine) {
        return time.since(machineHeardAt.getOrDefault(machine, time.now()));
    }

    private static boolean hasNeighbour(Incarnation incarnation, HotNode node, TableIndex index) {
        return index.table().members().stream()
                .anyMatch(other -> other.live()
                        && other.id() != incarnation.node()
                        && other.info().machine().equals(node.machine));
    }

    /** A node cools as soon as its load says so, since an idle log's standing still proves nothing. */
    private void findHot(TableIndex index) {
        hot.keySet().removeIf(node -> rateOf(node, index) < settings.hotAbove() / 2.0);
        for (Member member : index.table().members()) {
            if (member.live() && rateOf(member.incarnation(), index) >= settings.hotAbove()) {
                hot.computeIfAbsent(
                        member.incarnation(),
                        unused -> new HotNode(member.info().machine(), time.now()));
            }
        }
    }

    /** It includes what the node is about to take and has yet to give, so that both ends of a cutover are watched. */
    private double rateOf(Incarnation node, TableIndex index) {
        double rate = 0;
        for (Partition partition : index.ownedBy(node)) {
            rate += loads.rateOf(partition);
        }
        for (Partition partition : index.givenBy(node)) {
            rate += loads.rateOf(partition);
        }
        for (Split split : index.openSplits()) {
            for (Child child : split.moving()) {
                rate += split.phase() == Phase.INTENT && child.destination().equals(node) ? child.load() : 0;
            }
        }
        return rate;
    }
}
