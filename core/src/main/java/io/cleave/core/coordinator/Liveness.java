package io.cleave.core.coordinator;

import io.cleave.core.protocol.Control.Heartbeat;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which live members can be relied on, and which should be evicted.
 *
 * <p>A wrong eviction is safe and costs a second, so one silent machine gets no benefit of the doubt. Several at once
 * are more likely a restart or this coordinator's own trouble, and moving all their partitions would make that worse.
 * A process that is known to have gone isn't waited for, and one on a machine that is known to be slow is waited for a
 * little longer.
 */
final class Liveness {
    /** What is known of one live incarnation. */
    private static final class Watch {
        final Incarnation incarnation;
        final String machine;
        final Address peer;
        long heardAt;
        long logWorkedAt;
        long writableAt = NEVER;
        long restartedAt = NEVER;
        long vanishedAt = NEVER;
        boolean leaving;

        @Nullable
        Heartbeat last;

        Watch(Member member, long now) {
            incarnation = member.incarnation();
            machine = member.info().machine();
            peer = member.info().peer();
            heardAt = now;
            logWorkedAt = now;
        }
    }

    private static final long NEVER = Long.MIN_VALUE / 2;

    /** How much of the timeout a vanished process is still given, to see whether it is the first of many. */
    private static final int VANISHED_SHARE_OF_TIMEOUT = 20;

    private final Attention time;
    private final long timeoutMs;
    private final long graceMs;
    private final Grace grace;
    private final MachineSymptoms symptoms;
    private final Map<Integer, Watch> watches = new TreeMap<>();
    private long severalMachines;

    Liveness(Settings settings, Attention time, Table table) {
        this.time = time;
        timeoutMs = settings.nodeTimeout().toMillis();
        graceMs = settings.grace().toMillis();
        grace = new Grace(time, graceMs);
        symptoms = new MachineSymptoms(time, timeoutMs);
        follow(table);
        // The nodes have yet to learn where to send their heartbeats.
        grace.lastAtLeast(2 * timeoutMs);
    }

    void follow(Table table) {
        boolean restarts = false;
        for (Member member : table.members()) {
            Watch old = watches.get(member.id());
            if (!member.live()) {
                watches.remove(member.id());
            } else if (old == null || !old.incarnation.equals(member.incarnation())) {
                Watch fresh = new Watch(member, time.now());
                fresh.restartedAt = old == null ? NEVER : time.now();
                restarts |= old != null;
                watches.put(member.id(), fresh);
            }
        }
        severalMachines = Math.max(2, machinesWhere(watch -> true) / 10);
        if (restarts && onSeveralMachines(watch -> isQuiet(watch) || time.since(watch.restartedAt) < 2 * timeoutMs)) {
            grace.lastAtLeast(graceMs);
        }
    }

    /** A sign of life other than a heartbeat, from a node that hasn't yet seen that it was admitted. */
    void heard(Incarnation from) {
        Watch watch = watchOf(from);
        if (watch != null) {
            watch.heardAt = time.now();
        }
    }

    void heard(Heartbeat heartbeat) {
        Watch watch = watchOf(heartbeat.from());
        if (watch == null) {
            return;
        }
        if (watch.last != null && silence(watch) > timeoutMs / 2) {
            symptoms.heardLate(watch.machine);
        }
        watch.heardAt = time.now();
        watch.vanishedAt = NEVER;
        watch.last = heartbeat;
        if (heartbeat.writable() && watch.writableAt == NEVER) {
            watch.writableAt = time.now();
        }
        if (!isStalled(watch)) {
            watch.logWorkedAt = time.now();
        }
    }

    /** A node that is being stopped is expected to vanish, and if it wasn't seen off, the whole cluster is stopping. */
    void vanished(Address peer) {
        for (Watch watch : watches.values()) {
            if (watch.peer.equals(peer) && !watch.leaving && watch.vanishedAt == NEVER) {
                watch.vanishedAt = time.now();
                symptoms.processVanished(watch.machine);
            }
        }
    }

    void tick() {
        symptoms.tick();
        if (onSeveralMachines(watch -> silence(watch) > timeoutMs && silence(watch) < timeoutMs + graceMs)) {
            // It outlasts the silence a little, because connections don't all come back at the same moment.
            grace.lastAtLeast(timeoutMs);
        } else if (grace.isOn() && watches.values().stream().allMatch(this::isFit)) {
            grace.lastAtMost(timeoutMs);
        }
        long stalled = watches.values().stream().filter(this::isStalled).count();
        if (stalled > 0
                && stalled >= watches.values().stream().filter(this::isFit).count()) {
            // The bookies are at fault, and an heir's log would do no better.
            watches.values().forEach(watch -> watch.logWorkedAt = time.now());
        }
    }

    boolean inGrace() {
        return grace.isOn();
    }

    /** Who should be evicted now, and why. */
    Map<Incarnation, String> overdue() {
        if (grace.isOn() || watches.values().stream().noneMatch(this::isOverdue) || !anyFit()) {
            return Map.of();
        }
        // Machines that fell silent together pass the timeout up to a heartbeat apart.
        boolean mayBeShared = onSeveralMachines(this::isQuiet);
        Map<Incarnation, String> overdue = new LinkedHashMap<>();
        for (Watch watch : watches.values()) {
            if (isOverdue(watch) && !((mayBeShared || mayBeSlow(watch)) && silence(watch) < 3 * timeoutMs / 2)) {
                overdue.put(watch.incarnation, complaint(watch));
            }
        }
        return overdue;
    }

    /** Those halfway to an eviction, unless so many are quiet that a grace is likelier. */
    List<Incarnation> suspects() {
        List<Incarnation> quiet = watches.values().stream()
                .filter(this::isQuiet)
                .map(watch -> watch.incarnation)
                .toList();
        return quiet.isEmpty() || grace.isOn() || onSeveralMachines(this::isQuiet) ? List.of() : quiet;
    }

    /** Whether it is live, and has sent a heartbeat lately. */
    boolean isHeard(Incarnation incarnation) {
        Watch watch = watchOf(incarnation);
        return watch != null && watch.last != null && !isQuiet(watch);
    }

    /** Whether it is heard and its log works, so that it may be given partitions. */
    boolean isFit(Incarnation incarnation) {
        Watch watch = watchOf(incarnation);
        return watch != null && isFit(watch);
    }

    void leaves(Incarnation incarnation) {
        Watch watch = watchOf(incarnation);
        if (watch != null) {
            watch.leaving = true;
        }
    }

    boolean isLeaving(Incarnation incarnation) {
        Watch watch = watchOf(incarnation);
        return watch != null && watch.leaving;
    }

    /** Whether it should own nothing, because it is draining or being stopped. */
    boolean isRetiring(Member member) {
        return member.draining() || isLeaving(member.incarnation());
    }

    boolean anyFitBesides(Incarnation incarnation) {
        return watches.values().stream().anyMatch(watch -> isFit(watch) && !watch.incarnation.equals(incarnation));
    }

    /** How long ago it first reported a working log, or -1 if it hasn't. */
    long writableForMs(Incarnation incarnation) {
        Watch watch = watchOf(incarnation);
        return watch == null || watch.writableAt == NEVER ? -1 : time.since(watch.writableAt);
    }

    Map<Integer, Overview.NodeReport> reports() {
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
                                last.ringVersion()));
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
                && !symptoms.severalHaveLostProcesses();
    }

    /** Its machine is still heard, so it isn't lost, and has lately kept a living node waiting too. */
    private boolean mayBeSlow(Watch watch) {
        return watch.vanishedAt == NEVER
                && isQuiet(watch)
                && symptoms.hasBeenLate(watch.machine)
                && watches.values().stream().anyMatch(other -> other.machine.equals(watch.machine) && !isQuiet(other));
    }

    private String complaint(Watch watch) {
        if (watch.vanishedAt != NEVER) {
            return "its process has gone";
        }
        return silence(watch) > timeoutMs ? "silent for " + silence(watch) + " ms" : "its log is stalled";
    }

    private boolean onSeveralMachines(Predicate<Watch> condition) {
        return machinesWhere(condition) >= severalMachines;
    }

    private long machinesWhere(Predicate<Watch> condition) {
        return watches.values().stream()
                .filter(condition)
                .map(watch -> watch.machine)
                .distinct()
                .count();
    }
}
