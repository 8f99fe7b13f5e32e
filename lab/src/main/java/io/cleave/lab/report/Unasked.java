package io.cleave.lab.report;

import static io.cleave.lab.report.Numbers.text;

import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import io.cleave.lab.check.SplitHistory;
import io.cleave.lab.history.LabClock;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A split, move or merge that Cleave began by itself, or its intervention in an operator's.
 *
 * @param beganS after the clock's start
 * @param why as the table's history has it
 * @param change empty for an intervention, which is one commit
 */
record Unasked(double beganS, String why, Optional<Change> change) {
    /** @param tookS NaN if it hadn't ended */
    record Change(Split split, double tookS) {
        List<Integer> destinations() {
            return split.moving().stream()
                    .map(child -> child.destination().node())
                    .toList();
        }

        double pauseMs() {
            return (double) split.timeline().pauseMicros() / LabClock.MILLISECOND;
        }

        private String describe() {
            return " of %,d topics from node %d to %s, %s"
                    .formatted(
                            split.movingTopics(),
                            split.source().node(),
                            destinations().stream().map(String::valueOf).collect(Collectors.joining(", ")),
                            split.phase() == Phase.DONE
                                    ? "in %s s with a pause of %s ms".formatted(text(tookS), text(pauseMs()))
                                    : split.phase());
        }
    }

    /** From the cluster's start to the end of the read-back, in order of time. */
    static List<Unasked> allOf(Timeline timeline) {
        List<SplitHistory> stories = SplitHistory.allOf(timeline.run).stream()
                .filter(SplitHistory::isUnasked)
                .toList();
        Set<Long> intents = stories.stream()
                .map(story -> story.steps().get(0).commit().version())
                .collect(Collectors.toSet());
        Stream<Unasked> interventions = timeline.run.commits().stream()
                .filter(seen -> seen.commit().who().equals(Policy.NAME)
                        && !intents.contains(seen.commit().version()))
                .map(seen -> new Unasked(
                        timeline.secondsAt(seen.seenAt()), seen.commit().why(), Optional.empty()));
        return Stream.concat(stories.stream().map(story -> of(story, timeline)), interventions)
                .sorted(Comparator.comparingDouble(Unasked::beganS))
                .toList();
    }

    private static Unasked of(SplitHistory story, Timeline timeline) {
        double tookS = story.phase().isOpen()
                ? Double.NaN
                : (double) (story.last().seenAt() - story.beganAt()) / LabClock.SECOND;
        return new Unasked(
                timeline.secondsAt(story.beganAt()),
                story.steps().get(0).commit().why(),
                Optional.of(new Change(story.last().split(), tookS)));
    }

    String kind() {
        return change.map(each -> each.split().kind().name().toLowerCase(Locale.ROOT))
                .orElse("intervention");
    }

    /** Its topics. An intervention outweighs any change, since it alters what the workload asked for. */
    long weight() {
        return change.map(each -> each.split().movingTopics()).orElse(Long.MAX_VALUE);
    }

    String describe() {
        return "unasked " + kind() + change.map(Change::describe).orElse("") + ": " + why;
    }
}
