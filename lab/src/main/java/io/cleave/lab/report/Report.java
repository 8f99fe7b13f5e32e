package io.cleave.lab.report;

import io.cleave.lab.check.Checker;
import io.cleave.lab.check.Findings;
import io.cleave.lab.check.Violations;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.report.time.Grid;
import io.cleave.lab.report.time.TimeTables;
import io.cleave.lab.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The figures and the verdict of a run. */
public final class Report {
    final String name;
    final Timeline timeline;
    final Figures figures;
    final List<Grid> timeTables;
    final List<Limit> limits;
    final List<Violations.OfKind> violations;

    private Report(Workload workload, RunRecord run, List<Findings> parts, Duration skew) {
        name = workload.name();
        timeline = new Timeline(workload, run, parts);
        figures = new Figures(timeline, parts);
        timeTables = TimeTables.of(
                run, parts, timeline.window().first(), timeline.window().end());
        limits = Limit.allOf(workload, figures);
        violations = Checker.verdict(run, parts, skew);
    }

    /** For a run on one machine. */
    public static Report of(Workload workload, RunRecord run, Findings findings) {
        return new Report(workload, run, List.of(findings), Duration.ZERO);
    }

    /** @param skew how far apart two machines' clocks may be */
    public static Report of(Workload workload, RunRecord run, List<Findings> parts, Duration skew) {
        return new Report(workload, run, parts, skew);
    }

    /** Whether every promise was kept. */
    public boolean isOk() {
        return violations.isEmpty();
    }

    /** NaN if the run gave no way to measure it. */
    public double figure(Figure figure) {
        return figures.get(figure);
    }

    /** 0, 1 or 3, as workloads/README.md says. */
    public int exitCode() {
        if (!failures().isEmpty()) {
            return 1;
        }
        return limits.stream().allMatch(Limit::isMet) ? 0 : 3;
    }

    /** Every reason to exit with 1, in words. */
    List<String> failures() {
        List<String> failures = new ArrayList<>();
        violations.forEach(kind -> failures.add("%s (%,d in all): %s"
                .formatted(kind.kind(), kind.count(), kind.evidence().get(0))));
        timeline.run.events().stream()
                .filter(event -> !event.fired())
                .forEach(event ->
                        failures.add("the event '%s' never fired: %s".formatted(event.action(), event.detail())));
        timeline.run.events().stream()
                .filter(RunRecord.Happening::struckApart)
                .forEach(event -> failures.add(
                        "the event '%s' wasn't played as written: %s".formatted(event.action(), event.detail())));
        if (figure(Figure.UNANSWERED) > 0) {
            failures.add(Numbers.text(figure(Figure.UNANSWERED)) + " appends were never answered");
        }
        timeline.splits.stream()
                .filter(split -> split.phase().isOpen())
                .forEach(split -> failures.add("split %d was left open in %s".formatted(split.id(), split.phase())));
        return failures;
    }

    /** Writes OUT.json, and beside it OUT.html and OUT.svg. */
    public void write(Path json) throws IOException {
        String stem = json.getFileName().toString().replaceFirst("\\.json$", "");
        Files.createDirectories(json.toAbsolutePath().getParent());
        Files.writeString(json, JsonReport.of(this));
        Files.writeString(json.resolveSibling(stem + ".html"), HtmlReport.of(this));
        Files.writeString(json.resolveSibling(stem + ".svg"), new WaitsPlot(name, timeline).svg());
    }

    /** For the terminal. Its last lines are {@code key=value} pairs. */
    public String summary() {
        return TextReport.summary(this);
    }

    /** A few lines on the waits before, during and after the splits, for the demo. */
    public String waitsAroundSplit() {
        return TextReport.waitsAroundSplit(timeline);
    }
}
