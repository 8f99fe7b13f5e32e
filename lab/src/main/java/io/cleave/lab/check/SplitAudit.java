package io.cleave.lab.check;

import io.cleave.core.table.Child;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.lab.check.RepeatedCopies.Span;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.history.RunRecord.Happening;
import java.util.List;

/**
 * Holds splits to their bound. A paced split may take any time, so the bound is on standing still: the time between two
 * steps forward, less any during which a fault may have kept a lease holder or the store's quorum away, and any that
 * its pace demands for {@linkplain RepeatedCopies repeating a copy}.
 */
final class SplitAudit {
    /** The default deadline of a split, 30 s, and half as much again to act on it. */
    static final long BOUND = 45 * LabClock.SECOND;

    /** After a fault, for an election, a lease to run out, and a restart's grace period. */
    private static final long AFTERMATH = 20 * LabClock.SECOND;

    private SplitAudit() {}

    static void run(RunRecord run, Timestamps moments, Violations violations) {
        RepeatedCopies repeatedCopies = new RepeatedCopies(run);
        for (SplitHistory story : SplitHistory.allOf(run)) {
            List<Span> repeats = repeatedCopies.of(story.steps());
            SplitHistory.Step moved = story.steps().get(0);
            for (SplitHistory.Step step : story.steps()) {
                if (!progressOf(step.split()).equals(progressOf(moved.split()))) {
                    check(moved, step.seenAt(), repeats, run, moments, violations);
                    moved = step;
                }
            }
            if (story.phase() == Phase.INTENT || story.phase() == Phase.CUTOVER) {
                check(moved, Math.max(run.trafficEnd(), story.last().seenAt()), repeats, run, moments, violations);
            }
        }
    }

    private static List<Object> progressOf(Split split) {
        return List.of(
                split.phase(),
                split.terms().held(),
                split.children().stream().map(Child::copied).toList());
    }

    private static void check(
            SplitHistory.Step since,
            long until,
            List<Span> repeats,
            RunRecord run,
            Timestamps moments,
            Violations violations) {
        long still = undisturbed(since.seenAt(), until, run.events());
        for (Span repeat : repeats) {
            still -=
                    undisturbed(Math.max(repeat.from(), since.seenAt()), Math.min(repeat.until(), until), run.events());
        }
        if (!since.split().terms().held() && still > BOUND) {
            violations.add(
                    Violation.SPLIT_OVERDUE,
                    () -> "split %d stood still in %s from %s until %s"
                            .formatted(
                                    since.split().id(),
                                    since.split().phase(),
                                    moments.format(since.seenAt()),
                                    moments.format(until)));
        }
    }

    private static long undisturbed(long from, long until, List<Happening> events) {
        long total = 0;
        long calmFrom = from;
        for (Happening event : events) {
            if (event.fault() && event.fired()) {
                total += Math.max(0, Math.min(event.firedAt(), until) - calmFrom);
                calmFrom = Math.max(calmFrom, Math.max(event.firedAt(), event.endedAt()) + AFTERMATH);
            }
        }
        return total + Math.max(0, until - calmFrom);
    }
}
