package io.cleave.lab.check;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Change;
import io.cleave.core.table.Phase;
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
public record SplitStory(long id, List<Step> steps) {
    /** If a split ends later than this before the end of traffic, its children's shares are measured over this. */
    private static final long LEAST_TIME_MEASURED = 5 * LabClock.SECOND;

    public record Step(long seenAt, Split split) {}

    /** A child of a finished split, whose traffic is counted from {@code since} on. */
    record Offspring(long split, long partition, HashRange range, long since) {}

    /** Those that the workload asked for, without the moves that a coordinator starts by itself. */
    public static List<SplitStory> commandedIn(RunRecord run) {
        return allOf(run).stream()
                .filter(story -> run.splits().stream().anyMatch(command -> command.id() == story.id()))
                .toList();
    }

    public static List<SplitStory> allOf(RunRecord run) {
        Map<Long, List<Step>> steps = new LinkedHashMap<>();
        for (SeenCommit seen : run.commits()) {
            Ownership.changesOf(seen, Change.PutSplit.class)
                    .forEach(put -> steps.computeIfAbsent(put.split().id(), id -> new ArrayList<>())
                            .add(new Step(seen.seenAt(), put.split())));
        }
        return steps.entrySet().stream()
                .map(each -> new SplitStory(each.getKey(), each.getValue()))
                .toList();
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

    List<Offspring> offspring(long trafficEnd) {
        long since = Math.min(last().seenAt(), trafficEnd - LEAST_TIME_MEASURED);
        return last().split().children().stream()
                .filter(child -> phase() == Phase.DONE)
                .map(child -> new Offspring(id, child.partition(), child.range(), since))
                .toList();
    }
}
