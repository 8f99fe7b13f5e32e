package io.cleave.core.coordinator.balance;

import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.membership.Placement;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.SplitEdits;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.protocol.Control;
import io.cleave.core.table.Child;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.PastOrders;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Empties nodes that are draining or being stopped, and fills nodes that came back or were added, by ordinary moves. It
 * starts on a node only when that has under half its share, so it doesn't undo the small differences that splits and
 * operators make.
 */
public final class Rebalancer {
    private static final long LOOK_EVERY_MS = 100;
    private static final int FILL_AFTER_TIMEOUTS = 5;

    /** Filling is never urgent, and every node applies every move's commits. So 400 nodes make one move a second. */
    private static final double FILL_GAP_MS_PER_MEMBER = 2.5;

    /** Nor may it take the CPU that a backlog needs, as after a restart. It goes this much slower where machines are this busy. */
    private static final int SLOWER_WHEN_BUSY = 8;

    private static final double BUSY_SHARE = 0.8;

    private static final int TOPICS_PER_SECOND = 20_000;
    private static final int MAX_AT_ONCE = 16;
    private static final Split.Terms TERMS =
            new Split.Terms(TOPICS_PER_SECOND, false, Split.Terms.NO_NEIGHBOUR, Split.REBALANCER, "");

    private final long fillAfterMs;
    private final TermClock time;
    private final FailureDetector failureDetector;
    private final PartitionLoads loads;
    private final Set<Incarnation> filling = new HashSet<>();

    /** When each was last found to have no memory for what it was offered. */
    private final Map<Incarnation, Long> full = new HashMap<>();

    private int share;
    private long lookedAt;
    private long filledAt;
    private boolean due;
    private boolean machinesAreBusy;

    public Rebalancer(
            CoordinatorSettings settings, TermClock time, FailureDetector failureDetector, PartitionLoads loads) {
        this.fillAfterMs = FILL_AFTER_TIMEOUTS * settings.nodeTimeout().toMillis();
        this.time = time;
        this.failureDetector = failureDetector;
        this.loads = loads;
    }

    public void tick(TableIndex index) {
        due = time.since(lookedAt) >= LOOK_EVERY_MS;
        if (!due) {
            return;
        }
        lookedAt = time.now();
        List<Incarnation> destinations = index.table().members().stream()
                .filter(member ->
                        !failureDetector.isRetiring(member) && failureDetector.writableForMs(member.incarnation()) >= 0)
                .map(Member::incarnation)
                .toList();
        share = index.table().partitions().size() / Math.max(1, destinations.size());
        machinesAreBusy = destinations.stream()
                        .mapToDouble(failureDetector::machineBusyOf)
                        .average()
                        .orElse(0)
                >= BUSY_SHARE;
        full.values().removeIf(foundAt -> time.since(foundAt) >= fillAfterMs);
        filling.retainAll(new HashSet<>(destinations));
        for (Incarnation destination : destinations) {
            int owned = index.ownedBy(destination).size();
            if (owned >= share) {
                filling.remove(destination);
            } else if (2 * owned < share
                    && failureDetector.writableForMs(destination) >= fillAfterMs
                    && !wasEmptiedOnPurpose(destination, index.table())) {
                filling.add(destination);
            }
        }
    }

    public void move(CommitDraft draft, TableIndex index) {
        Table table = index.table();
        int atOnce = Math.min(MAX_AT_ONCE, 2 + table.members().size() / 20);
        long open = index.openSplits().stream()
                .filter(split -> split.kind() == Split.Kind.REBALANCE)
                .count();
        if (!due
                || open >= atOnce
                || failureDetector.inGrace()
                || !index.ownedBy(Incarnation.NONE).isEmpty()) {
            return;
        }
        drain(draft, index);
        if (!draft.isEmpty()) {
            // A node that is being stopped won't wait long, so the next move doesn't wait for the next look.
            draft.onLanding(() -> lookedAt = time.now() - LOOK_EVERY_MS);
        }
        boolean calm = open == index.openSplits().size()
                && table.evicted().isEmpty()
                && index.unsettled().stream().allMatch(partition -> index.busyWith(partition.id()) != null);
        boolean rested = time.since(filledAt)
                >= table.members().size() * FILL_GAP_MS_PER_MEMBER * (machinesAreBusy ? SLOWER_WHEN_BUSY : 1);
        if (draft.isEmpty() && calm && rested && !filling.isEmpty()) {
            filledAt = time.now();
            fill(draft, index);
        }
    }

    /** The retiring nodes that can't be emptied for lack of memory, in plain words. */
    public List<String> waitingFor(TableIndex index) {
        List<Member> retiring = retiring(index).toList();
        if (retiring.isEmpty()) {
            return List.of();
        }
        Placement placement = new Placement(index, failureDetector, loads);
        return retiring.stream()
                .filter(member -> movable(member, index).mapToLong(loads::heapBytesOf).max().stream()
                        .anyMatch(largest -> placement.lacksMemory(member, largest)))
                .map(member ->
                        "node %d can't be emptied: no other node has memory for its topics; add a node, or delete topics"
                                .formatted(member.id()))
                .toList();
    }

    /** Moves the heaviest partition or, if nobody has memory for that, the smallest. */
    private void drain(CommitDraft draft, TableIndex index) {
        List<Partition> left =
                retiring(index).flatMap(member -> movable(member, index)).toList();
        if (left.isEmpty()) {
            return;
        }
        Placement placement = new Placement(index, failureDetector, loads);
        for (Partition partition : List.of(
                Collections.max(left, Comparator.comparingDouble(loads::weightOf)),
                Collections.min(left, Comparator.comparingLong(loads::heapBytesOf)))) {
            Optional<Member> to = placement.destination(
                    index.memberOf(partition.owner()), List.of(), 0, loads.heapBytesOf(partition));
            if (to.isPresent()) {
                open(partition, to.get(), "to empty its node", draft, index.table());
                return;
            }
        }
    }

    private Stream<Member> retiring(TableIndex index) {
        return index.table().members().stream()
                .filter(member -> failureDetector.isRetiring(member) && failureDetector.isHeard(member.incarnation()));
    }

    private void fill(CommitDraft draft, TableIndex index) {
        Set<Incarnation> busy = new HashSet<>();
        for (Split split : index.openSplits()) {
            busy.add(split.source());
            split.moving().forEach(child -> busy.add(child.destination()));
        }
        Placement placement = new Placement(index, failureDetector, loads);
        List<Member> free = placement.lightestFirst().stream()
                .filter(member -> !busy.contains(member.incarnation()))
                .toList();
        Optional<Member> destination = free.stream()
                .filter(member -> filling.contains(member.incarnation()) && !full.containsKey(member.incarnation()))
                .findFirst();
        if (destination.isEmpty()) {
            return;
        }
        Member to = destination.get();
        Optional<Partition> chosen = count(to, index) < share
                ? new MovePlanner(to, free, share, index, placement, loads).choose()
                : Optional.empty();
        if (chosen.isPresent()) {
            open(chosen.get(), to, "to even out the nodes", draft, index.table());
        } else if (free.stream().anyMatch(from -> count(from, index) > share)) {
            // It would be chosen again and again, and keep the others from being filled.
            full.put(to.incarnation(), time.now());
        }
    }

    private void open(Partition partition, Member to, String why, CommitDraft draft, Table table) {
        Control.PartitionLoad load = loads.of(partition);
        Child child = new Child(
                table.nextId() + 1,
                partition.range(),
                to.incarnation(),
                Incarnation.NONE,
                load.topics(),
                0,
                load.load().appends());
        Split move = SplitEdits.intent(table.nextId(), partition, List.of(child), TERMS, draft.wallMillis());
        draft.put(move);
        draft.because("%s moves partition %d from node %d to %d, %s"
                .formatted(
                        SplitEdits.name(move), partition.id(), partition.owner().node(), to.id(), why));
    }

    private static int count(Member member, TableIndex index) {
        return index.ownedBy(member.incarnation()).size();
    }

    private static Stream<Partition> movable(Member member, TableIndex index) {
        return index.ownedBy(member.incarnation()).stream().filter(index::isFree);
    }

    /** Undraining a node asks for it to be filled, whatever was moved off it before. */
    private static boolean wasEmptiedOnPurpose(Incarnation incarnation, Table table) {
        return table.splits().stream()
                .anyMatch(split -> split.kind() == Split.Kind.MOVE
                        && split.source().equals(incarnation)
                        && split.phase() != Phase.ABORTED
                        && !table.pastOrders().anyAfter(split, PastOrders.drainOf(incarnation.node())));
    }
}
