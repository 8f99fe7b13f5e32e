package io.cleave.lab.check;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Change;
import io.cleave.core.table.Child;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.history.RunRecord.SeenCommit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** One split as the table's history tells it: each write of its record, oldest first. */
public record SplitHistory(long id, List<Step> steps) {
    /** If a split ends later than this before the end of traffic, its children's shares are measured over this. */
    private static final long MIN_TIME_MEASURED = 5 * LabClock.SECOND;

    public record Step(long seenAt, Split split, Commit commit) {}

    /** A child of a finished split, whose traffic is counted from {@code since} on. */
    record Offspring(long split, long partition, HashRange range, long since) {}

    /** The splits that the workload asked for, and those that Cleave began before the end of traffic, without moves and merges. */
    public static List<SplitHistory> commandedIn(RunRecord run) {
        return allOf(run).stream()
                .filter(story -> (story.isPolicysSplit() && story.beganAt() < run.trafficEnd())
                        || run.splits().stream().anyMatch(command -> command.id() == story.id()))
                .toList();
    }

    public static List<SplitHistory> allOf(RunRecord run) {
        Map<Long, List<Step>> steps = new LinkedHashMap<>();
        for (SeenCommit seen : run.commits()) {
            Ownership.changesOf(seen, Change.PutSplit.class)
                    .forEach(put -> steps.computeIfAbsent(put.split().id(), id -> new ArrayList<>())
                            .add(new Step(seen.seenAt(), put.split(), seen.commit())));
        }
        return steps.entrySet().stream()
                .map(each -> new SplitHistory(each.getKey(), each.getValue()))
                .toList();
    }

    public boolean isPolicysSplit() {
        return isPolicys() && last().split().children().size() > 1;
    }

    public boolean isPolicys() {
        return last().split().terms().requestedBy().equals(Policy.NAME);
    }

    public boolean isUnasked() {
        return isPolicys() || last().split().kind() == Split.Kind.REBALANCE;
    }

    public long beganAt() {
        return steps.get(0).seenAt();
    }

    public Step last() {
        return steps.get(steps.size() - 1);
    }

    public Phase phase() {
        return last().split().phase();
    }

    public OptionalLong firstSeenIn(Phase phase) {
        return steps.stream()
                .filter(step -> step.split().phase() == phase)
                .mapToLong(Step::seenAt)
                .findFirst();
    }

    /** The topics whose state had reached a destination that was then replaced, so that its successor had to read it again. */
    public long topicsLostWithDestinations() {
        long lost = 0;
        for (int step = 1; step < steps.size(); step++) {
            List<Child> next = steps.get(step).split().children();
            for (Child child : steps.get(step - 1).split().moving()) {
                boolean replaced = next.stream()
                        .anyMatch(same -> same.partition() == child.partition()
                                && !same.destination().equals(child.destination()));
                lost += replaced ? child.copied() : 0;
            }
        }
        return lost;
    }

    List<Offspring> offspring(long trafficEnd) {
        long since = Math.min(last().seenAt(), trafficEnd - MIN_TIME_MEASURED);
        return last().split().children().stream()
                .filter(child -> phase() == Phase.DONE)
                .map(child -> new Offspring(id, child.partition(), child.range(), since))
                .toList();
    }
}
