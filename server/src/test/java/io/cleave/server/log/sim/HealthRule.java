package io.cleave.server.log.sim;

import io.cleave.core.sim.World;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.Copy;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.retention.CopyReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * A status that finds no ledger short means three whole copies on three machines, as far as any process knows. This is
 * checked after every step. News has to travel, so damage counts from the end of the first round that reports it, and
 * then for good, whatever repair was under way.
 */
final class HealthRule {
    /** A call's timeout and the pause between rounds. A round that follows this late may have followed a timeout. */
    private static final long TIMED_OUT = 3 * World.SECOND;

    /** @param mishaps of the node's calls to the store so far, how many were lost or got a stale answer */
    private record Round(long beganAt, long mishaps, List<FakeDisk.Frame> damaged) {}

    private final RealLogs logs;
    private final World world;
    private final Map<Long, Table> tables = new HashMap<>();
    private final Map<Integer, Round> latestRounds = new HashMap<>();

    /** By node, the damaged entries that its process has had a round to report. */
    private final Map<Integer, Set<FakeDisk.Frame>> knownDamage = new HashMap<>();

    /** What the status says, which depends only on the table and the chains. */
    private boolean calledHealthy;

    HealthRule(RealLogs logs) {
        this.logs = logs;
        world = logs.cluster.world;
        world.afterEachStep(() -> {
            if (!knownDamage.isEmpty()) {
                check();
            }
        });
    }

    void committed(Table table) {
        tables.put(table.version(), table);
        askStatus();
    }

    void chainChanged(Chain before, Chain after) {
        after.ledger(after.lastLedgerId())
                .filter(ledger -> ledger.id() > before.lastLedgerId())
                .ifPresent(this::requireNoRetiredNode);
        askStatus();
    }

    void started(int node) {
        latestRounds.remove(node);
        knownDamage.remove(node);
    }

    /** A round begins. The status reports a node that is cut off from the store for that reason. */
    void sawDamage(int node, long mishaps, List<FakeDisk.Frame> damaged) {
        Round before = latestRounds.put(node, new Round(world.now(), mishaps, damaged));
        if (damaged.isEmpty()) {
            knownDamage.remove(node);
        } else if (before != null && before.mishaps() == mishaps && world.now() - before.beganAt() < TIMED_OUT) {
            knownDamage.computeIfAbsent(node, same -> new HashSet<>()).addAll(before.damaged());
        }
    }

    /** Whether some copy that the chains count on is damaged, whoever knows it. */
    boolean isDamageLeft() {
        return logs.audit.allLedgers().stream()
                .anyMatch(ledger -> ledger.nodes().stream()
                        .flatMap(node -> logs.machines().get(node).disk.damagedFrames().stream())
                        .anyMatch(frame -> isPartOf(ledger, frame)));
    }

    private void askStatus() {
        Table table = logs.cluster.store.table();
        calledHealthy = machinesIn(table) >= Ledger.COPIES
                && CopyReport.of(logs.audit.allLedgers(), table).shortLedgers() == 0;
        check();
    }

    private void check() {
        if (!calledHealthy) {
            return;
        }
        Table table = logs.cluster.store.table();
        for (Ledger ledger : logs.audit.allLedgers()) {
            long machines = ledger.copies().stream()
                    .filter(copy -> !isKnownToBeDamaged(ledger, copy))
                    .map(copy -> Objects.requireNonNull(table.member(copy.node())))
                    .filter(Member::live)
                    .map(member -> member.info().machine())
                    .distinct()
                    .count();
            world.require(
                    machines >= Ledger.COPIES || ledger.isUploaded(),
                    () -> "called healthy: %s is whole on only %d machines".formatted(ledger, machines));
        }
    }

    private boolean isKnownToBeDamaged(Ledger ledger, Copy copy) {
        FakeDisk disk = logs.machines().get(copy.node()).disk;
        return knownDamage.getOrDefault(copy.node(), Set.of()).stream()
                .anyMatch(frame -> isPartOf(ledger, frame) && disk.isIndexed(frame));
    }

    private void requireNoRetiredNode(Ledger ledger) {
        Table table = Objects.requireNonNull(tables.get(Ledger.tableVersion(ledger.id())));
        world.require(
                ledger.nodes().stream().noneMatch(node -> isRetired(Objects.requireNonNull(table.member(node)))),
                () -> "a drained node that is down was given " + ledger);
    }

    private static boolean isPartOf(Ledger ledger, FakeDisk.Frame frame) {
        return frame.ledgerId() == ledger.id()
                && frame.id() >= ledger.first()
                && (ledger.isOpen() || frame.id() < ledger.end());
    }

    private static long machinesIn(Table table) {
        return table.members().stream()
                .filter(member -> !isRetired(member))
                .map(member -> member.info().machine())
                .distinct()
                .count();
    }

    private static boolean isRetired(Member member) {
        return member.draining() && !member.live();
    }
}
