package io.cleave.lab.report;

import io.cleave.core.table.Change;
import io.cleave.lab.check.Findings;
import io.cleave.lab.check.NodeLoads;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The busiest live node's load over the mean of the live nodes, through a run. */
final class Imbalance {
    private static final double EVEN = 1.3;
    private static final int FINAL_SECONDS = 5;

    private final RunRecord run;
    private final NodeLoads loads;

    Imbalance(RunRecord run, List<Findings> parts) {
        this.run = run;
        loads = new NodeLoads(run);
        parts.forEach(part -> loads.add(part.nodeLoads()));
    }

    double in(int second) {
        return second < loads.seconds() ? between(second, second + 1) : Double.NaN;
    }

    double atTheEnd() {
        return between(Math.max(0, loads.seconds() - FINAL_SECONDS), loads.seconds());
    }

    /** From the last event, or the end of the last fault, until every further second was even. */
    double secondsUntilEven() {
        int evenFrom = loads.seconds();
        while (evenFrom > 0 && in(evenFrom - 1) <= EVEN) {
            evenFrom--;
        }
        long lastEvent = run.events().stream()
                .mapToLong(event -> Math.max(event.firedAt(), event.endedAt()))
                .reduce(run.clockStart(), Math::max);
        return evenFrom == loads.seconds() || lastEvent >= run.trafficEnd()
                ? Double.NaN
                : Math.max(0, evenFrom - (double) (lastEvent - run.clockStart()) / LabClock.SECOND);
    }

    private double between(int first, int end) {
        DoubleSummaryStatistics nodes = liveAt(run.clockStart() + end * LabClock.SECOND)
                .mapToDouble(node -> IntStream.range(first, end)
                        .mapToDouble(second -> loads.of(second, node))
                        .sum())
                .summaryStatistics();
        return nodes.getSum() > 0 ? nodes.getMax() / nodes.getAverage() : Double.NaN;
    }

    private IntStream liveAt(long moment) {
        Map<Integer, Boolean> live = new HashMap<>();
        run.commits().stream()
                .takeWhile(seen -> seen.seenAt() <= moment)
                .flatMap(seen -> seen.commit().changes().stream())
                .forEach(change -> {
                    if (change instanceof Change.PutMember put) {
                        live.put(put.member().id(), put.member().live());
                    }
                });
        return live.entrySet().stream().filter(Map.Entry::getValue).mapToInt(Map.Entry::getKey);
    }
}
