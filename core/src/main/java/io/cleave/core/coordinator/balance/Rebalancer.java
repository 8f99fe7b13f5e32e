package io.cleave.core.coordinator.balance;

import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.membership.Placement;
import io.cleave.core.coordinator.membership.Spares;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.SplitEdits;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.protocol.Control;
import io.cleave.core.table.Change;
import io.cleave.core.table.Child;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.PastOrders;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Starts the moves that nobody asks for, at a pace that the cluster doesn't feel. It empties nodes that are draining or being
 * stopped, relieves the {@link OverloadedNodes}, and fills nodes that came back or were added. It starts to fill a node only when
 * that has under half its share of the partitions, so it doesn't undo the small differences that splits and operators make.
 */
public final class Rebalancer {
    private static final long LOOK_EVERY_MS = 100;
    private static final int FILL_AFTER_TIMEOUTS = 5;

    /** Evening out is never urgent, and every node applies every commit. So 400 nodes start moves once a second. */
    private static final double FILL_GAP_MS_PER_MEMBER = 2.5;

    /** Nor may it take the CPU that a backlog needs, as after a restart. It goes this much slower where machines are this busy. */
    private static final int SLOWER_WHEN_BUSY = 8;

    private static final double BUSY_SHARE = 0.8;

    /** A partition with so many times the mean node's load is moved only to relieve its owner. */
    private static final int HOT_TIMES_THE_MEAN = 2;

    private static final int TOPICS_PER_SECOND = 20_000;
    private static final int MANY_NODES = 24;
    private static final int MAX_DRAINS_AT_ONCE = 16;
    private static final int MAX_AT_ONCE = 32;
    private static final Split.Terms TERMS =
            new Split.Terms(TOPICS_PER_SECOND, false, Split.Terms.NO_NEIGHBOUR, Split.REBALANCER, "");

    final OverloadedNodes overloaded;
    private final CoordinatorSettings settings;
    private final Drains drains;
    private final TopicSpreader spreader;
    private final long fillAfterMs;
    private final TermClock time;
    private final FailureDetector failureDetector;
    private final PartitionLoads loads;
    private final Set<Incarnation> filling = new HashSet<>();

    /** When each was last found to be unable to take any of what it was offered. */
    private final Map<Incarnation, Long> full = new HashMap<>();

    /** The nodes that are to share the load. */
    private List<Member> sharing = List.of();

    /** Those of them that are given nothing, because they have lately been slow. */
    private Set<Incarnation> unsteady = Set.of();

    private int share;
    private long lookedAt;
    private long filledAt;
    private boolean due;
    private boolean hasInherited;
    private boolean machinesAreBusy;
    private boolean newcomerWaits;

    public Rebalancer(
            CoordinatorSettings settings, TermClock time, FailureDetector failureDetector, PartitionLoads loads) {
        this.fillAfterMs = FILL_AFTER_TIMEOUTS * settings.nodeTimeout().toMillis();
        this.settings = settings;
        this.time = time;
        this.failureDetector = failureDetector;
        this.loads = loads;
        overloaded = new OverloadedNodes(time);
        drains = new Drains(time, failureDetector, loads);
        spreader = new TopicSpreader(time);
    }

    public void tick(TableIndex index) {
        due = time.since(lookedAt) >= LOOK_EVERY_MS;
        if (!due) {
            return;
        }
        lookedAt = time.now();
        Spares spares = new Spares(index, failureDetector, loads.lastingRate());
        sharing = index.table().members().stream()
                .filter(member ->
                        !failureDetector.isRetiring(member) && failureDetector.writableForMs(member.incarnation()) >= 0)
                .filter(member -> !spares.contains(member.id()))
                .toList();
        List<Incarnation> destinations =
                sharing.stream().map(Member::incarnation).toList();
        Placement placement = new Placement(index, failureDetector, loads);
        unsteady = settings.relievesIn(index.table())
                ? sharing.stream()
                        .filter(placement::isUnsteady)
                        .map(Member::incarnation)
                        .collect(Collectors.toSet())
                : Set.of();
        share = index.table().partitions().size() / Math.max(1, destinations.size());
        machinesAreBusy = destinations.stream()
                        .mapToDouble(failureDetector::machineBusyOf)
                        .average()
                        .orElse(0)
                >= BUSY_SHARE;

        filling.retainAll(new HashSet<>(destinations));
        newcomerWaits = false;
        for (Incarnation destination : destinations) {
            int owned = index.ownedBy(destination).size();
            newcomerWaits |= 2 * owned < share && failureDetector.writableForMs(destination) < fillAfterMs;
            if (owned >= share) {
                filling.remove(destination);
            } else if (2 * owned < share && mayTake(destination, index.table())) {
                filling.add(destination);
            }
        }
        if (overloaded.isTimeToLook()) {
            Evenness evenness = evenness(index);
            overloaded.look(
                    sharing,
                    evenness,
                    index.table().evicted().isEmpty() && index.unsettled().isEmpty() && !awaitsFilling(index));
            full.keySet().retainAll(filling);
            full.entrySet()
                    .removeIf(found -> time.since(found.getValue()) >= fillAfterMs
                            && !evenness.carriesItsShare(index.memberOf(found.getKey())));
        }
    }

    /** Takes note of nodes that have come or gone, once the ring has been dealt out, and of what others have placed. */
    public void landed(Commit commit, TableIndex index) {
        for (Change change : commit.changes()) {
            if (change instanceof Change.PutMember put
                    && index.ownedBy(Incarnation.NONE).isEmpty()) {
                hasInherited = true;
                if (put.member().live() && !put.member().draining()) {
                    overloaded.nodeArrived(fillAfterMs);
                } else {
                    overloaded.nodeDeparted();
                }
            } else if (change instanceof Change.PutSplit put && put.split().kind() != Split.Kind.REBALANCE) {
                leaveInPlace(put.split(), index.table());
            }
        }
    }

    /** So that a new lease holder doesn't undo what was done just before its term. */
    private void inherit(Table table, long wallMillis) {
        hasInherited = true;
        table.splits().stream()
                .filter(split -> split.kind() != Split.Kind.REBALANCE
                        && OverloadedNodes.isRecent(
                                wallMillis - split.timeline().endedAtMs()))
                .forEach(split -> leaveInPlace(split, table));
    }

    private void leaveInPlace(Split split, Table table) {
        split.children()
                .forEach(child -> overloaded.placed(
                        table.partitionOf(child.range().first()).range()));
    }

    public void move(CommitDraft draft, TableIndex index) {
        Table table = index.table();

        if (!hasInherited) {
            inherit(table, draft.wallMillis());
        }
        long open = index.openSplits().stream()
                .filter(split -> split.kind() == Split.Kind.REBALANCE)
                .count();
        if (!due
                || failureDetector.inGrace()
                || !index.ownedBy(Incarnation.NONE).isEmpty()) {
            return;
        }
        int mostDrains = Math.min(MAX_DRAINS_AT_ONCE, 2 + table.members().size() / 20);
        if (open < mostDrains) {
            open(drains.next(index, open, mostDrains), "to empty its node", draft, table);
        }
        if (!draft.isEmpty()) {
            // A node that is being stopped won't wait long, so the next move doesn't wait for the next look.
            draft.onLanding(() -> lookedAt = time.now() - LOOK_EVERY_MS);
        }
        boolean calm = open == index.openSplits().size()
                && table.evicted().isEmpty()
                && index.unsettled().stream().allMatch(partition -> index.busyWith(partition.id()) != null);
        boolean rested = time.since(filledAt)
                >= table.members().size() * FILL_GAP_MS_PER_MEMBER * (machinesAreBusy ? SLOWER_WHEN_BUSY : 1);
        if (draft.isEmpty() && calm && rested && (!filling.isEmpty() || overloaded.anyDue())) {
            filledAt = time.now();
            int atOnce = Math.min(MAX_AT_ONCE, 2 + table.members().size() / 4);
            open(evenOut(atOnce - open, index), "to even out the nodes", draft, table);
        } else if (draft.isEmpty() && calm && rested && open == 0 && spreader.isDue() && settings.relievesIn(table)) {
            filledAt = time.now();
            open(spread(index), "to spread each topic's partitions over the nodes", draft, table);
        }
    }

    /** In a second, over the nodes that share the load. */
    public long meanAppends() {
        return sharing.isEmpty() ? 0 : (long) (loads.totalRate() / sharing.size());
    }

    /** The retiring nodes that can't be emptied for lack of memory, and the slow machines, in plain words. */
    public List<String> waitingFor(TableIndex index) {
        return Stream.concat(drains.waitingFor(index).stream(), failureDetector.emptiedMachines.describe().stream())
                .toList();
    }

    private MovePlanner planner(Evenness evenness, TableIndex index) {
        Spares spares = new Spares(index, failureDetector, loads.lastingRate());
        List<Member> fit = index.table().members().stream()
                .filter(node -> failureDetector.isFit(node.incarnation()) && !failureDetector.isRetiring(node))
                .filter(node -> !spares.contains(node.id()))
                .toList();
        return new MovePlanner(
                fit,
                evenness,
                index,
                new Placement(index, failureDetector, loads),
                loads,
                partition -> mayMove(partition, index.table()));
    }

    private List<Move> spread(TableIndex index) {
        Table table = index.table();
        return spreader
                .next(
                        table,
                        sharing.size(),
                        partition -> planner(evenness(index), index)
                                .harmless(partition, share, to -> mayTake(to.incarnation(), table)))
                .stream()
                .toList();
    }

    /** In a large cluster moves cost more, and relief takes over if a node with a hot partition does fill. */
    private Evenness evenness(TableIndex index) {
        boolean leavesHeat = sharing.size() >= MANY_NODES
                && settings.relievesIn(index.table())
                && !index.table().policy().hasLimits();
        return new Evenness(
                sharing,
                index,
                loads,
                node -> leavesHeat
                        && failureDetector
                                        .slowNodes
                                        .strainOf(node.incarnation())
                                        .busyPercent()
                                < Troubles.BUSY_PERCENT);
    }

    private List<Move> evenOut(long room, TableIndex index) {
        Evenness evenness = evenness(index);
        MovePlanner planner = planner(evenness, index);
        List<Move> moves = new ArrayList<>();
        for (Member to :
                planner.free().filter(node -> wantsFilling(node, index)).toList()) {
            if (moves.size() < room && planner.isFree(to)) {
                fill(to, planner).ifPresent(moves::add);
            }
        }
        for (Member from : planner.free()
                .filter(node -> overloaded.isDue(node) && evenness.isAboveItsShare(node, Evenness.LEAST_EXCESS))
                .sorted(Comparator.comparingDouble(node -> -evenness.loadOf(node)))
                .toList()) {
            if (moves.size() < room && planner.isFree(from) && !awaitsFilling(index)) {
                relieve(from, planner, index.table()).ifPresent(moves::add);
            }
        }
        return moves;
    }

    private Optional<Move> fill(Member to, MovePlanner planner) {
        Optional<Move> move = planner.fill(to, share);
        if (move.isEmpty() && planner.areAllFree()) {
            full.put(to.incarnation(), time.now());
        }
        move.ifPresent(planner::take);
        return move;
    }

    private Optional<Move> relieve(Member from, MovePlanner planner, Table table) {
        Optional<Move> move = planner.relieve(from, to -> mayTake(to.incarnation(), table));
        if (move.isPresent()) {
            planner.take(move.get());
            overloaded.placed(move.get().partition().range());
        } else if (planner.areAllFree()) {
            overloaded.giveUpOn(from.incarnation());
        }
        return move;
    }

    /** What went to another node meanwhile would have to move again. */
    private boolean awaitsFilling(TableIndex index) {
        return newcomerWaits
                || filling.stream()
                        .anyMatch(node -> failureDetector.isFit(node) && wantsFilling(index.memberOf(node), index));
    }

    private boolean wantsFilling(Member node, TableIndex index) {
        return filling.contains(node.incarnation())
                && !full.containsKey(node.incarnation())
                && !unsteady.contains(node.incarnation())
                && MovePlanner.count(node, index) < share;
    }

    private boolean mayTake(Incarnation node, Table table) {
        return failureDetector.writableForMs(node) >= fillAfterMs
                && !wasEmptiedOnPurpose(node, table)
                && !unsteady.contains(node);
    }

    private boolean mayMove(Partition partition, Table table) {
        double hot = Math.max(
                (double) Troubles.TIMES_THE_LEAST_TO_FILL * settings.relieveAbove(),
                HOT_TIMES_THE_MEAN * meanAppends());
        return overloaded.mayMove(partition) && !(settings.relievesIn(table) && loads.rateOf(partition) > hot);
    }

    private void open(List<Move> moves, String why, CommitDraft draft, Table table) {
        long id = table.nextId();
        for (Move move : moves) {
            Partition partition = move.partition();
            Control.PartitionLoad load = loads.of(partition);
            Child child = new Child(
                    id + 1,
                    partition.range(),
                    move.to().incarnation(),
                    Incarnation.NONE,
                    load.topics(),
                    0,
                    load.load().appends());
            Split intent = SplitEdits.intent(id, partition, List.of(child), TERMS, draft.wallMillis());
            draft.put(intent);
            draft.because("%s moves partition %d from node %d to %d, %s"
                    .formatted(
                            SplitEdits.name(intent),
                            partition.id(),
                            partition.owner().node(),
                            move.to().id(),
                            why));
            id += 2;
        }
    }

    /** Undraining a node asks for it to be filled, whatever was moved off it before. */
    private static boolean wasEmptiedOnPurpose(Incarnation incarnation, Table table) {
        return table.splits().stream()
                .anyMatch(split -> split.kind() == Split.Kind.MOVE
                        && !split.isPolicys()
                        && split.source().equals(incarnation)
                        && split.phase() != Phase.ABORTED
                        && !table.pastOrders().anyAfter(split, PastOrders.drainOf(incarnation.node())));
    }
}
