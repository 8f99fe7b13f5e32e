package io.cleave.lab.report;

import io.cleave.lab.check.Findings;
import io.cleave.lab.check.SplitHistory;
import io.cleave.lab.check.Waits;
import io.cleave.lab.check.Waits.Of;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.history.RunRecord.Happening;
import io.cleave.lab.history.RunRecord.SplitCommand;
import io.cleave.lab.workload.Workload;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** A run's waits second by second, and which seconds are before, during and after its splits. */
final class Timeline {
    static final List<Of> ALL = List.of(Of.HOT, Of.OTHER);
    private static final int WINDOW_TAIL_SECONDS = 30;

    /** Seconds from {@code first} to just before {@code end}. */
    record Span(int first, int end) {}

    /** Waits in milliseconds; NaN where there were no appends. */
    record Row(
            int second,
            long due,
            long acknowledged,
            double p50,
            double p99,
            double worst,
            double otherP99,
            double allP99,
            double allWorst,
            double tailP99,
            double lateWorst) {}

    final RunRecord run;
    final List<SplitHistory> splits;
    final List<Eviction> evictions;
    final List<Unasked> unasked;
    final long warmupStart;
    final List<Row> rows;
    final Imbalance imbalance;

    /** The hot partitions' topics, or all topics in a workload that has no hot partition. */
    final List<Of> watched;

    private final Waits waits;

    Timeline(Workload workload, RunRecord run, List<Findings> parts) {
        this.run = run;
        splits = SplitHistory.commandedIn(run);
        watched = workload.topics().hot().isEmpty() ? ALL : List.of(Of.HOT);
        evictions = Eviction.allOf(run);
        unasked = Unasked.allOf(this);
        warmupStart = run.clockStart() - LabClock.micros(workload.traffic().warmup());
        imbalance = new Imbalance(run, parts);
        waits = new Waits(run);
        parts.forEach(part -> waits.add(part.seconds()));
        rows = IntStream.range(0, waits.seconds()).mapToObj(this::rowOf).toList();
    }

    private Row rowOf(int second) {
        Span span = new Span(second, second + 1);
        Histogram hot = sum(watched, span);
        Histogram all = sum(ALL, span);
        return new Row(
                second,
                all.getTotalCount(),
                waits.acknowledgedIn(second),
                millis(hot, 50),
                millis(hot, 99),
                millis(hot, 100),
                millis(List.of(Of.OTHER), span, 99),
                millis(all, 99),
                millis(all, 100),
                millis(List.of(Of.TAIL), span, 99),
                millis(List.of(Of.LATENESS), span, 100));
    }

    private Histogram sum(List<Of> kinds, Span span) {
        return waits.sum(kinds, span.first(), span.end());
    }

    double millis(List<Of> kinds, Span span, double percentile) {
        return millis(sum(kinds, span), percentile);
    }

    private static double millis(Histogram histogram, double percentile) {
        return histogram.getTotalCount() == 0
                ? Double.NaN
                : (double) histogram.getValueAtPercentile(percentile) / LabClock.MILLISECOND;
    }

    double worstSecondP99(Span span) {
        return worstSecond(span, Row::p99);
    }

    double worstSecond(Span span, ToDoubleFunction<Row> figure) {
        return rows.stream()
                .filter(row -> row.second() >= span.first() && row.second() < span.end())
                .mapToDouble(figure)
                .filter(value -> !Double.isNaN(value))
                .max()
                .orElse(Double.NaN);
    }

    /** The longest wait among the appends that were due from a timeout before an eviction until its heirs had settled. */
    double worstWaitAround(Eviction eviction) {
        int second = (int) Math.floor(secondsAt(eviction.evictedAt()));
        return second < 0 || second >= rows.size()
                ? Double.NaN
                : millis(ALL, new Span(Math.max(0, second - 1), Math.min(rows.size(), second + 2)), 100);
    }

    double secondsAt(long moment) {
        return (double) (moment - run.clockStart()) / LabClock.SECOND;
    }

    Span whole() {
        return new Span(0, rows.size());
    }

    /** Only seconds that were over when the first event fired. */
    Span beforeFirstEvent() {
        return run.events().stream()
                .filter(Happening::fired)
                .findFirst()
                .map(event -> new Span(0, (int) secondsAt(event.firedAt())))
                .orElse(whole());
    }

    /**
     * The worst second before the first event, among those whose p99 had been answered by then. A cluster that is behind has appends
     * under way when a fault strikes, and their waits would otherwise pass for normal.
     */
    double undisturbedP99() {
        double firstEvent = run.events().stream()
                .filter(Happening::fired)
                .mapToDouble(event -> secondsAt(event.firedAt()))
                .min()
                .orElse(Double.POSITIVE_INFINITY);
        return worstSecond(whole(), row -> row.second() + 1 + row.p99() / 1000 <= firstEvent ? row.p99() : Double.NaN);
    }

    /** Every second that the window touches. */
    Span window() {
        return run.splits().isEmpty()
                ? whole()
                : new Span(splitting().first(), splitting().end() + WINDOW_TAIL_SECONDS);
    }

    /** From the first split command until the last split ended. It is empty and last if there was none. */
    Span splitting() {
        if (run.splits().isEmpty()) {
            return new Span(rows.size(), rows.size());
        }
        long asked =
                run.splits().stream().mapToLong(SplitCommand::askedAt).min().orElseThrow();
        long ended = run.splits().stream().mapToLong(this::endOf).max().orElseThrow();
        return new Span((int) secondsAt(asked), (int) secondsAt(ended) + 1);
    }

    /** Nobody commands the policy's splits, so they are timed by when the lab saw them in the table. */
    SplitCommand commandOf(SplitHistory split) {
        long endedAt = split.phase().isOpen() ? RunRecord.NEVER : split.last().seenAt();
        return run.splits().stream()
                .filter(command -> command.id() == split.id())
                .findFirst()
                .orElse(new SplitCommand(split.id(), split.beganAt(), endedAt));
    }

    /** A refused command ends at once, and a split that was left open lasts at least to the end of traffic. */
    long endOf(SplitCommand command) {
        if (command.endedAt() != RunRecord.NEVER) {
            return command.endedAt();
        }
        return command.id() < 0 ? command.askedAt() : Math.max(command.askedAt(), run.trafficEnd());
    }
}
