package io.cleave.server.log.write;

import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.chain.Copy;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.Placement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/** Decides when a writer should move to a new ledger, and on which bookies. */
public final class RollPolicy {
    private static final long MAX_LEDGER_BYTES = 4L << 30;

    private static final long SHUN_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Keeps a bookie that can't keep up, and can't be replaced, from filling the chain with short ledgers. */
    private static final long MIN_NANOS_WITH_HOLE = TimeUnit.SECONDS.toNanos(30);

    /**
     * When every bookie is slow, each roll only adds connections, ledgers and repair to the load. So each one that is
     * made for slowness doubles the wait for the next, until there has been a calm spell.
     */
    private static final long MAX_PATIENCE_NANOS = 32 * Lane.STUCK_NANOS;

    private static final long CALM_NANOS = TimeUnit.SECONDS.toNanos(20);

    record Roll(Ledger next, String reason) {}

    private final Incarnation writer;
    private final int leastMembers;
    private final long maxLedgerNanos;
    private final Random random;
    private final Map<Integer, Long> lastStuckAt = new HashMap<>();
    private long lastVersion;
    private int serial;
    private long patienceNanos = Lane.STUCK_NANOS;
    private long troubledAt;

    /** @param foundingNodes so that the first node to join a new cluster doesn't take it for a cluster of one */
    public RollPolicy(Incarnation writer, int foundingNodes, Duration maxLedgerAge, Random random) {
        this.maxLedgerNanos = maxLedgerAge.toNanos();
        this.writer = writer;
        this.leastMembers = Math.min(Ledger.COPIES, foundingNodes);
        this.random = random;
    }

    Optional<Roll> first(Table table) {
        if (!mayJoin(table)) {
            return Optional.empty();
        }
        return roll(table, choose(table, new Placement(table, node -> Placement.Health.FINE)), "the log is new");
    }

    Optional<Roll> next(Table table, WriteQuorum current, long bytes, long ageNanos, long now) {
        if (!mayJoin(table)) {
            return Optional.empty();
        }
        Set<Integer> stuck = noteStuck(current, now);
        Placement placement = new Placement(
                table,
                node -> stuck.contains(node)
                        ? Placement.Health.STUCK
                        : lastStuckAt.containsKey(node) ? Placement.Health.STUCK_LATELY : Placement.Health.FINE);
        Optional<String> need = needToEnd(table, current, bytes, ageNanos, now);
        int cost = placement.cost(current.ledger().nodes());
        if (need.isEmpty() && cost == 0) {
            return Optional.empty();
        }
        List<Integer> best = choose(table, placement);
        if (need.isEmpty() && placement.cost(best) >= cost) {
            return Optional.empty();
        }
        if (!stuck.isEmpty()) {
            patienceNanos = Math.min(MAX_PATIENCE_NANOS, 2 * patienceNanos);
        }
        return roll(
                table,
                best,
                need.orElse(stuck.isEmpty() ? "there are better bookies" : "nodes " + stuck + " don't keep up"));
    }

    private boolean mayJoin(Table table) {
        return table.isLive(writer)
                && table.members().size() >= leastMembers
                && (table.version() > lastVersion || (table.version() == lastVersion && serial < Ledger.SERIALS));
    }

    private Set<Integer> noteStuck(WriteQuorum current, long now) {
        lastStuckAt.values().removeIf(then -> now - then > SHUN_NANOS);
        Set<Integer> stuck = new TreeSet<>();
        for (int place = 0; place < current.lanes().size(); place++) {
            Lane lane = current.lanes().get(place);
            int node = current.ledger().copies().get(place).node();
            if (lane.stuckForNanos(now) >= patienceNanos) {
                stuck.add(node);
            }
            if (lane.isStuck(now)) {
                troubledAt = now;
            }
            if (stuck.contains(node) || lane.hasHole()) {
                lastStuckAt.put(node, now);
            } else {
                lastStuckAt.remove(node);
            }
        }
        if (now - troubledAt > CALM_NANOS) {
            patienceNanos = Lane.STUCK_NANOS;
        }
        return stuck;
    }

    /** A reason to end the ledger even if the next one gets the same bookies. */
    private Optional<String> needToEnd(Table table, WriteQuorum current, long bytes, long ageNanos, long now) {
        for (Copy copy : current.ledger().copies()) {
            Member member = table.member(copy.node());
            if (member != null && copy.predates(member)) {
                return Optional.of("node " + copy.node() + " has rejoined");
            }
        }
        if (ageNanos >= MIN_NANOS_WITH_HOLE
                && current.lanes().stream().anyMatch(lane -> lane.hasHole() && !lane.isStuck(now))) {
            return Optional.of("a bookie has missed entries, and only an ended ledger is repaired");
        }
        boolean full = bytes >= MAX_LEDGER_BYTES || (bytes > 0 && ageNanos >= maxLedgerNanos);
        return full ? Optional.of("the ledger is big or old") : Optional.empty();
    }

    private List<Integer> choose(Table table, Placement placement) {
        return placement.choose(Objects.requireNonNull(table.member(writer.node())), random);
    }

    private Optional<Roll> roll(Table table, List<Integer> ensemble, String reason) {
        if (table.version() > lastVersion) {
            lastVersion = table.version();
            serial = 0;
        }
        return Optional.of(new Roll(Ledger.on(Ledger.id(lastVersion, writer.node(), serial++), ensemble), reason));
    }
}
