package io.cleave.lab.report;

import static io.cleave.lab.report.Numbers.rounded;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cleave.core.table.Phase;
import io.cleave.lab.check.SplitHistory;
import io.cleave.lab.check.Violations;
import io.cleave.lab.history.RunRecord;
import java.math.BigDecimal;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The report for programs. Times are in seconds from the clock's start, and what wasn't measured is null. */
final class JsonReport {
    private JsonReport() {}

    static String of(Report report) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        json.put("name", report.name).put("ok", report.isOk()).put("exit_code", report.exitCode());
        ArrayNode violations = json.putArray("violations");
        for (Violations.OfKind kind : report.violations) {
            ObjectNode violation = violations
                    .addObject()
                    .put("kind", kind.kind().name().toLowerCase(Locale.ROOT))
                    .put("count", kind.count());
            kind.evidence().forEach(violation.putArray("evidence")::add);
        }
        report.failures().forEach(json.putArray("failures")::add);
        report.limits.stream()
                .filter(limit -> !limit.isMet())
                .map(Limit::toString)
                .forEach(json.putArray("missed")::add);
        for (Figure figure : Figure.values()) {
            json.put(figure.key(), rounded(report.figure(figure)));
        }
        ArrayNode tables = json.putArray("time_went");
        report.timeTables.forEach(grid -> GridFormats.addTo(tables, grid));
        addEvents(report.timeline, json.putArray("events"));
        addSplits(report.timeline, json.putArray("splits"));
        addUnasked(report.timeline, json.putArray("unasked"));
        addEvictions(report.timeline, json.putArray("evicted"));
        addProcesses(report.timeline, json.putArray("processes"));
        addSeconds(report.timeline, json.putArray("seconds"));
        return json.toPrettyString() + "\n";
    }

    private static void addEvents(Timeline timeline, ArrayNode events) {
        for (RunRecord.Happening event : timeline.run.events()) {
            events.addObject()
                    .put("do", event.action())
                    .put("detail", event.detail())
                    .put("fired_s", moment(timeline, event.firedAt()))
                    .put("ended_s", moment(timeline, event.endedAt()));
        }
    }

    private static void addSplits(Timeline timeline, ArrayNode splits) {
        for (SplitHistory story : timeline.splits) {
            ObjectNode split = splits.addObject()
                    .put("id", story.id())
                    .put("parent", story.last().split().parent());
            for (Phase phase : Phase.values()) {
                story.firstSeenIn(phase)
                        .ifPresent(at -> split.put(phase.name().toLowerCase(Locale.ROOT) + "_s", moment(timeline, at)));
            }
            split.put("topics_moved", story.last().split().movingTopics());
        }
    }

    private static void addUnasked(Timeline timeline, ArrayNode list) {
        for (Unasked unasked : timeline.unasked) {
            ObjectNode json = list.addObject()
                    .put("kind", unasked.kind())
                    .put("began_s", rounded(unasked.beganS()))
                    .put("why", unasked.why());
            unasked.change().ifPresent(change -> {
                json.put("id", change.split().id())
                        .put("partition", change.split().parent())
                        .put("from", change.split().source().node());
                change.destinations().forEach(json.putArray("to")::add);
                json.put("topics_moved", change.split().movingTopics())
                        .put("took_s", rounded(change.tookS()))
                        .put("pause_ms", rounded(change.pauseMs()))
                        .put("phase", change.split().phase().name().toLowerCase(Locale.ROOT));
            });
        }
    }

    private static void addEvictions(Timeline timeline, ArrayNode evictions) {
        for (Eviction eviction : timeline.evictions) {
            evictions
                    .addObject()
                    .put("node", eviction.incarnation().node())
                    .put("false", eviction.isFalse())
                    .put("fault_s", moment(timeline, eviction.faultAt()))
                    .put("evicted_s", moment(timeline, eviction.evictedAt()))
                    .put("heirs_named_s", moment(timeline, eviction.passedAt()))
                    .put("rejoined_s", moment(timeline, eviction.rejoinedAt()))
                    .put("worst_wait_ms", rounded(timeline.worstWaitAround(eviction)))
                    .put("why", eviction.why());
        }
    }

    private static void addProcesses(Timeline timeline, ArrayNode processes) {
        for (RunRecord.ProcessUse process : timeline.run.processes()) {
            processes
                    .addObject()
                    .put("name", process.name())
                    .put("cores", rounded(process.cpuSeconds() / timeline.secondsAt(timeline.run.trafficEnd())))
                    .put("rss_mib", rounded(process.rssMib()));
        }
    }

    private static void addSeconds(Timeline timeline, ArrayNode seconds) {
        for (Timeline.Row row : timeline.rows) {
            seconds.addObject()
                    .put("second", row.second())
                    .put("due", row.due())
                    .put("acknowledged", row.acknowledged())
                    .put("hot_p50_ms", rounded(row.p50()))
                    .put("hot_p99_ms", rounded(row.p99()))
                    .put("hot_worst_ms", rounded(row.worst()))
                    .put("other_p99_ms", rounded(row.otherP99()))
                    .put("p99_ms", rounded(row.allP99()))
                    .put("worst_ms", rounded(row.allWorst()))
                    .put("tail_p99_ms", rounded(row.tailP99()))
                    .put("imbalance", rounded(timeline.imbalance.in(row.second())))
                    .put("generator_late_worst_ms", rounded(row.lateWorst()));
        }
    }

    private static @Nullable BigDecimal moment(Timeline timeline, long at) {
        return at == RunRecord.NEVER ? null : BigDecimal.valueOf(Math.round(timeline.secondsAt(at) * 1000), 3);
    }
}
