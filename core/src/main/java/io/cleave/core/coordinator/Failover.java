package io.cleave.core.coordinator;

import io.cleave.core.table.Change;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Passes an evicted incarnation's partitions to heirs, only ever after its log is closed, and then buries it. */
final class Failover {
    private final Settings settings;
    private final Liveness liveness;
    private final Loads loads;
    private final LogClosings closings;
    private final Wills wills;

    Failover(Settings settings, Liveness liveness, Loads loads, LogClosings closings, Wills wills) {
        this.settings = settings;
        this.liveness = liveness;
        this.loads = loads;
        this.closings = closings;
        this.wills = wills;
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
                        .formatted(dead.node(), holdings.ownedBy(dead).size(), awaited(dead, holdings)))
                .toList();
    }

    private String awaited(Incarnation dead, Holdings holdings) {
        if (closings.isClosed(dead)) {
            return obstacle(dead, holdings).orElse("their heirs to be recorded");
        }
        return "its log to be closed"
                + closings.obstacle(dead).map(why -> ": " + why).orElse("");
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
        Set<Integer> named = new TreeSet<>();
        int passed = 0;
        for (Map.Entry<Partition, Member> bequest :
                wills.of(dead, holdings, placement).entrySet()) {
            if (draft.isFull()) {
                break;
            }
            Partition partition = bequest.getKey();
            Member heir = bequest.getValue();
            named.add(heir.id());
            passed++;
            draft.pass(partition, heir.incarnation());
            Split split = holdings.busyWith(partition.id());
            if (split != null && split.phase() == Phase.INTENT && split.parent() == partition.id()) {
                draft.put(Splits.withSource(split, heir.incarnation()));
            }
        }
        if (passed == holdings.ownedBy(dead).size()) {
            draft.add(new Change.Bury(dead));
        }
        draft.because(
                passed == 0 ? "buried " + dead : "%d partitions of %s passed to %s".formatted(passed, dead, named));
    }
}
