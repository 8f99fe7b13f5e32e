package io.cleave.core.coordinator;

import io.cleave.core.table.Change;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Passes an evicted incarnation's partitions to heirs, only ever after its log is closed, and then buries it. */
final class Failover {
    /** Every heir replays the whole dead log, so more of them spread the load but multiply the reading. */
    private static final int HEIRS = 3;

    private static final double DOMINANT_SHARE = 0.8;

    private final Settings settings;
    private final Liveness liveness;
    private final Loads loads;
    private final LogClosings closings;

    Failover(Settings settings, Liveness liveness, Loads loads, LogClosings closings) {
        this.settings = settings;
        this.liveness = liveness;
        this.loads = loads;
        this.closings = closings;
    }

    void bequeath(Draft draft, Holdings holdings) {
        List<Incarnation> ready = holdings.table().evicted().stream()
                .filter(dead ->
                        closings.isClosed(dead) && obstacle(dead, holdings).isEmpty())
                .sorted(Comparator.comparingDouble(dead -> -holdings.ownedBy(dead).stream()
                        .mapToDouble(loads::weightOf)
                        .sum()))
                .toList();
        if (ready.isEmpty()) {
            return;
        }
        Placement placement = new Placement(holdings, liveness, loads);
        for (Incarnation dead : ready) {
            if (!draft.isFull()) {
                bequeath(dead, draft, holdings, placement);
            }
        }
    }

    List<String> waitingFor(Holdings holdings) {
        return holdings.table().evicted().stream()
                .map(dead -> "node %d's %d partitions are waiting for %s"
                        .formatted(
                                dead.node(),
                                holdings.ownedBy(dead).size(),
                                closings.isClosed(dead)
                                        ? obstacle(dead, holdings).orElse("their heirs to be recorded")
                                        : ("its log to be closed " + closings.obstacle(dead)).strip()))
                .toList();
    }

    private Optional<String> obstacle(Incarnation dead, Holdings holdings) {
        boolean wasCopying = holdings.openSplits().stream()
                .flatMap(split -> split.children().stream())
                .anyMatch(child -> child.destination().equals(dead));
        if (holdings.ownedBy(dead).isEmpty() && !wasCopying) {
            return Optional.empty();
        }
        Member self = holdings.memberOf(dead);
        boolean justRestarted =
                closings.evictedForMs(dead) < settings.nodeTimeout().toMillis();
        if (self.live() && !liveness.isFit(self.incarnation()) && (justRestarted || liveness.inGrace())) {
            return Optional.of("it to finish restarting");
        }
        return liveness.anyFitBesides(dead) ? Optional.empty() : Optional.of("any node with a working log");
    }

    private void bequeath(Incarnation dead, Draft draft, Holdings holdings, Placement placement) {
        Member self = holdings.memberOf(dead);
        List<Partition> heaviestFirst = holdings.ownedBy(dead).stream()
                .sorted(Comparator.comparingDouble(loads::weightOf).reversed())
                .toList();
        List<Member> heirs = liveness.isFit(self.incarnation()) && !self.draining()
                ? List.of(self)
                : placement.lightestFirst().stream()
                        .limit(heirsFor(heaviestFirst))
                        .toList();
        Set<Integer> named = new TreeSet<>();
        int passed = 0;
        for (; passed < heaviestFirst.size() && !draft.isFull(); passed++) {
            Partition partition = heaviestFirst.get(passed);
            Member heir = heirOf(partition, heirs, holdings, placement);
            placement.give(heir, loads.weightOf(partition));
            named.add(heir.id());
            draft.pass(partition, heir.incarnation());
            Split split = holdings.busyWith(partition.id());
            if (split != null && split.phase() == Phase.INTENT && split.parent() == partition.id()) {
                draft.put(Splits.withSource(split, heir.incarnation()));
            }
        }
        if (passed == heaviestFirst.size()) {
            draft.add(new Change.Bury(dead));
        }
        draft.because(
                passed == 0 ? "buried " + dead : "%d partitions of %s passed to %s".formatted(passed, dead, named));
    }

    /**
     * If one partition is nearly all the load, more heirs would share out little, and slow the reading for its heir.
     */
    private int heirsFor(List<Partition> heaviestFirst) {
        double total = heaviestFirst.stream().mapToDouble(loads::weightOf).sum();
        return !heaviestFirst.isEmpty() && loads.weightOf(heaviestFirst.get(0)) > DOMINANT_SHARE * total ? 1 : HEIRS;
    }

    /** Keeps the two ends of a hand-over on different nodes if it can, or the split would relieve nobody. */
    private static Member heirOf(Partition partition, List<Member> heirs, Holdings holdings, Placement placement) {
        Split split = holdings.busyWith(partition.id());
        Predicate<Member> apart = member -> !partition.isGivenBy(member.incarnation())
                && (split == null
                        || split.moving().stream()
                                .noneMatch(child -> child.destination().equals(member.incarnation())));
        Comparator<Member> byWeight = Comparator.comparingDouble(placement::weightOf);
        return heirs.stream()
                .filter(apart)
                .min(byWeight)
                .or(() -> placement.lightestFirst().stream().filter(apart).findFirst())
                .orElseGet(() -> Collections.min(heirs, byWeight));
    }
}
