package io.cleave.server.log.builtin.write;

import io.cleave.core.metrics.RoundTrip;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import io.cleave.server.log.chain.Copy;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.Placement;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Decides when a writer should move to a new ledger, and on which bookies. */
public final class RollPolicy {

    /**
     * When every bookie is slow, each roll only adds connections, ledgers and repair to the load. So each one that is
     * made for slowness doubles the wait for the next, until there has been a calm spell.
     */
    private static final long MAX_TIMEOUT_NANOS = 32 * ReplicaWriter.STUCK_NANOS;

    /** Beside a bookie that is down, a stuck one stalls the log. The writer must have left it before it is evicted for that. */
    private static final long MAX_TIMEOUT_WITHOUT_SPARE_NANOS = 2 * ReplicaWriter.STUCK_NANOS;

    private static final long CALM_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** A bookie is left only if it is this much slower than the writer itself and the best of its bookies have lately been. */
    private static final int SLOWER_THAN_THE_REST = 4;

    /** By then the coordinator has evicted the nodes that stayed away after a full restart. */
    private static final long YOUNG_NANOS = TimeUnit.SECONDS.toNanos(90);

    record Roll(Ledger next, String reason) {}

    private final Incarnation writer;
    private final int tier;
    private final int leastMembers;

    private final Random random;
    private final StuckBookies stuckLately = new StuckBookies();
    private final SlowCopies slowCopies;
    private final Comparator<Member> slowLast;
    private final StandbyChoice standby = new StandbyChoice();
    private final FullDisks fullDisks;
    private final RecentPeak slowness = new RecentPeak();
    private boolean hasLooked;
    private long beganAt;
    private long lookedAt;
    private int ledgersInChain;
    private boolean endWanted;
    private long outrunLedgerId = Ledger.UNKNOWN;
    private long damagedLedgerId = Ledger.UNKNOWN;
    private long lastVersion;
    private int serial;
    private long timeoutNanos = ReplicaWriter.STUCK_NANOS;
    private long troubledAt;

    /** @param foundingNodes so that the first node to join a new cluster doesn't take it for a cluster of one */
    public RollPolicy(Incarnation writer, int foundingNodes, Random random) {
        this(writer, PackTiers.NONE, foundingNodes, random);
    }

    public RollPolicy(Incarnation writer, int tier, int foundingNodes, Random random) {
        this.writer = writer;
        this.tier = tier;
        slowCopies = new SlowCopies(writer.node());
        slowLast = Comparator.comparing(member -> slowCopies.isShunned(member.id()));
        this.leastMembers = Math.min(Ledger.COPIES, foundingNodes);
        this.random = random;
        fullDisks = new FullDisks(writer.node());
    }

    /** To be called at each of the writer's ticks. While it was held up, it couldn't hear any bookie's answer. */
    void looking(long now, long lateNanos) {
        slowness.note(lateNanos, now);
        beganAt = hasLooked ? beganAt : now;
        hasLooked = true;
        lookedAt = now;
    }

    /** How long the present ledger's bookies have lately taken. */
    void measured(List<RoundTrip> copies, long now) {
        slowCopies.measured(copies, ledgersInChain, now);
    }

    SlowCopies slowCopies() {
        return slowCopies;
    }

    FullDisks fullDisks() {
        return fullDisks;
    }

    /** That node's bookie has stored an entry of a ledger that the writer had left. */
    void storedLate(int node) {
        stuckLately.storedLate(node);
    }

    void setLedgersInChain(int ledgers) {
        ledgersInChain = ledgers;
    }

    /** Has the present ledger ended, so that the size limit can remove it without taking younger records along. */
    void endLedger() {
        endWanted = true;
    }

    /** Has that ledger ended even if it is empty, because a ledger of packs has begun since. */
    void endOutrunLedger(long ledgerId) {
        outrunLedgerId = ledgerId;
    }

    /** Has that ledger ended, because a bookie has lost some of its entries. */
    void endDamagedLedger(long ledgerId) {
        damagedLedgerId = ledgerId;
    }

    Optional<Roll> first(Table table) {
        if (!mayJoin(table)) {
            return Optional.empty();
        }
        Placement placement = new Placement(table, node -> Placement.Health.FINE);
        Comparator<Member> preference =
                table.awaitsFailoverOf(writer.node()) ? slowLast.thenComparing(this::mayBeAway) : slowLast;
        return roll(table, choose(table, placement, preference), "the log is new");
    }

    Optional<Roll> next(Table table, WriteQuorum current, long bytes, long ageNanos, long now) {
        if (!mayJoin(table)) {
            return Optional.empty();
        }
        List<Integer> ensemble = current.ledger().nodes();
        boolean hasSpare = ensemble.stream().map(table::member).allMatch(member -> member != null && member.live());
        Set<Integer> stuck = noteStuck(table, current, hasSpare, ageNanos, now);
        Placement placement = new Placement(
                table, node -> stuck.contains(node) ? Placement.Health.STUCK : healthOf(node, ensemble, hasSpare));
        Optional<String> need = needToEnd(table, current, bytes, ageNanos, now);
        Member self = Objects.requireNonNull(table.member(writer.node()));
        int cost = placement.cost(ensemble, self);
        Optional<List<Integer>> better = need.isEmpty() && cost == 0
                ? Optional.empty()
                : Optional.of(choose(
                        table,
                        placement,
                        stuck.isEmpty() ? slowLast : likelyToAnswer(current).thenComparing(slowLast)));
        if (better.isEmpty() || (need.isEmpty() && placement.cost(better.get(), self) >= cost)) {
            return leave(slowCopies.toLeave(bytes, ageNanos, now), table, current, placement);
        }
        List<Integer> best = better.get();
        slowCopies.rolled(false);
        if (ensemble.stream().anyMatch(stuckLately::contains)) {
            troubledAt = now;
            timeoutNanos = Math.min(MAX_TIMEOUT_NANOS, 2 * timeoutNanos);
        }
        return roll(
                table,
                best,
                need.orElse(stuck.isEmpty() ? "there are better bookies" : "nodes " + stuck + " don't keep up"));
    }

    /** Speed only chooses among the ensembles that are as safe as the present one. */
    private Optional<Roll> leave(Set<Integer> slow, Table table, WriteQuorum current, Placement placement) {
        if (slow.isEmpty()) {
            return Optional.empty();
        }
        Member self = Objects.requireNonNull(table.member(writer.node()));
        List<Integer> ensemble = current.ledger().nodes();
        List<Integer> quicker = choose(table, placement, slowLast.thenComparing(likelyToAnswer(current)));
        if (quicker.stream().filter(slowCopies::isShunned).count() >= slow.size()
                || placement.cost(quicker, self) > placement.cost(ensemble, self)) {
            return Optional.empty();
        }
        slowCopies.rolled(true);
        return roll(table, quicker, "nodes " + slow + " are slow");
    }

    /**
     * The bookies that work are kept, since each new one may be slow too. And after a full restart the table lists every
     * node as live, so a young log goes to those that have joined with its node or since.
     */
    private Comparator<Member> likelyToAnswer(WriteQuorum current) {
        List<Integer> ensemble = current.ledger().nodes();
        boolean young = lookedAt - beganAt < YOUNG_NANOS;
        return Comparator.comparing((Member member) -> !ensemble.contains(member.id()))
                .thenComparing(member -> young && mayBeAway(member));
    }

    private boolean mayBeAway(Member member) {
        return member.incarnation().joinedAt() < writer.joinedAt();
    }

    /** Without a spare, a log that has fled to its writer's own disk can't be closed if that machine fails, so it goes back early. */
    private Placement.Health healthOf(int node, List<Integer> ensemble, boolean hasSpare) {
        if (fullDisks.mayBeFull(node, ensemble)) {
            return Placement.Health.FULL;
        }
        boolean shunned = stuckLately.contains(node) && (hasSpare || !stuckLately.seemsToHaveRecovered(node));
        return shunned ? Placement.Health.STUCK_LATELY : Placement.Health.FINE;
    }

    /** Only a commit brings new ids, and a calm cluster makes none. */
    boolean isOutOfIds(Table table) {
        return table.version() == lastVersion && serial == Ledger.serials(tier);
    }

    private boolean mayJoin(Table table) {
        return table.isLive(writer)
                && table.members().size() >= leastMembers
                && (table.version() > lastVersion || (table.version() == lastVersion && serial < Ledger.serials(tier)));
    }

    private Set<Integer> noteStuck(Table table, WriteQuorum current, boolean hasSpare, long ageNanos, long now) {
        stuckLately.forgetOld(table, now);
        current.replicas().stream()
                .mapToLong(replica -> replica.recentWaitNanos(now))
                .filter(nanos -> nanos > 0)
                .min()
                .ifPresent(best -> slowness.note(best, now));
        long timeout = hasSpare ? timeoutNanos : Math.min(timeoutNanos, MAX_TIMEOUT_WITHOUT_SPARE_NANOS);
        long patience = Math.min(MAX_TIMEOUT_NANOS, Math.max(timeout, SLOWER_THAN_THE_REST * slowness.nanosAt(now)));
        boolean mindsHoles = ageNanos >= patience - ReplicaWriter.STUCK_NANOS;
        Set<Integer> stuck = new TreeSet<>();
        for (int place = 0; place < current.replicas().size(); place++) {
            ReplicaWriter replica = current.replicas().get(place);
            Copy copy = current.ledger().copies().get(place);
            int node = copy.node();
            Member member = table.member(node);
            if (member == null || copy.predates(member)) {
                continue;
            }
            if (replica.stuckForNanos(now) >= patience) {
                stuck.add(node);
            }
            if (!member.live()) {
                // A ledger can name it on purpose, and its silence says nothing of how slow the cluster is.
                continue;
            }
            if (replica.isStuck(now)) {
                troubledAt = now;
            }
            if (stuck.contains(node) || (mindsHoles && replica.hasHole())) {
                stuckLately.stuck(member.incarnation(), now);
            } else {
                stuckLately.inUse(node, now);
            }
        }
        if (now - troubledAt > CALM_NANOS) {
            timeoutNanos = ReplicaWriter.STUCK_NANOS;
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
        if (standby.wantsChange(table, current, now)) {
            return Optional.of(
                    current.ledger().hasStandby() ? "an evicted node's bookie works" : "a node has been evicted");
        }
        if (current.ledger().id() == damagedLedgerId) {
            return Optional.of("a bookie has lost entries, and only an ended ledger is repaired");
        }
        if (current.ledger().id() == outrunLedgerId) {
            return Optional.of("it is about to lead into a younger ledger of packs");
        }
        LedgerLimits limits =
                LedgerLimits.of(PackTiers.retentionOf(tier, table), PackTiers.grainOf(tier, table), ledgersInChain);
        if (ageNanos >= limits.maxNanosWithHole() && hasRepairableHole(current, now)) {
            return Optional.of("a bookie has missed entries, and only an ended ledger is repaired");
        }
        boolean over = bytes >= limits.maxBytes() || (bytes > 0 && (endWanted || ageNanos >= limits.maxNanos()));
        return over ? Optional.of("the ledger is big or old") : Optional.empty();
    }

    private boolean hasRepairableHole(WriteQuorum current, long now) {
        return IntStream.range(0, current.replicas().size()).anyMatch(place -> {
            ReplicaWriter replica = current.replicas().get(place);
            return replica.hasHole() && !replica.isStuck(now) && !fullDisks.isFull(current.nodeAt(place));
        });
    }

    private List<Integer> choose(Table table, Placement placement, Comparator<Member> preference) {
        return placement.choose(Objects.requireNonNull(table.member(writer.node())), preference, random);
    }

    private Optional<Roll> roll(Table table, List<Integer> ensemble, String reason) {
        endWanted = false;
        if (table.version() > lastVersion) {
            lastVersion = table.version();
            serial = 0;
        }
        Ledger next = Ledger.on(Ledger.id(lastVersion, writer.node(), tier, serial++), ensemble);
        return Optional.of(new Roll(standby.applyTo(next.onDisksOf(table), table), reason));
    }
}
