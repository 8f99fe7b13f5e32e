package io.cleave.server.log.sim;

import io.cleave.core.sim.SimulatedNetwork;
import io.cleave.core.sim.World;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.Copy;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.retention.CopyReport;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A status that finds no ledger short means three whole copies on three machines, as far as any process knows. This is
 * checked after each step that can change the answer: a commit, a change of a chain, and a bookie's look for damage.
 */
final class HealthRule {
    /** A report takes a round, and a repair that was under way can overwrite it. */
    private static final int ROUNDS_TO_REPORT = 4;

    private final RealLogs logs;
    private final World world;
    private final Map<Long, Table> tables = new HashMap<>();

    /** By node, for each damaged entry, how many rounds in a row its process has known of it with the store in reach. */
    private final Map<Integer, Map<FakeDisk.Frame, Integer>> knownDamage = new HashMap<>();

    HealthRule(RealLogs logs) {
        this.logs = logs;
        world = logs.cluster.world;
    }

    void committed(Table table) {
        tables.put(table.version(), table);
        check();
    }

    void chainChanged(Chain before, Chain after) {
        after.ledger(after.lastLedgerId())
                .filter(ledger -> ledger.id() > before.lastLedgerId())
                .ifPresent(this::requireNoRetiredNode);
        check();
    }

    void started(int node) {
        knownDamage.remove(node);
    }

    /** The status reports a node that is cut off from the store for that reason. */
    void sawDamage(int node, List<FakeDisk.Frame> damaged) {
        SimulatedNetwork wire = logs.cluster.wire;
        var address = logs.cluster.nodes.get(node).address();
        boolean canReport = wire.reaches(address, SimulatedNetwork.STORE)
                && wire.reaches(SimulatedNetwork.STORE, address)
                && wire.background().failing() == 0;
        Map<FakeDisk.Frame, Integer> before = knownDamage.getOrDefault(node, Map.of());
        Map<FakeDisk.Frame, Integer> now = new IdentityHashMap<>();
        damaged.forEach(frame -> now.put(frame, canReport ? before.getOrDefault(frame, 0) + 1 : 0));
        knownDamage.put(node, now);
        if (!damaged.isEmpty()) {
            check();
        }
    }

    /** Whether some copy that the chains count on is damaged, whoever knows it. */
    boolean isDamageLeft() {
        return logs.audit.allLedgers().stream()
                .anyMatch(ledger -> ledger.nodes().stream()
                        .flatMap(node -> logs.machines().get(node).disk.damagedFrames().stream())
                        .anyMatch(frame -> isPartOf(ledger, frame)));
    }

    private void check() {
        Table table = logs.cluster.store.table();
        List<Ledger> ledgers = logs.audit.allLedgers();
        if (machinesIn(table) < Ledger.COPIES || CopyReport.of(ledgers, table).shortLedgers() > 0) {
            return;
        }
        for (Ledger ledger : ledgers) {
            long machines = ledger.copies().stream()
                    .filter(copy -> !isKnownToBeDamaged(ledger, copy))
                    .map(copy -> Objects.requireNonNull(table.member(copy.node())))
                    .filter(Member::live)
                    .map(member -> member.info().machine())
                    .distinct()
                    .count();
            world.require(
                    machines >= Ledger.COPIES,
                    () -> "called healthy: %s is whole on only %d machines".formatted(ledger, machines));
        }
    }

    private boolean isKnownToBeDamaged(Ledger ledger, Copy copy) {
        FakeDisk disk = logs.machines().get(copy.node()).disk;
        return knownDamage.getOrDefault(copy.node(), Map.of()).entrySet().stream()
                .anyMatch(known -> known.getValue() > ROUNDS_TO_REPORT
                        && isPartOf(ledger, known.getKey())
                        && disk.isIndexed(known.getKey()));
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
