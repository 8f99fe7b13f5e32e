package io.cleave.lab.report;

import static io.cleave.lab.report.Numbers.text;

import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.report.Timeline.Row;
import io.cleave.lab.report.Timeline.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The report for a terminal. */
final class TextReport {
    private static final int WORST_SECONDS = 5;
    private static final int EVICTIONS_SHOWN = 8;
    private static final int UNASKED_SHOWN = 12;
    private static final int WIDTH = 110;

    private TextReport() {}

    static String summary(Report report) {
        Timeline timeline = report.timeline;
        List<String> lines = new ArrayList<>();
        lines.add("%s: %s".formatted(report.name, verdict(report)));
        report.failures().forEach(failure -> lines.add("  FAILED  " + failure));
        report.limits.forEach(limit -> lines.add((limit.isMet() ? "  met     " : "  MISSED  ") + limit));
        lines.add("");
        lines.add(waitsAroundSplit(timeline));
        lines.add("%-14s %10s %10s %10s %10s %16s"
                .formatted("worst seconds", "p50 ms", "p99 ms", "worst ms", "others' p99", "generator late"));
        timeline.rows.stream()
                .filter(row -> !Double.isNaN(row.p99()))
                .sorted(Comparator.comparingDouble(Row::p99).reversed())
                .limit(WORST_SECONDS)
                .sorted(Comparator.comparingInt(Row::second))
                .forEach(row -> lines.add("  %-12s %10s %10s %10s %11s %16s"
                        .formatted(
                                row.second() + " s",
                                text(row.p50()),
                                text(row.p99()),
                                text(row.worst()),
                                text(row.otherP99()),
                                text(row.lateWorst()))));
        lines.add("");
        report.timeTables.forEach(grid -> lines.add(GridFormats.text(grid)));
        lines.addAll(unasked(timeline));
        timeline.evictions.stream()
                .sorted(Comparator.comparing(eviction -> !eviction.isFalse()))
                .limit(EVICTIONS_SHOWN)
                .forEach(eviction -> lines.add(describe(eviction, timeline)));
        lines.add(pairs(report, figure -> !figure.isMain()));
        lines.add("ok=" + report.isOk());
        lines.add(pairs(report, Figure::isMain));
        return String.join("\n", lines) + "\n";
    }

    static String verdict(Report report) {
        if (!report.isOk()) {
            return "a promise broke";
        }
        String kept = "every promise kept, with %,d acknowledged appends read back"
                .formatted((long) report.figure(Figure.READ_BACK));
        return switch (report.exitCode()) {
            case 0 -> kept;
            case 1 -> kept + ", but the run wasn't completed";
            default -> kept + ", but a limit was missed";
        };
    }

    static String waitsAroundSplit(Timeline timeline) {
        Span splitting = timeline.splitting();
        String heading = "%-14s %10s %10s %10s %22s\n"
                .formatted("waits", "p50 ms", "p99 ms", "worst ms", "worst second's p99 ms");
        if (timeline.run.splits().isEmpty()) {
            return heading + waits("whole run", timeline.whole(), timeline);
        }
        return heading
                + waits("before split", new Span(0, splitting.first()), timeline)
                + waits("during", splitting, timeline)
                + waits("after", new Span(splitting.end(), timeline.whole().end()), timeline);
    }

    /** The largest, in order of time. */
    private static List<String> unasked(Timeline timeline) {
        List<String> lines = timeline.unasked.stream()
                .sorted(Comparator.comparingLong(Unasked::weight).reversed())
                .limit(UNASKED_SHOWN)
                .sorted(Comparator.comparingDouble(Unasked::beganS))
                .map(each -> "at %s s, %s".formatted(text(each.beganS()), each.describe()))
                .collect(Collectors.toCollection(ArrayList::new));
        if (timeline.unasked.size() > lines.size()) {
            lines.add("and %,d more unasked changes, which the JSON report lists"
                    .formatted(timeline.unasked.size() - lines.size()));
        }
        return lines;
    }

    private static String describe(Eviction eviction, Timeline timeline) {
        String cause = eviction.faultAt() != RunRecord.NEVER
                ? text((double) (eviction.evictedAt() - eviction.faultAt()) / LabClock.MILLISECOND)
                        + " ms after its fault"
                : eviction.isFalse() ? "FALSELY" : "and never came back";
        return "node %d was evicted at %s s, %s; the worst wait then was %s ms"
                .formatted(
                        eviction.incarnation().node(),
                        text(timeline.secondsAt(eviction.evictedAt())),
                        cause,
                        text(timeline.worstWaitAround(eviction)));
    }

    private static String waits(String label, Span span, Timeline timeline) {
        return "  %-12s %10s %10s %10s %22s\n"
                .formatted(
                        label,
                        text(timeline.millis(timeline.watched, span, 50)),
                        text(timeline.millis(timeline.watched, span, 99)),
                        text(timeline.millis(timeline.watched, span, 100)),
                        text(timeline.worstSecondP99(span)));
    }

    private static String pairs(Report report, Predicate<Figure> wanted) {
        StringBuilder lines = new StringBuilder();
        for (Figure figure : Figure.values()) {
            if (wanted.test(figure)) {
                String pair = figure.key() + "=" + text(report.figure(figure));
                boolean fits = lines.length() - lines.lastIndexOf("\n") + pair.length() <= WIDTH;
                lines.append(lines.isEmpty() ? "" : fits ? " " : "\n").append(pair);
            }
        }
        return lines.toString();
    }
}
