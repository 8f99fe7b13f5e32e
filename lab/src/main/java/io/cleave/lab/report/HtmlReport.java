package io.cleave.lab.report;

import static io.cleave.lab.report.Numbers.text;
import static io.cleave.lab.report.WaitsPlot.escape;

import io.cleave.core.table.Phase;
import io.cleave.lab.check.SplitHistory;
import io.cleave.lab.history.RunRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The report for people: one page that needs nothing from anywhere else. */
final class HtmlReport {
    private static final String PAGE = """
            <!doctype html>
            <html lang="en">
            <meta charset="utf-8">
            <meta name="viewport" content="width=device-width">
            <title>%1$s: Cleave lab</title>
            <style>
              body { font: 14px/1.45 system-ui, sans-serif; color: #1f2933; max-width: 960px; margin: 24px auto; padding: 0 12px }
              h1 { font-size: 22px; margin: 0 } h2 { font-size: 15px; margin: 20px 0 6px }
              svg { width: 100%%; height: auto }
              .good { color: #16794c } .bad { color: #c62828; font-weight: 600 } .dim { color: #66727f }
              .figures { columns: 280px; column-gap: 32px }
              .figures div { display: flex; gap: 8px; border-bottom: 1px solid #e8ecf0; padding: 2px 0; break-inside: avoid }
              .figures code { flex: 1 } td { padding: 1px 16px 1px 0; vertical-align: top } td:first-child { white-space: nowrap }
              h3 { font-size: 14px; font-weight: 600; margin: 14px 0 2px } .grid tr:first-child { color: #66727f } .grid td + td { text-align: right }
            </style>
            <h1>%1$s</h1>
            <p class="%2$s">%3$s</p>
            %4$s
            %5$s
            <h2>Figures</h2><div class="figures">%6$s</div>
            <h2>What happened</h2><table>%7$s</table>
            <h2>Where the time went</h2>%9$s
            <h2>Diagnostics</h2><div class="figures">%8$s</div>
            </html>
            """;

    private HtmlReport() {}

    static String of(Report report) {
        return PAGE.formatted(
                escape(report.name),
                report.exitCode() == 0 ? "good" : "bad",
                TextReport.verdict(report),
                failures(report),
                new WaitsPlot(report.name, report.timeline).svg(),
                figures(report, Figure::isMain),
                happenings(report.timeline),
                figures(report, figure -> !figure.isMain()),
                report.timeTables.stream().map(GridFormats::html).collect(Collectors.joining()));
    }

    private static String failures(Report report) {
        Stream<String> furtherEvidence = report.violations.stream()
                .flatMap(kind -> kind.evidence().stream().skip(1).map(evidence -> kind.kind() + ": " + evidence));
        return Stream.concat(report.failures().stream(), furtherEvidence)
                .map(failure -> "<li>" + escape(failure))
                .collect(Collectors.joining("\n", "<ul>", "</ul>"));
    }

    private static String figures(Report report, Predicate<Figure> wanted) {
        StringBuilder html = new StringBuilder();
        for (Figure figure : Arrays.stream(Figure.values()).filter(wanted).toList()) {
            List<Limit> limits = report.limits.stream()
                    .filter(limit -> limit.figure() == figure)
                    .toList();
            String colour = limits.isEmpty() ? "" : limits.stream().allMatch(Limit::isMet) ? "good" : "bad";
            html.append("<div><code>%s</code><span class=\"dim\">%s</span><b class=\"%s\">%s</b></div>\n"
                    .formatted(
                            figure.key(),
                            limits.stream().map(Limit::wanted).collect(Collectors.joining(", ")),
                            colour,
                            text(report.figure(figure))));
        }
        return html.toString();
    }

    private static String happenings(Timeline timeline) {
        record Line(double at, String what) {}
        List<Line> lines = new ArrayList<>();
        timeline.run.events().stream()
                .filter(RunRecord.Happening::fired)
                .forEach(event -> lines.add(
                        new Line(timeline.secondsAt(event.firedAt()), event.action() + ": " + event.detail())));
        timeline.unasked.forEach(change -> lines.add(new Line(change.beganS(), change.describe())));
        for (SplitHistory split : timeline.splits) {
            for (Phase phase : Phase.values()) {
                split.firstSeenIn(phase)
                        .ifPresent(at ->
                                lines.add(new Line(timeline.secondsAt(at), "split " + split.id() + " is in " + phase)));
            }
        }
        return lines.stream()
                .sorted(Comparator.comparingDouble(Line::at))
                .map(line -> String.format(Locale.ROOT, "<tr><td>%.3f s<td>%s", line.at(), escape(line.what())))
                .collect(Collectors.joining("\n"));
    }
}
