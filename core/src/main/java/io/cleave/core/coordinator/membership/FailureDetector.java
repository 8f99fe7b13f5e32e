package io.cleave.core.coordinator.membership;

import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.coordinator.state.Overview;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.protocol.Control.Heartbeat;
import io.cleave.core.protocol.Control.Symptoms;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.core.table.Zones;
import io.cleave.core.topic.TopicMemory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Which live members can be relied on, and which should be evicted.
 *
 * <p>A wrong eviction is safe and costs a second, so one silent machine gets no benefit of the doubt. Several at once
 * are more likely a restart or this coordinator's own trouble, and moving all their partitions would make that worse.
 * A process that is known to have gone isn't waited for, and one on a machine that is known to be slow is waited for a
 * little longer. Where three zones are up, all the machines of one of them count as one.
 */
public final class FailureDetector {
    private static final long NEVER = Watch.NEVER;

    /** How much of the timeout a vanished process is still given, to see whether it is the first of many. */
    private static final int VANISHED_SHARE_OF_TIMEOUT = 20;
    /** From here up, two machines are under a third of the cluster, and the others can carry their load. */
    private static final int MACHINES_THAT_SPARE_TWO = 7;

    /** A node repeats its symptoms every second, and the one message that says they have gone may be lost. */
    private static final long SYMPTOMS_LAST_MS = 3000;

    public final EmptiedMachines emptiedMachines;
    public final SlowNodes slowNodes;
    final GracePeriod grace;
    final MachineHealth machineHealth;
    final int leastOwners;

    private final TermClock time;
    private final long timeoutMs;
    private final long graceMs;
    /** Nodes that have come back from an eviction before their partitions had heirs, which counts as a restart. */
    private final Set<Integer> awaitPartitions = new HashSet<>();

    private final SurgeDetector surge;
    private final Map<Integer, Watch> watches = new TreeMap<>();
    private final Map<Address, List<Watch>> byPeer = new HashMap<>();
    private final Set<Incarnation> stuck = new HashSet<>();
    private List<Member> watched = List.of();
    private long severalMachines;
    private long unfit;

    /** Whether the only reason for the grace is that the term has just begun. */
    private boolean openingGrace = true;

    /** Until the ring is dealt out no client waits for a node, and JVMs that start together hold each other up. */
    private boolean founding;

    public FailureDetector(CoordinatorSettings settings, TermClock time, SurgeDetector surge, Table table) {
        this.surge = surge;
        this.time = time;
        timeoutMs = settings.nodeTimeout().toMillis();
        graceMs = settings.grace().toMillis();
        leastOwners = settings.leastOwners();
        grace = new GracePeriod(time, graceMs);
        machineHealth = new MachineHealth(time, timeoutMs);
        slowNodes = new SlowNodes(time, timeoutMs);
        emptiedMachines = new EmptiedMachines(settings, time, slowNodes);
        follow(table);
        // The nodes have yet to learn where to send their heartbeats.
        grace.lastAtLeast(2 * timeoutMs);
    }

    public void follow(Table table) {
        stuck.removeIf(incarnation -> !table.mayReplay(incarnation));
        founding = table.partitionOf(HashRange.ALL.last()).owner().equals(Incarnation.NONE);
        awaitPartitions.removeIf(node -> !table.awaitsFailoverOf(node));
        if (table.members() == watched) {
            return;
        }
        watched = table.members();
        boolean restarts = false;
        for (Member member : table.members()) {
            Watch old = watches.get(member.id());
            if (!member.live()) {
                watches.remove(member.id());
            } else if (old == null || !old.incarnation.equals(member.incarnation())) {
                Watch fresh = new Watch(member, time.now());
                if (old == null && table.awaitsFailoverOf(member.id())) {
                    awaitPartitions.add(member.id());
                }
                fresh.restartedAt = old != null || awaitPartitions.contains(member.id()) ? time.now() : NEVER;
                restarts |= fresh.restartedAt != NEVER;
                watches.put(member.id(), fresh);
            }
        }
        followZones(table);
        byPeer.clear();
        watches.values()
                .forEach(watch -> byPeer.computeIfAbsent(watch.peer, peer -> new ArrayList<>())
                        .add(watch));
        countUnfit();
        long machines =
                watches.values().stream().map(watch -> watch.machine).distinct().count();
        severalMachines = Math.max(machines >= MACHINES_THAT_SPARE_TWO ? 3 : 2, machines / 10);
        if (restarts && onSeveralMachines(watch -> isQuiet(watch) || time.since(watch.restartedAt) < 2 * timeoutMs)) {
            grace.renew();
            openingGrace = false;
        }
    }

    private void followZones(Table table) {
        List<NodeInfo> live =
                table.members().stream().filter(Member::live).map(Member::info).toList();
        boolean canSpareZone = live.stream()
                        .map(NodeInfo::zone)
                        .filter(zone -> !zone.isEmpty())
                        .distinct()
                        .count()
                >= Zones.TO_SPARE_ONE;
        for (NodeInfo node : live) {
            Objects.requireNonNull(watches.get(node.id())).domain = Zones.failureDomain(node, canSpareZone);
        }
    }

    /** Whether both are live, and one failure that the cluster can bear would take both. */
    public boolean mayFailTogether(Incarnation one, Incarnation other) {
        Watch first = watchOf(one);
        Watch second = watchOf(other);
        return first != null
                && second != null
                && (first.machine.equals(second.machine) || first.domain.equals(second.domain));
    }

    /** A sign of life other than a heartbeat, from a node that hasn't yet seen that it was admitted. */
    void heard(Incarnation from) {
        Watch watch = watchOf(from);
        if (watch != null) {
            watch.heardAt = time.now();
        }
    }

    public void heard(Heartbeat heartbeat) {
        Watch watch = watchOf(heartbeat.from());
        if (watch == null) {
            return;
        }
        if (watch.last != null) {
            surge.heardAfter(silence(watch));
        }
        if (watch.last != null && silence(watch) > timeoutMs / 2) {
            machineHealth.heardLate(watch.machine);
        }
        watch.heardAt = time.now();
        watch.vanishedAt = NEVER;
        watch.last = heartbeat;
        slowNodes.heard(heartbeat);
        if (heartbeat.writable() && watch.writableAt == NEVER) {
            watch.writableAt = time.now();
        }
        if (!isStalled(watch)) {
            watch.logWorkedAt = time.now();
        }
    }

    public void heard(Address from, Symptoms symptoms) {
        for (Watch watch : byPeer.getOrDefault(from, List.of())) {
            watch.cutFromStoreAt = symptoms.cutFromStore() ? time.now() : NEVER;
        }
    }

    /** Such a node serves what it has, but can't find a dead node's log. */
    public boolean lacksStore(Incarnation incarnation) {
        Watch watch = watchOf(incarnation);
        return watch != null && time.since(watch.cutFromStoreAt) < SYMPTOMS_LAST_MS;
    }

    public void evictedAsStuck(Incarnation incarnation) {
        stuck.add(incarnation);
    }

    /** Whether, in this term, the node was evicted for getting nowhere while it was to take this partition over. */
    public boolean gotStuckOn(Partition partition, int node) {
        return stuck.stream()
                .anyMatch(incarnation -> incarnation.node() == node
                        && !partition.isSettled()
                        && !partition.lineage().get(0).holder().equals(incarnation)
                        && (partition.owner().equals(incarnation)
                                || partition.lineage().stream()
                                        .anyMatch(tenure -> tenure.holder().equals(incarnation))));
    }

    public boolean anyFitWithStore() {
        return watches.values().stream().anyMatch(watch -> isFit(watch) && !lacksStore(watch.incarnation));
    }

    /** A node that is being stopped is expected to vanish, and if it wasn't seen off, the whole cluster is stopping. */
    public void vanished(Address peer) {
        for (Watch watch : byPeer.getOrDefault(peer, List.of())) {
            if (!watch.leaving && watch.vanishedAt == NEVER) {
                // One that went with the last holder has had that wait during the change of holder.
                boolean wentEarlier = watch.last == null && openingGrace && grace.isOn();
                watch.vanishedAt = time.now() - (wentEarlier ? timeoutMs / VANISHED_SHARE_OF_TIMEOUT : 0);
                machineHealth.processVanished(watch.domain);
            }
        }
    }

    public void tick() {
        machineHealth.tick();
        countUnfit();
        if (onSeveralMachines(watch -> silence(watch) > timeoutMs && silence(watch) < timeoutMs + graceMs)) {
            // It outlasts the silence a little, because connections don't all come back at the same moment.
            grace.lastAtLeast(timeoutMs);
            openingGrace = false;
        } else if (openingGrace && grace.isOn() && hasFoundOnlyOneLoss()) {
            grace.lastAtMost(0);
        } else if (grace.isOn() && unfit == 0 && awaitPartitions.isEmpty()) {
            grace.lastAtMost(timeoutMs);
        }
        long stalled = watches.values().stream().filter(this::isStalled).count();
        if (stalled > 0 && stalled >= watches.size() - unfit) {
            // The bookies are at fault, and an heir's log would do no better.
            watches.values().forEach(watch -> watch.logWorkedAt = time.now());
        }
    }

    /** How many live members weren't fit at the last tick or commit. */
    public long unfit() {
        return unfit;
    }

    private void countUnfit() {
        unfit = watches.values().stream().filter(watch -> !isFit(watch)).count();
    }

    public boolean inGrace() {
        return grace.isOn();
    }

    /** A large cluster may take longer to start than the longest grace. */
    boolean mayBeRestarting() {
        return grace.isOn() || grace.isSpent();
    }

    /** Who should be evicted now, and why. */
    public Map<Incarnation, String> overdue() {
        if (grace.isOn() || watches.values().stream().noneMatch(this::isOverdue) || !anyFit()) {
            return Map.of();
        }
        // Machines that fell silent together pass the timeout up to a heartbeat apart.
        boolean mayBeShared = onSeveralMachines(this::isQuiet);
        Map<Incarnation, String> overdue = new LinkedHashMap<>();
        for (Watch watch : watches.values()) {
            if (isOverdue(watch) && !isExcused(watch, mayBeShared)) {
                overdue.put(watch.incarnation, complaint(watch));
            }
        }
        return overdue;
    }

    private boolean isExcused(Watch watch, boolean mayBeShared) {
        return (silence(watch) < 3 * timeoutMs / 2 && (mayBeShared || mayBeSlow(watch)))
                || (silence(watch) < 2 * timeoutMs && mayBeWarmingUp(watch))
                || (silence(watch) < graceMs && founding && watch.vanishedAt == NEVER && isQuiet(watch));
    }

    /** Those halfway to an eviction, unless so many are quiet that a grace is likelier. */
    public List<Incarnation> suspects() {
        List<Incarnation> quiet = watches.values().stream()
                .filter(this::isQuiet)
                .map(watch -> watch.incarnation)
                .toList();
        return quiet.isEmpty() || grace.isOn() || onSeveralMachines(this::isQuiet) ? List.of() : quiet;
    }

    /** Whether nothing suggests a wider outage or a planned stop, which a shorter timeout must not hurry. */
    boolean mayEvictEarly(Incarnation incarnation) {
        Watch silent = watchOf(incarnation);
        return silent != null
                && !silent.leaving
                && !grace.isOn()
                && anyFitBesides(incarnation)
                && !onSeveralMachines(watch -> watch == silent || isQuiet(watch));
    }

    /** Since its last heartbeat, if it is live and has sent one. */
    OptionalLong silenceMs(Incarnation incarnation) {
        Watch watch = watchOf(incarnation);
        return watch == null || watch.last == null ? OptionalLong.empty() : OptionalLong.of(silence(watch));
    }

    /** Whether it is live, and has sent a heartbeat lately. */
    public boolean isHeard(Incarnation incarnation) {
        Watch watch = watchOf(incarnation);
        return watch != null && watch.last != null && !isQuiet(watch);
    }

    /** Whether it is heard and its log works, so that it may be given partitions. */
    public boolean isFit(Incarnation incarnation) {
        Watch watch = watchOf(incarnation);
        return watch != null && isFit(watch);
    }

    void leaves(Incarnation incarnation) {
        Watch watch = watchOf(incarnation);
        if (watch != null) {
            watch.leaving = true;
        }
    }

    public boolean isLeaving(Incarnation incarnation) {
        Watch watch = watchOf(incarnation);
        return watch != null && watch.leaving;
    }

    /** Whether it should own nothing, because it is draining or being stopped, or its machine is slow. */
    public boolean isRetiring(Member member) {
        return member.draining()
                || isLeaving(member.incarnation())
                || emptiedMachines.contains(member.info().machine());
    }

    public boolean anyFitBesides(Incarnation incarnation) {
        return watches.values().stream().anyMatch(watch -> isFit(watch) && !watch.incarnation.equals(incarnation));
    }

    /** How long ago it first reported a working log, or -1 if it hasn't. */
    public long writableForMs(Incarnation incarnation) {
        Watch watch = watchOf(incarnation);
        return watch == null || watch.writableAt == NEVER ? -1 : time.since(watch.writableAt);
    }

    /** Whose log it last said that it follows, or {@code NONE}. */
    public Incarnation followedBy(Incarnation follower) {
        Watch watch = watchOf(follower);
        return watch == null || watch.last == null ? Incarnation.NONE : watch.last.following();
    }

    /** None, until it has sent a heartbeat. */
    public TopicMemory memoryOf(Incarnation incarnation) {
        Watch watch = watchOf(incarnation);
        return watch == null || watch.last == null ? new TopicMemory(0) : watch.last.memory();
    }

    /** The share of its machine's CPU that it last reported to be in use, from 0 to 1. */
    public double machineBusyOf(Incarnation incarnation) {
        Watch watch = watchOf(incarnation);
        return watch == null || watch.last == null ? 0 : watch.last.machineBusyPercent() / 100.0;
    }

    public Map<Integer, Overview.NodeReport> reports() {
        Map<Integer, Overview.NodeReport> reports = new TreeMap<>();
        watches.forEach((node, watch) -> {
            Heartbeat last = watch.last;
            if (last != null) {
                reports.put(
                        node,
                        new Overview.NodeReport(
                                silence(watch),
                                last.writable(),
                                last.logStalledMs(),
                                last.tableVersion(),
                                last.ringVersion(),
                                last.memory(),
                                last.storage()));
            }
        });
        return reports;
    }

    private @Nullable Watch watchOf(Incarnation incarnation) {
        Watch watch = watches.get(incarnation.node());
        return watch != null && watch.incarnation.equals(incarnation) ? watch : null;
    }

    private boolean anyFit() {
        return anyFitBesides(Incarnation.NONE);
    }

    private long silence(Watch watch) {
        return time.since(watch.heardAt);
    }

    private boolean isQuiet(Watch watch) {
        return silence(watch) > timeoutMs / 2 || watch.vanishedAt != NEVER;
    }

    /** A log that has never worked doesn't count: its node owns nothing, and would only join again. */
    private boolean isStalled(Watch watch) {
        return watch.last != null && watch.writableAt != NEVER && watch.last.logStalledMs() > timeoutMs / 2;
    }

    private boolean isFit(Watch watch) {
        return watch.writableAt != NEVER && !isQuiet(watch) && !isStalled(watch);
    }

    private boolean isOverdue(Watch watch) {
        return silence(watch) > timeoutMs
                || isGone(watch)
                || (isStalled(watch) && time.since(watch.logWorkedAt) > 2 * timeoutMs);
    }

    private boolean isGone(Watch watch) {
        return watch.vanishedAt != NEVER
                && time.since(watch.vanishedAt) >= timeoutMs / VANISHED_SHARE_OF_TIMEOUT
                && !machineHealth.severalHaveLostProcesses();
    }

    /** A process has gone, probably along with the last lease holder, and the other machines have reported. */
    private boolean hasFoundOnlyOneLoss() {
        return watches.values().stream().anyMatch(this::isGone) && !onSeveralMachines(watch -> !isFit(watch));
    }

    /** Its machine is still heard, so it isn't lost, and has lately kept a living node waiting too. */
    private boolean mayBeSlow(Watch watch) {
        return watch.vanishedAt == NEVER
                && isQuiet(watch)
                && machineHealth.hasBeenLate(watch.machine)
                && watches.values().stream().anyMatch(other -> other.machine.equals(watch.machine) && !isQuiet(other));
    }

    /** Nothing says that its process or its whole machine has gone, and a long pause is to be expected. */
    private boolean mayBeWarmingUp(Watch watch) {
        if (!surge.isOn() || watch.vanishedAt != NEVER || !isQuiet(watch)) {
            return false;
        }
        return !areSeveralAndAllQuiet(other -> other.machine.equals(watch.machine))
                && !areSeveralAndAllQuiet(other -> other.domain.equals(watch.domain));
    }

    private boolean areSeveralAndAllQuiet(Predicate<Watch> among) {
        List<Watch> those = watches.values().stream().filter(among).toList();
        return those.size() > 1 && those.stream().allMatch(this::isQuiet);
    }

    private String complaint(Watch watch) {
        if (watch.vanishedAt != NEVER) {
            return "its process has gone";
        }
        return silence(watch) > timeoutMs ? "silent for " + silence(watch) + " ms" : "its log is stalled";
    }

    /** The zone with the most such machines counts as one. */
    private boolean onSeveralMachines(Predicate<Watch> condition) {
        IntSummaryStatistics machinesByDomain = watches.values().stream()
                .filter(condition)
                .collect(Collectors.groupingBy(
                        watch -> watch.domain, Collectors.mapping(watch -> watch.machine, Collectors.toSet())))
                .values()
                .stream()
                .mapToInt(Set::size)
                .summaryStatistics();
        return machinesByDomain.getCount() > 0
                && machinesByDomain.getSum() - machinesByDomain.getMax() + 1 >= severalMachines;
    }
}
