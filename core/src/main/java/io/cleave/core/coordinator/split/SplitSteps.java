package io.cleave.core.coordinator.split;

import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.membership.Placement;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.SplitEdits;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Child;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes each open split to its next phase. It needs only the table and fresh heartbeats, so a successor carries on
 * where its predecessor stopped.
 */
public final class SplitSteps {
    /** Many of the rebalancer's moves wait for each other so long for each, since every node applies every commit. */
    private static final long GATHER_MS_PER_MOVE = 10;

    private static final int FEW = 2;

    private final long deadlineMs;
    private final TermClock time;
    private final FailureDetector failureDetector;
    private final PartitionLoads loads;
    private final SplitProgress progress;
    private final AdoptionTracker adoptions;
    private long movesSteppedAt;

    public SplitSteps(
            CoordinatorSettings settings,
            TermClock time,
            FailureDetector failureDetector,
            PartitionLoads loads,
            SplitProgress progress,
            AdoptionTracker adoptions) {
        this.deadlineMs = settings.splitDeadline().toMillis();
        this.time = time;
        this.failureDetector = failureDetector;
        this.loads = loads;
        this.progress = progress;
        this.adoptions = adoptions;
    }

    /**
     * One step of one split, so that its cutover has a ring version and a line of history to itself. Only the rebalancer's moves
     * take their steps together, if they are more than a few.
     */
    public void step(CommitDraft draft, TableIndex index) {
        List<Split> moves = new ArrayList<>();
        for (Split split : index.openSplits()) {
            // An overdue one may evict a node, which no other step may count on in the same commit.
            if (split.kind() == Split.Kind.REBALANCE
                    && index.openSplits().size() > FEW
                    && progress.stalledMs(split) < deadlineMs) {
                moves.add(split);
            } else if (draft.isEmpty()) {
                step(split, draft, index);
            }
        }
        if (draft.isEmpty()
                && !moves.isEmpty()
                && time.since(movesSteppedAt) >= GATHER_MS_PER_MOVE * (moves.size() - FEW)) {
            movesSteppedAt = time.now();
            moves.forEach(move -> step(move, draft, index));
        }
    }

    private void step(Split split, CommitDraft draft, TableIndex index) {
        if (split.phase() == Phase.INTENT) {
            stepIntent(progress.current(split), draft, index);
        } else {
            stepCutover(split, draft, index);
        }
    }

    private void stepIntent(Split split, CommitDraft draft, TableIndex index) {
        Table table = index.table();
        boolean partiesLive = table.isLive(split.source())
                && split.moving().stream().allMatch(child -> table.isLive(child.destination()));
        if (mayCutOver(split, index)) {
            cutOver(split, draft, index.existing(split.parent()));
        } else if (split.stalledMs() >= deadlineMs) {
            end(split, Phase.ABORTED, draft, "no progress for " + deadlineMs + " ms");
        } else if (!partiesLive && split.kind() == Split.Kind.REBALANCE) {
            end(split, Phase.ABORTED, draft, "one of its nodes was evicted");
        } else if (table.isLive(split.source())
                && split.moving().stream().anyMatch(child -> table.isBuried(child.destination()))) {
            replaceDestinations(split, draft, index);
        } else if (split.kind() != Split.Kind.REBALANCE
                && (split.terms().held() || split.terms().topicsPerSecond() > 0)) {
            abortIfOutgrown(split, draft, index);
        }
    }

    /** A copy that is held or paced follows its partition for as long as an operator likes, and grows with it. */
    private void abortIfOutgrown(Split split, CommitDraft draft, TableIndex index) {
        List<Member> growing = split.moving().stream()
                .filter(child -> loads.heapBytesOfCopy(split, child) > loads.heapBytes(split.parent(), child.topics()))
                .filter(child -> failureDetector.isFit(child.destination()))
                .map(child -> index.memberOf(child.destination()))
                .toList();
        if (growing.isEmpty()) {
            return;
        }
        Placement placement = new Placement(index, failureDetector, loads);
        growing.stream()
                .filter(destination -> !placement.hasRoomWithReserve(destination, 0))
                .findFirst()
                .ifPresent(full -> end(
                        split,
                        Phase.ABORTED,
                        draft,
                        "its copy has grown, and node " + full.id() + " has no memory for it"));
    }

    /** After cutover a silent party holds up appends, while before it, it holds up nothing. */
    private boolean mayCutOver(Split split, TableIndex index) {
        return !split.terms().held()
                && index.existing(split.parent()).isSettled()
                && progress.isCaughtUp(split)
                && failureDetector.isHeard(split.source())
                && split.moving().stream().allMatch(child -> failureDetector.isFit(child.destination()));
    }

    private static void cutOver(Split split, CommitDraft draft, Partition parent) {
        for (Child child : split.children()) {
            Partition part = new Partition(child.partition(), child.range(), parent.owner(), parent.epoch(), List.of());
            if (child.moves()) {
                draft.pass(part, child.destination());
            } else {
                draft.route(part);
            }
        }
        draft.put(SplitEdits.cutOver(split, draft.wallMillis()));
        draft.because("cutover of %s: partition %d became %s"
                .formatted(
                        SplitEdits.name(split),
                        parent.id(),
                        split.children().stream().map(Child::partition).toList()));
    }

    private void replaceDestinations(Split split, CommitDraft draft, TableIndex index) {
        Placement placement = new Placement(index, failureDetector, loads);
        List<Child> children = split.children().stream()
                .map(child -> child.moves() && index.table().isBuried(child.destination())
                        ? SplitEdits.withDestination(child, replacement(split, child, index, placement))
                        : child)
                .toList();
        if (!children.equals(split.children())) {
            draft.put(SplitEdits.withProgress(split, children, split.stalledMs()));
            draft.because(SplitEdits.name(split) + " has a new destination");
        }
    }

    /** The buried destination itself, if nobody can take its place yet. */
    private Incarnation replacement(Split split, Child child, TableIndex index, Placement placement) {
        if (split.kind() == Split.Kind.MERGE) {
            Incarnation neighbours = index.existing(split.terms().mergeWith()).owner();
            return neighbours.equals(split.source()) ? Incarnation.NONE : neighbours;
        }
        Member restarted = index.memberOf(child.destination());
        long bytes = loads.heapBytesOfCopy(split, child);
        if (failureDetector.isFit(restarted.incarnation())
                && placement.hasRoom(restarted, bytes)
                && !restarted.draining()
                && restarted.id() != split.source().node()) {
            return restarted.incarnation();
        }
        return placement
                .destination(
                        index.memberOf(split.source()),
                        List.of(),
                        PartitionLoads.weight(loads.plannedFor(split, child).total(), child.topics()),
                        bytes)
                .map(Member::incarnation)
                .orElse(child.destination());
    }

    private void stepCutover(Split split, CommitDraft draft, TableIndex index) {
        List<Partition> unsettled = split.moving().stream()
                .map(child -> index.existing(child.partition()))
                .filter(partition -> !partition.isSettled())
                .toList();
        boolean overdue = progress.stalledMs(split) >= deadlineMs;
        if (!unsettled.isEmpty()) {
            if (overdue) {
                adoptions.evictStuck(unsettled, draft, index);
                end(
                        split,
                        Phase.DONE,
                        draft,
                        "forced after " + deadlineMs + " ms without progress; a child is still recovering");
            }
        } else if (split.kind() == Split.Kind.MERGE) {
            join(split, overdue, draft, index);
        } else {
            end(split, Phase.DONE, draft, "completed");
        }
    }

    private static void join(Split merge, boolean overdue, CommitDraft draft, TableIndex index) {
        Partition moved = index.existing(merge.children().get(0).partition());
        Partition neighbour = index.existing(merge.terms().mergeWith());
        boolean together = moved.owner().equals(neighbour.owner());
        if (together && moved.isSettled() && neighbour.isSettled()) {
            HashRange both = new HashRange(
                    Math.min(moved.range().first(), neighbour.range().first()),
                    Math.max(moved.range().last(), neighbour.range().last()));
            long id = index.table().nextId();
            draft.route(new Partition(id, both, moved.owner(), Math.max(moved.epoch(), neighbour.epoch()), List.of()));
            end(merge, Phase.DONE, draft, "completed as partition " + id);
        } else if (!together || overdue) {
            end(
                    merge,
                    Phase.DONE,
                    draft,
                    "moved but not joined, because a node failed meanwhile; merge %d with %d again"
                            .formatted(moved.id(), neighbour.id()));
        }
    }

    private static void end(Split split, Phase phase, CommitDraft draft, String ending) {
        draft.put(SplitEdits.ended(split, phase, draft.wallMillis(), ending));
        draft.because("%s is %s: %s".formatted(SplitEdits.name(split), phase, ending));
    }
}
