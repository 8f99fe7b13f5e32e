package io.cleave.cli.split;

import io.cleave.cli.terminal.Columns;
import io.cleave.cli.terminal.LoadColumns;
import io.cleave.core.metrics.LatencySummary;
import io.cleave.core.metrics.SplitLatency;
import io.cleave.core.table.Phase;
import io.cleave.server.admin.api.SplitView;
import io.cleave.server.admin.api.SplitView.ChildView;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Splits, as people read them. */
public final class SplitText {
    private static final int BAR_WIDTH = 24;
    private static final int TOPICS_NAMED = 5;

    private record Stage(String name, LatencySummary latency) {}

    private SplitText() {}

    static String plan(SplitView split, boolean dryRun) {
        double load = split.children().stream()
                .mapToDouble(child -> child.load().total())
                .sum();
        Columns<ChildView> places = new Columns<ChildView>()
                .text("CHILD", ChildView::partition)
                .text("HASHES", child -> child.first() + "-" + child.last())
                .text("NODE", child -> (child.moves() ? "to " : "stays on ") + child.node())
                .number("TOPICS", ChildView::topics);
        String children = LoadColumns.after(places, ChildView::load)
                .text("SHARE", child -> load > 0 ? percent(child.load().total() / load) : "idle")
                .of(split.children());
        if (dryRun && !split.heaviestTopics().isEmpty()) {
            children += "\n\n"
                    + LoadColumns.ofNamed(
                            "HEAVIEST TOPIC",
                            split.heaviestTopics().stream().limit(TOPICS_NAMED).toList());
        }
        String title = dryRun ? "A " + Columns.word(split.kind()) : name(split);
        return "%s of partition %d, which is on node %d:\n\n%s%s"
                .formatted(
                        title,
                        split.parent(),
                        split.source(),
                        children,
                        split.notes().stream()
                                .map(note -> "\n\nNote: " + note + ".")
                                .collect(Collectors.joining()));
    }

    static String list(List<SplitView> splits) {
        return new Columns<SplitView>()
                .text("ID", SplitView::id)
                .text("KIND", split -> Columns.word(split.kind()))
                .text("PARTITION", SplitView::parent)
                .text(
                        "CHILDREN",
                        split -> split.children().stream()
                                .map(child -> child.partition() + " on " + child.node())
                                .collect(Collectors.joining(", ")))
                .text("PHASE", SplitView::phase)
                .text("COPIED", split -> percent(split.progress()))
                .text("ASKED BY", SplitView::requestedBy)
                .text("", split -> split.phase().isOpen() ? doing(split) : split.ending())
                .of(splits);
    }

    static String progress(SplitView split) {
        return bar(split.progress()) + "  " + doing(split);
    }

    static String outcome(SplitView split) {
        if (split.phase().isOpen()) {
            return "%s is %s copied, and %s.".formatted(name(split), percent(split.progress()), doing(split));
        }
        String took = seconds(split.endedAtMs() - split.intentAtMs());
        if (split.phase() == Phase.ABORTED) {
            return "%s ended after %s: %s. It left partition %d as it was."
                    .formatted(name(split), took, split.ending(), split.parent());
        }
        return String.format(
                Locale.ROOT,
                "%s is done after %s: %s.\n  copy         %s\n  hand-over    %s\n  write pause  %.1f ms",
                name(split),
                took,
                split.ending(),
                seconds(split.cutoverAtMs() - split.intentAtMs()),
                seconds(split.endedAtMs() - split.cutoverAtMs()),
                split.pauseMicros() / 1000.0);
    }

    static String report(SplitReport report) {
        SplitLatency latency = report.latency();
        List<Stage> stages = List.of(
                new Stage("before", latency.before()),
                new Stage("during", latency.during()),
                new Stage("after", latency.after()));
        if (stages.stream().allMatch(stage -> stage.latency().appends() == 0)) {
            return outcome(report.split());
        }
        String table = new Columns<Stage>()
                .text("LATENCY", Stage::name)
                .number("APPENDS", stage -> stage.latency().appends())
                .measure("P50", stage -> Columns.latency(stage.latency(), LatencySummary::p50Micros))
                .measure("P99", stage -> Columns.latency(stage.latency(), LatencySummary::p99Micros))
                .measure("MAX", stage -> Columns.latency(stage.latency(), LatencySummary::maxMicros))
                .of(stages);
        String more = latency.complete() || report.split().phase().isOpen()
                ? ""
                : "\n\nThe last row grows for ten seconds: cleave split show "
                        + report.split().id();
        return outcome(report.split()) + "\n\n" + table + more;
    }

    public static String bar(double share) {
        int filled = (int) Math.round(Math.min(1, share) * BAR_WIDTH);
        return "[%s%s] %4s".formatted("#".repeat(filled), "-".repeat(BAR_WIDTH - filled), percent(share));
    }

    private static String doing(SplitView split) {
        String pace =
                split.topicsPerSecond() > 0 ? " at " + Columns.grouped(split.topicsPerSecond()) + " topics/s" : "";
        String stall = split.stalledMs() >= 2000 ? ", with no progress for " + split.stalledMs() / 1000 + " s" : "";
        if (split.phase() == Phase.CUTOVER) {
            return "handing over" + stall;
        }
        return split.held() ? "held before cutover" : "copying" + pace + stall;
    }

    private static String name(SplitView split) {
        String kind = Columns.word(split.kind());
        return Character.toUpperCase(kind.charAt(0)) + kind.substring(1) + " " + split.id();
    }

    private static String percent(double share) {
        return Math.round(100 * share) + "%";
    }

    private static String seconds(long ms) {
        return String.format(Locale.ROOT, "%.2f s", ms / 1000.0);
    }
}
