package io.cleave.core.coordinator.failover;

import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.membership.Placement;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.coordinator.state.Overview;
import io.cleave.core.coordinator.state.Pacing;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.SplitEdits;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Passes an evicted incarnation's partitions to heirs, only ever after its log is closed, and then buries it. */
public final class Failover {
    private final CoordinatorSettings settings;
    private final FailureDetector failureDetector;
    private final PartitionLoads loads;
    private final LogClosings closings;
    private final HeirPlanner heirPlanner;
    private final Pacing pacing;

    /** Those of whose partitions some fitted nowhere at the last attempt. */
    private final Set<Incarnation> withoutRoom = new HashSet<>();

    public Failover(
            CoordinatorSettings settings,
            TermClock time,
            FailureDetector failureDetector,
            PartitionLoads loads,
            LogClosings closings,
            HeirPlanner heirPlanner) {
        this.settings = settings;
        pacing = new Pacing(time);
        this.failureDetector = failureDetector;
        this.loads = loads;
        this.closings = closings;
        this.heirPlanner = heirPlanner;
    }

    public void bequeath(CommitDraft draft, TableIndex index) {
        List<Incarnation> evicted = index.table().evicted();
        if (evicted.isEmpty() || !pacing.isDue()) {
            return;
        }
        pacing.visited(evicted.size());
        Map<Incarnation, Double> ready = new LinkedHashMap<>();
        boolean anyFit = failureDetector.anyFitBesides(Incarnation.NONE);
        for (Incarnation dead : evicted) {
            if (closings.isClosed(dead) && obstacle(dead, index, anyFit).isEmpty()) {
                ready.put(
                        dead,
                        index.ownedBy(dead).stream()
                                .mapToDouble(loads::weightOf)
                                .sum());
            }
        }
        if (ready.isEmpty()) {
            return;
        }
        Placement placement = new Placement(index, failureDetector, loads);
        List<Member> followers = heirPlanner.followers(index);
        ready.entrySet().stream()
                .sorted(Map.Entry.<Incarnation, Double>comparingByValue().reversed())
                .takeWhile(next -> !draft.isFull())
                .forEachOrdered(next -> bequeath(next.getKey(), followers, draft, index, placement));
        if (draft.isEmpty()) {
            // The search for room has gone over every node for each of them, and would only fail again.
            pacing.visited(index.table().partitions().size());
        }
    }

    public List<String> waitingFor(TableIndex index) {
        return index.table().evicted().stream()
                .limit(Overview.WAITS_NAMED)
                .map(dead -> "node %d's %d partitions are waiting for %s"
                        .formatted(dead.node(), index.ownedBy(dead).size(), awaited(dead, index)))
                .toList();
    }

    private String awaited(Incarnation dead, TableIndex index) {
        if (closings.isClosed(dead)) {
            return obstacle(dead, index, failureDetector.anyFitBesides(dead))
                    .orElseGet(() -> !withoutRoom.contains(dead)
                            ? "their heirs to be recorded"
                            : "a node with memory for their topics; start it again, or add a node");
        }
        return "its log to be closed"
                + closings.obstacle(dead).map(why -> ": " + why).orElse("");
    }

    private Optional<String> obstacle(Incarnation dead, TableIndex index, boolean anyFit) {
        boolean wasCopying = index.openSplits().stream()
                .flatMap(split -> split.children().stream())
                .anyMatch(child -> child.destination().equals(dead));
        if (index.ownedBy(dead).isEmpty() && !wasCopying) {
            return Optional.empty();
        }
        Member self = index.memberOf(dead);
        boolean justRestarted =
                closings.evictedForMs(dead) < settings.nodeTimeout().toMillis();
        if (self.live() && !failureDetector.isFit(self.incarnation()) && (justRestarted || failureDetector.inGrace())) {
            return Optional.of("it to finish restarting");
        }
        return anyFit ? Optional.empty() : Optional.of("any node with a working log");
    }

    private void bequeath(
            Incarnation dead, List<Member> followers, CommitDraft draft, TableIndex index, Placement placement) {
        Map<Partition, Member> plan = heirPlanner.of(dead, followers, index, placement);
        int owned = index.ownedBy(dead).size();
        if (plan.size() < owned) {
            withoutRoom.add(dead);
        } else {
            withoutRoom.remove(dead);
        }
        Set<Incarnation> heirs = plan.values().stream().map(Member::incarnation).collect(Collectors.toSet());
        boolean atOnce = draft.canChangeWholeOwners() && owned > 1 && plan.size() == owned && heirs.size() == 1;
        if (atOnce) {
            draft.passAll(dead, heirs.iterator().next());
        }
        Set<Integer> named = new TreeSet<>();
        int passed = 0;
        for (Map.Entry<Partition, Member> bequest : plan.entrySet()) {
            Partition partition = bequest.getKey();
            Member heir = bequest.getValue();
            if (!atOnce) {
                if (draft.isFull()) {
                    break;
                }
                draft.pass(partition, heir.incarnation());
            }
            named.add(heir.id());
            passed++;
            Split split = index.busyWith(partition.id());
            if (split != null && split.phase() == Phase.INTENT && split.parent() == partition.id()) {
                draft.put(SplitEdits.withSource(split, heir.incarnation()));
            }
        }
        if (passed > 0) {
            heirPlanner.announce(dead, plan, index);
        }
        if (passed == owned) {
            draft.bury(dead);
        } else if (passed == 0) {
            return;
        }
        draft.because(
                passed == 0
                        ? "buried " + dead
                        : "%d partitions of %s passed to %s, after a close of %d ms"
                                .formatted(passed, dead, named, closings.tookMs(dead)));
    }
}
