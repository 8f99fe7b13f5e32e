package io.cleave.core.coordinator;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Child;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.List;

/**
 * Takes each open split to its next phase. It needs only the table and fresh heartbeats, so a successor carries on
 * where its predecessor stopped.
 */
final class SplitSteps {
    private final long deadlineMs;
    private final Liveness liveness;
    private final Loads loads;
    private final SplitProgress progress;
    private final Settlement settlement;

    SplitSteps(Settings settings, Liveness liveness, Loads loads, SplitProgress progress, Settlement settlement) {
        this.deadlineMs = settings.splitDeadline().toMillis();
        this.liveness = liveness;
        this.loads = loads;
        this.progress = progress;
        this.settlement = settlement;
    }

    /** One step of one split, so that each cutover has a ring version and a line of history to itself. */
    void step(Draft draft, Holdings holdings) {
        for (Split split : holdings.openSplits()) {
            if (!draft.isEmpty()) {
                return;
            }
            if (split.phase() == Phase.INTENT) {
                stepIntent(progress.current(split), draft, holdings);
            } else {
                stepCutover(split, draft, holdings);
            }
        }
    }

    private void stepIntent(Split split, Draft draft, Holdings holdings) {
        Table table = holdings.table();
        boolean partiesLive = table.isLive(split.source())
                && split.moving().stream().allMatch(child -> table.isLive(child.destination()));
        if (mayCutOver(split, holdings)) {
            cutOver(split, draft, holdings.existing(split.parent()));
        } else if (split.stalledMs() >= deadlineMs) {
            end(split, Phase.ABORTED, draft, "no progress for " + deadlineMs + " ms");
        } else if (!partiesLive && split.kind() == Split.Kind.REBALANCE) {
            end(split, Phase.ABORTED, draft, "one of its nodes was evicted");
        } else if (table.isLive(split.source())
                && split.moving().stream().anyMatch(child -> table.isBuried(child.destination()))) {
            replaceDestinations(split, draft, holdings);
        }
    }

    /** After cutover a silent party holds up appends, while before it, it holds up nothing. */
    private boolean mayCutOver(Split split, Holdings holdings) {
        return !split.terms().held()
                && holdings.existing(split.parent()).isSettled()
                && progress.isCaughtUp(split)
                && liveness.isHeard(split.source())
                && split.moving().stream().allMatch(child -> liveness.isFit(child.destination()));
    }

    private static void cutOver(Split split, Draft draft, Partition parent) {
        for (Child child : split.children()) {
            Partition part = new Partition(child.partition(), child.range(), parent.owner(), parent.epoch(), List.of());
            if (child.moves()) {
                draft.pass(part, child.destination());
            } else {
                draft.route(part);
            }
        }
        draft.put(Splits.cutOver(split, draft.wallMillis()));
        draft.because("cutover of %s: partition %d became %s"
                .formatted(
                        Splits.name(split),
                        parent.id(),
                        split.children().stream().map(Child::partition).toList()));
    }

    private void replaceDestinations(Split split, Draft draft, Holdings holdings) {
        Placement placement = new Placement(holdings, liveness, loads);
        List<Child> children = split.children().stream()
                .map(child -> child.moves() && holdings.table().isBuried(child.destination())
                        ? Splits.withDestination(child, replacement(split, child, holdings, placement))
                        : child)
                .toList();
        if (!children.equals(split.children())) {
            draft.put(Splits.withProgress(split, children, split.stalledMs()));
            draft.because(Splits.name(split) + " has a new destination");
        }
    }

    /** The buried destination itself, if nobody can take its place yet. */
    private Incarnation replacement(Split split, Child child, Holdings holdings, Placement placement) {
        if (split.kind() == Split.Kind.MERGE) {
            Incarnation neighbours =
                    holdings.existing(split.terms().mergeWith()).owner();
            return neighbours.equals(split.source()) ? Incarnation.NONE : neighbours;
        }
        Member restarted = holdings.memberOf(child.destination());
        if (liveness.isFit(restarted.incarnation())
                && !restarted.draining()
                && restarted.id() != split.source().node()) {
            return restarted.incarnation();
        }
        return placement
                .destination(holdings.memberOf(split.source()), List.of(), Loads.weight(child.load(), child.topics()))
                .map(Member::incarnation)
                .orElse(child.destination());
    }

    private void stepCutover(Split split, Draft draft, Holdings holdings) {
        List<Partition> unsettled = split.moving().stream()
                .map(child -> holdings.existing(child.partition()))
                .filter(partition -> !partition.isSettled())
                .toList();
        boolean overdue = progress.stalledMs(split) >= deadlineMs;
        if (!unsettled.isEmpty()) {
            if (overdue) {
                settlement.evictStuck(unsettled, draft, holdings);
                end(
                        split,
                        Phase.DONE,
                        draft,
                        "forced after " + deadlineMs + " ms without progress; a child is still recovering");
            }
        } else if (split.kind() == Split.Kind.MERGE) {
            join(split, overdue, draft, holdings);
        } else {
            end(split, Phase.DONE, draft, "completed");
        }
    }

    private static void join(Split merge, boolean overdue, Draft draft, Holdings holdings) {
        Partition moved = holdings.existing(merge.children().get(0).partition());
        Partition neighbour = holdings.existing(merge.terms().mergeWith());
        boolean together = moved.owner().equals(neighbour.owner());
        if (together && moved.isSettled() && neighbour.isSettled()) {
            HashRange both = new HashRange(
                    Math.min(moved.range().first(), neighbour.range().first()),
                    Math.max(moved.range().last(), neighbour.range().last()));
            long id = holdings.table().nextId();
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

    private static void end(Split split, Phase phase, Draft draft, String ending) {
        draft.put(Splits.ended(split, phase, draft.wallMillis(), ending));
        draft.because("%s is %s: %s".formatted(Splits.name(split), phase, ending));
    }
}
