package io.cleave.lab.report;

import static io.cleave.lab.report.Numbers.text;

import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.lab.check.SplitHistory;
import io.cleave.lab.history.LabClock;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * A split, move or merge that Cleave began by itself.
 *
 * @param beganS after the clock's start
 * @param tookS NaN if it hadn't ended
 * @param why as the table's history has it
 */
record Unasked(Split split, double beganS, double tookS, String why) {
    /** From the cluster's start to the end of the read-back. */
    static List<Unasked> allOf(Timeline timeline) {
        return SplitHistory.allOf(timeline.run).stream()
                .filter(SplitHistory::isUnasked)
                .map(story -> new Unasked(
                        story.last().split(),
                        timeline.secondsAt(story.beganAt()),
                        story.phase().isOpen()
                                ? Double.NaN
                                : (double) (story.last().seenAt() - story.beganAt()) / LabClock.SECOND,
                        story.steps().get(0).why()))
                .toList();
    }

    String kind() {
        return split.kind().name().toLowerCase(Locale.ROOT);
    }

    List<Integer> destinations() {
        return split.moving().stream().map(child -> child.destination().node()).toList();
    }

    double pauseMs() {
        return (double) split.timeline().pauseMicros() / LabClock.MILLISECOND;
    }

    String describe() {
        return "unasked %s of %,d topics from node %d to %s, %s: %s"
                .formatted(
                        kind(),
                        split.movingTopics(),
                        split.source().node(),
                        destinations().stream().map(String::valueOf).collect(Collectors.joining(", ")),
                        split.phase() == Phase.DONE
                                ? "in %s s with a pause of %s ms".formatted(text(tookS), text(pauseMs()))
                                : split.phase(),
                        why);
    }
}
