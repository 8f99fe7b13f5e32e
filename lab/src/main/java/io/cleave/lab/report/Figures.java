package io.cleave.lab.report;

import static io.cleave.lab.report.Timeline.ALL;

import io.cleave.core.load.Load;
import io.cleave.core.table.Change;
import io.cleave.core.table.Phase;
import io.cleave.lab.check.Findings;
import io.cleave.lab.check.SplitHistory;
import io.cleave.lab.check.Waits.Of;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.history.RunRecord.Happening;
import io.cleave.lab.history.RunRecord.ProcessUse;
import io.cleave.lab.report.Timeline.Span;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;

/** Works out every {@link Figure}. One that the run gave no way to measure is NaN, and misses any limit. */
final class Figures {
    private static final int CALM_SECONDS = 5;
    private static final double CALM_FLOOR_MS = 100;

    private final Map<Figure, Double> values = new EnumMap<>(Figure.class);
    private final Timeline timeline;
    private final RunRecord run;

    Figures(Timeline timeline, List<Findings> parts) {
        this.timeline = timeline;
        this.run = timeline.run;
        parts.stream()
                .flatMap(part -> part.totals().stream())
                .forEach(total -> values.merge(Figure.valueOf(total.of().name()), (double) total.value(), Double::sum));
        measureWaits();
        measureSplits(parts);
        measureFaults();
        measureLoad(parts);
        measureServers();
        put(Figure.RING_VERSIONS_AT_ONCE, RingVersions.mostAtOnce(run, parts));
    }

    double get(Figure figure) {
        return values.getOrDefault(figure, Double.NaN);
    }

    private void put(Figure figure, double value) {
        values.put(figure, value);
    }

    private void measureWaits() {
        Span whole = timeline.whole();
        Span window = timeline.window();
        List<Of> others = List.of(Of.OTHER);
        put(Figure.WORST_SECOND_P99_MS, timeline.worstSecondP99(window));
        put(Figure.BEFORE_P99_MS, timeline.worstSecondP99(timeline.beforeFirstEvent()));
        put(Figure.DURING_SPLIT_P99_MS, timeline.worstSecondP99(timeline.splitting()));
        put(Figure.WORST_WAIT_MS, timeline.millis(ALL, whole, 100));
        put(
                Figure.BYSTANDER_P99_RATIO,
                timeline.millis(others, window, 99) / timeline.millis(others, new Span(0, window.first()), 99));
        put(Figure.TAIL_P99_MS, timeline.millis(List.of(Of.TAIL), whole, 99));
        put(Figure.TAIL_WORST_SECOND_P99_MS, timeline.worstSecond(window, Timeline.Row::tailP99));
        put(Figure.BACKLOG_GAP_MS, timeline.millis(List.of(Of.BACKLOG), window, 100));
        put(Figure.BACKLOG_TOPIC_GAP_MS, timeline.millis(List.of(Of.BACKLOG_TOPIC), window, 100));
        put(Figure.TRANSACTION_P50_MS, timeline.millis(List.of(Of.TRANSACTION), whole, 50));
        put(Figure.TRANSACTION_P99_MS, timeline.millis(List.of(Of.TRANSACTION), whole, 99));
        put(Figure.WORST_TRANSACTION_MS, timeline.millis(List.of(Of.TRANSACTION), whole, 100));
        put(Figure.P50_MS, timeline.millis(ALL, whole, 50));
        put(Figure.P99_MS, timeline.millis(ALL, whole, 99));
        put(Figure.P999_MS, timeline.millis(ALL, whole, 99.9));
        put(Figure.GENERATOR_LATE_P99_MS, timeline.millis(List.of(Of.LATENESS), whole, 99));
        put(Figure.GENERATOR_LATE_WORST_MS, timeline.millis(List.of(Of.LATENESS), whole, 100));
        put(
                Figure.ACHIEVED_RATE,
                timeline.rows.stream().mapToLong(Timeline.Row::acknowledged).sum()
                        / timeline.secondsAt(run.trafficEnd()));
    }

    private void measureSplits(List<Findings> parts) {
        put(
                Figure.SPLIT_S,
                highest(run.splits().stream()
                        .filter(command -> command.id() >= 0)
                        .mapToDouble(
                                command -> (double) (timeline.endOf(command) - command.askedAt()) / LabClock.SECOND)));
        put(Figure.SPLITS_DONE, splitsIn(Phase.DONE));
        put(Figure.SPLITS_ABORTED, splitsIn(Phase.ABORTED));
        put(Figure.SPLITS_OPEN, splitsIn(Phase.INTENT) + splitsIn(Phase.CUTOVER));
        put(
                Figure.SPLITS_UNASKED,
                timeline.splits.stream().filter(SplitHistory::isUnasked).count());
        put(
                Figure.SPLITS_REFUSED,
                run.splits().stream().filter(command -> command.id() < 0).count());
        List<SplitHistory> all = SplitHistory.allOf(run);
        List<SplitHistory> loaded =
                all.stream().filter(this::isUnderTheWorkloadsLoad).toList();
        put(
                Figure.SPLIT_PAUSE_MS,
                highest(loaded.stream()
                        .mapToDouble(story ->
                                (double) story.last().split().timeline().pauseMicros() / LabClock.MILLISECOND)));
        put(
                Figure.MOVES,
                all.stream()
                        .filter(story -> !story.isPolicysSplit() && !isCommanded(story))
                        .count());
        put(Figure.TOPICS_COPIED_TWICE, run.topicsCopiedTwice());
        put(
                Figure.TOPICS_READ_TWICE,
                all.stream().mapToLong(SplitHistory::topicsLostWithDestinations).sum());
        Set<Long> judged = loaded.stream().map(SplitHistory::id).collect(Collectors.toSet());
        List<Findings.ChildTraffic> children = parts.stream()
                .flatMap(part -> part.childTraffic().stream())
                .filter(child -> judged.contains(child.split()))
                .toList();
        put(Figure.LARGEST_CHILD_SHARE, largestChildShare(children, Load::appends));
        put(Figure.LARGEST_CHILD_BYTE_SHARE, largestChildShare(children, Load::bytesIn));
        put(Figure.LARGEST_CHILD_READ_SHARE, largestChildShare(children, Load::reads));
    }

    private boolean isCommanded(SplitHistory story) {
        return run.splits().stream().anyMatch(command -> command.id() == story.id());
    }

    /** Writing the topics' history and reading it back are other loads, to which Cleave may answer too. */
    private boolean isUnderTheWorkloadsLoad(SplitHistory story) {
        return isCommanded(story)
                || (story.isPolicys() && story.beganAt() >= timeline.warmupStart && story.beganAt() < run.trafficEnd());
    }

    private static double largestChildShare(List<Findings.ChildTraffic> traffic, ToDoubleFunction<Load> amount) {
        Map<Long, Map<Long, Double>> bySplitAndChild = traffic.stream()
                .collect(Collectors.groupingBy(
                        Findings.ChildTraffic::split,
                        Collectors.toMap(
                                Findings.ChildTraffic::child,
                                child -> amount.applyAsDouble(child.load()),
                                Double::sum)));
        return highest(bySplitAndChild.values().stream()
                .map(children ->
                        children.values().stream().mapToDouble(each -> each).summaryStatistics())
                .filter(children -> children.getSum() > 0)
                .mapToDouble(children -> children.getMax() / children.getSum()));
    }

    private void measureLoad(List<Findings> parts) {
        Load traffic = parts.stream()
                .map(Findings::timedTraffic)
                .reduce(Load.NONE, Load::plus)
                .times(1 / timeline.secondsAt(run.trafficEnd()));
        put(Figure.MB_IN_PER_S, traffic.bytesIn() / 1e6);
        put(Figure.MB_OUT_PER_S, traffic.bytesOut() / 1e6);

        put(Figure.IMBALANCE, timeline.imbalance.atTheEnd());
        put(Figure.EVEN_S, timeline.imbalance.secondsUntilEven());
    }

    private long splitsIn(Phase phase) {
        return timeline.splits.stream().filter(story -> story.phase() == phase).count();
    }

    private void measureFaults() {
        put(
                Figure.EVENTS_NOT_FIRED,
                run.events().stream().filter(event -> !event.fired()).count());
        put(
                Figure.FALSE_EVICTIONS,
                timeline.evictions.stream().filter(Eviction::isFalse).count());
        put(Figure.STALE_WRITES_REJECTED, run.staleWritesRejected());
        put(
                Figure.RECOVERY_S,
                run.events().stream()
                        .filter(event -> event.fault() && event.fired())
                        .mapToDouble(this::recoveryFrom)
                        .max()
                        .orElse(0));
        put(
                Figure.EVICTIONS,
                run.commits().stream()
                        .filter(seen -> seen.seenAt() >= run.clockStart())
                        .flatMap(seen -> seen.commit().changes().stream())
                        .filter(Change.Bury.class::isInstance)
                        .count());
    }

    /** Until the first of five calm seconds in a row began, so a fault that nobody noticed takes 0. */
    private double recoveryFrom(Happening fault) {
        long since = fault.action().equals("restart_all") ? fault.endedAt() : fault.firedAt();
        if (since == RunRecord.NEVER) {
            return Double.NaN;
        }
        double before = timeline.undisturbedP99();
        double limit = Double.isNaN(before) ? CALM_FLOOR_MS : Math.max(CALM_FLOOR_MS, 2 * before);
        double from = timeline.secondsAt(since);
        int calm = 0;
        for (int second = (int) from; second < timeline.rows.size(); second++) {
            Timeline.Row row = timeline.rows.get(second);
            calm = row.p99() >= limit || row.allP99() >= limit || row.due() == 0 ? 0 : calm + 1;
            if (calm == CALM_SECONDS) {
                return Math.max(0, second + 1 - CALM_SECONDS - from);
            }
        }
        return Double.NaN;
    }

    private void measureServers() {
        double cores = coresOf(ProcessUse::isServer);
        put(Figure.CLIENT_CORES, coresOf(process -> !process.isServer()));
        double[] memory = run.processes().stream()
                .filter(process -> process.node() && process.rssMib() > 0)
                .mapToDouble(ProcessUse::rssMib)
                .sorted()
                .toArray();
        put(Figure.SERVER_CORES, cores);
        put(Figure.APPENDS_PER_CORE_S, cores > 0 ? get(Figure.ACHIEVED_RATE) / cores : Double.NaN);
        put(
                Figure.NODE_RSS_MIB,
                memory.length == 0 ? Double.NaN : (memory[(memory.length - 1) / 2] + memory[memory.length / 2]) / 2);
    }

    private double coresOf(Predicate<ProcessUse> chosen) {
        return run.processes().stream()
                        .filter(chosen)
                        .mapToDouble(ProcessUse::cpuSeconds)
                        .sum()
                / timeline.secondsAt(run.trafficEnd());
    }

    private static double highest(DoubleStream values) {
        return values.max().orElse(Double.NaN);
    }
}
