package io.cleave.server.log.builtin.repair;

import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.core.table.Zones;
import io.cleave.server.log.chain.Copy;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.Placement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides the next step towards three sound copies of an ended ledger, on three machines. A copy is forgotten only once
 * three others are sound, however hopeless its node looks: it may yet turn out to be the last.
 *
 * <p>Copies share a zone only while no other zone can take one. A copy is moved by making a fourth. */
public final class RepairPlan {
    /** Each node paces only itself, so what arrives at one disk grows with their number. */
    private static final int MAX_NODES_FILLING_ONE_DISK = 8;

    sealed interface Step {
        int node();

        /** Checks a node's copy and adds what it lacks. */
        record Fill(int node) implements Step {}

        record Forget(int node) implements Step {}
    }

    private final Table table;
    private final Set<Integer> lost;
    private final Set<Integer> refusing;
    private final boolean oneToAMachine;
    private final boolean hasZones;
    private final List<Member> homes;

    /** One of the homes in each zone. */
    private final Collection<Member> zonesWithHomes;

    /**
     * @param lost the nodes that have been away or draining for too long to wait for
     * @param refusing the nodes that take no copies. What they have stays, or one full disk would be copied onto the others
     */
    RepairPlan(Table table, Set<Integer> lost, Set<Integer> refusing) {
        this.refusing = refusing;
        this.table = table;
        this.lost = lost;
        this.oneToAMachine = Placement.hasMachineForEachCopy(table);
        hasZones = Zones.usable(table) > 1;
        homes = table.members().stream()
                .filter(member -> member.live() && !member.draining() && !refusing.contains(member.id()))
                .toList();
        zonesWithHomes = homes.stream()
                .filter(home -> !home.info().zone().isEmpty())
                .collect(Collectors.toMap(home -> home.info().zone(), home -> home, (one, other) -> one))
                .values();
    }

    /** The node that repairs a log. Two nodes may disagree for a while, which only wastes some work. */
    public static int keeperOf(long logId, List<Integer> liveNodes) {
        int writer = Incarnation.ofLog(logId).node();
        return liveNodes.contains(writer)
                ? writer
                : liveNodes.get(Math.floorMod(logId * 31 + (logId >>> 16), liveNodes.size()));
    }

    /** Whole, on a node that is up, and checked since that node last joined. */
    public static boolean isSound(Copy copy, Ledger ledger, Table table) {
        Member member = table.member(copy.node());
        return member != null
                && member.live()
                && !copy.predates(member)
                && !copy.isReplaced(table)
                && (ledger.isOpen() ? !copy.isDamagedWhileOpen() : copy.whole() == ledger.end());
    }

    /** Copies on one machine are lost together, so they count as one unless the cluster has too few machines. */
    public static int soundCopies(Ledger ledger, Table table) {
        if (ledger.isUploaded()) {
            return Ledger.COPIES;
        }
        List<String> machines = ledger.copies().stream()
                .filter(copy -> isSound(copy, ledger, table))
                .map(copy ->
                        Objects.requireNonNull(table.member(copy.node())).info().machine())
                .toList();
        int distinct = Set.copyOf(machines).size();
        return distinct < machines.size() && Placement.hasMachineForEachCopy(table) ? distinct : machines.size();
    }

    /** In how many zones it has a sound copy. A node in no zone counts as a zone of its own. */
    public static int soundZones(Ledger ledger, Table table) {
        return ledger.isUploaded()
                ? Ledger.COPIES
                : (int) ledger.copies().stream()
                        .filter(copy -> isSound(copy, ledger, table))
                        .map(copy -> Zones.failureDomain(
                                Objects.requireNonNull(table.member(copy.node()))
                                        .info(),
                                true))
                        .distinct()
                        .count();
    }

    /** What a step is expected to copy. The chain still calls a copy whole when its disk has just been replaced. */
    static long entriesToCopy(Ledger ledger, Step step, Table table) {
        if (step instanceof Step.Forget) {
            return 0;
        }
        return ledger.end()
                - ledger.copyOn(step.node())
                        .filter(copy -> copy.whole() < ledger.end() || !copy.isReplaced(table))
                        .map(Copy::whole)
                        .orElse(ledger.first());
    }

    Optional<Step> next(Ledger ledger, Random random) {
        if (ledger.isOpen() || ledger.isUploaded()) {
            return Optional.empty();
        }
        List<Member> keepers = worthKeeping(ledger);
        for (Member keeper : keepers) {
            if (keeper.live() && !isSound(ledger.copyOn(keeper.id()).orElseThrow(), ledger, table)) {
                return Optional.of(new Step.Fill(keeper.id()));
            }
        }
        List<Member> spread = oneToAZone(keepers);
        if (hasZones
                && spread.size() < Ledger.COPIES
                && zonesWithHomes.stream().anyMatch(home -> isApart(home, spread))) {
            Optional<Step> inAnotherZone = fillAny(home -> isApart(home, spread) && mayJoin(home, spread), random);
            if (inAnotherZone.isPresent()) {
                return inAnotherZone;
            }
        }
        if (keepers.size() < Ledger.COPIES) {
            return fillAny(home -> mayJoin(home, keepers), random);
        }
        if (!keepers.stream().allMatch(Member::live)) {
            return Optional.empty();
        }
        return ledger.nodes().stream()
                .filter(node -> keepers.stream().noneMatch(keeper -> keeper.id() == node))
                .filter(node -> !isAwaitedWithItsZone(node, spread))
                .findFirst()
                .map(Step.Forget::new);
    }

    private Optional<Step> fillAny(Predicate<Member> suitable, Random random) {
        List<Member> choices = homes.stream().filter(suitable).toList();
        return choices.isEmpty()
                ? Optional.empty()
                : Optional.of(new Step.Fill(
                        choices.get(random.nextInt(choices.size())).id()));
    }

    /** A copy in a zone that is down stays listed as a fourth, so that the zone's return costs a check and no copying. */
    private boolean isAwaitedWithItsZone(int node, List<Member> spread) {
        Member member = table.member(node);
        return hasZones
                && spread.size() < Ledger.COPIES
                && member != null
                && !member.live()
                && !member.draining()
                && isApart(member, spread);
    }

    private static List<Member> oneToAZone(List<Member> bestFirst) {
        List<Member> spread = new ArrayList<>();
        for (Member member : bestFirst) {
            if (isApart(member, spread)) {
                spread.add(member);
            }
        }
        return spread;
    }

    private static boolean isApart(Member member, List<Member> others) {
        return others.stream().noneMatch(other -> other.info().failsWith(member.info()));
    }

    /**
     * Where to make a copy again that a node's disk has lost. In a large cluster, nearly every node finds such a loss at
     * the same moment, so they spread their copies as if the machine had gone.
     */
    int homeForVanishedCopy(Ledger ledger, int node, Random random) {
        if (table.members().size() <= MAX_NODES_FILLING_ONE_DISK) {
            return node;
        }
        return next(ledger.without(node), random)
                .filter(Step.Fill.class::isInstance)
                .map(Step::node)
                .orElse(node);
    }

    private List<Member> worthKeeping(Ledger ledger) {
        List<Copy> bestFirst = new ArrayList<>(ledger.copies());
        bestFirst.sort(Comparator.comparing((Copy copy) -> isSound(copy, ledger, table))
                .thenComparingLong(Copy::whole)
                .reversed());
        List<Member> holders = new ArrayList<>();
        for (Copy copy : bestFirst) {
            Member member = table.member(copy.node());
            boolean hopeless = refusing.contains(copy.node()) && !isSound(copy, ledger, table);
            if (member != null && !hopeless && !lost.contains(copy.node())) {
                holders.add(member);
            }
        }
        if (hasZones) {
            holders.addAll(0, oneToAZone(holders));
        }
        List<Member> keepers = new ArrayList<>();
        for (Member member : holders) {
            if (keepers.size() < Ledger.COPIES && mayJoin(member, keepers)) {
                keepers.add(member);
            }
        }
        return keepers;
    }

    private boolean mayJoin(Member member, List<Member> keepers) {
        return !lost.contains(member.id())
                && keepers.stream()
                        .noneMatch(keeper ->
                                oneToAMachine ? Placement.sameMachine(keeper, member) : keeper.id() == member.id());
    }
}
