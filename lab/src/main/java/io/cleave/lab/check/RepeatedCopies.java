package io.cleave.lab.check;

import io.cleave.core.table.Change;
import io.cleave.core.table.Child;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the time in which a split's pace forbids its count to rise. A destination that runs commit dd0c27e can't take up the copy
 * of a later build. So it begins again at the pace, and the table keeps the earlier count until that is passed.
 */
final class RepeatedCopies {
    record Span(long from, long until) {}

    private final Set<Incarnation> ofEarlierBuild;

    RepeatedCopies(RunRecord run) {
        ofEarlierBuild = run.commits().stream()
                .flatMap(seen -> Ownership.changesOf(seen, Change.PutMember.class))
                .map(Change.PutMember::member)
                .filter(member -> member.live() && member.info().newestFormatLevel() < FormatLevel.SEVENTH)
                .map(Member::incarnation)
                .collect(Collectors.toSet());
    }

    /** Each begins at one of a split's steps, and ends at the next or sooner. */
    List<Span> of(List<SplitHistory.Step> steps) {
        Set<Long> countedByLaterBuild = new HashSet<>();
        Map<Long, Double> topicsLeft = new HashMap<>();
        List<Span> spans = new ArrayList<>();
        for (int i = 0; i < steps.size(); i++) {
            Split split = steps.get(i).split();
            long from = steps.get(i).seenAt();
            long longest = i + 1 < steps.size() ? steps.get(i + 1).seenAt() - from : Long.MAX_VALUE;
            long needed = 0;
            for (Child child : split.phase() == Phase.INTENT ? split.moving() : List.<Child>of()) {
                Child before = same(child, steps.get(Math.max(0, i - 1)).split());
                boolean isEarlier = ofEarlierBuild.contains(child.destination());
                if (child.copied() > before.copied()) {
                    topicsLeft.remove(child.partition());
                    if (ofEarlierBuild.contains(before.destination())) {
                        countedByLaterBuild.remove(child.partition());
                    } else {
                        countedByLaterBuild.add(child.partition());
                    }
                }
                if (!child.destination().equals(before.destination())) {
                    boolean beginsAgain = isEarlier && countedByLaterBuild.contains(child.partition());
                    topicsLeft.put(child.partition(), beginsAgain ? child.copied() : 0.0);
                }
                double pace = paceOf(split, child);
                double left = pace == 0 ? 0 : topicsLeft.getOrDefault(child.partition(), 0.0);
                topicsLeft.put(child.partition(), Math.max(0, left - pace * longest));
                needed = Math.max(needed, left == 0 ? 0 : (long) (left / pace));
            }
            if (needed > 0) {
                spans.add(new Span(from, from + Math.min(needed, longest)));
            }
        }
        return spans;
    }

    private static Child same(Child child, Split split) {
        return split.children().stream()
                .filter(each -> each.partition() == child.partition())
                .findFirst()
                .orElse(child);
    }

    /** In topics for each unit of the lab's clock. */
    private static double paceOf(Split split, Child child) {
        return split.terms().topicsPerSecond() * split.shareOf(child) / LabClock.SECOND;
    }
}
