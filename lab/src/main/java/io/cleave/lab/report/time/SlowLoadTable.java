package io.cleave.lab.report.time;

import io.cleave.lab.check.Findings;
import io.cleave.lab.check.Waits;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Tells the hot topics' waits from those of load machines that were slow themselves. All parts write ordinary topics on the same
 * nodes, so a part is slow in a second if clearly more of those appends were late for it than for the median part.
 */
final class SlowLoadTable {
    private static final long LATE = 100 * LabClock.MILLISECOND;

    /** Of a part's ordinary appends. */
    private static final double MORE_LATE_THAN_THE_MEDIAN = 0.05;

    private static final List<Waits.Of> HOT = List.of(Waits.Of.HOT);

    private SlowLoadTable() {}

    /** For the seconds from {@code first} to just before {@code end}. It has no rows unless several parts wrote hot topics. */
    static Grid of(RunRecord run, List<Findings> parts, int first, int end) {
        Grid grid = new Grid(
                "slow_load",
                "The hot topics in the window, if slow load machines are left out",
                "load parts",
                "worst second's p99 ms",
                "seconds over 100 ms",
                "% of appends");
        List<Waits> waits = new ArrayList<>();
        for (Findings part : parts) {
            Waits own = new Waits(run);
            own.add(part.seconds());
            waits.add(own);
        }
        List<Histogram> ofAll = new ArrayList<>();
        List<Histogram> ofQuick = new ArrayList<>();
        for (int second = first;
                waits.size() > 1 && second < Math.min(end, waits.get(0).seconds());
                second++) {
            ofAll.add(hotWaits(waits, second));
            ofQuick.add(hotWaits(quickIn(second, waits), second));
        }
        if (count(ofAll) > 0) {
            addRow(grid, "all, as the figures count", ofAll, count(ofAll));
            addRow(grid, "without those that were slow in that second", ofQuick, count(ofAll));
        }
        return grid;
    }

    /** At least half of them. */
    private static List<Waits> quickIn(int second, List<Waits> parts) {
        double[] late = parts.stream()
                .map(part -> part.sum(List.of(Waits.Of.OTHER), second, second + 1))
                .mapToDouble(
                        waits -> waits.getTotalCount() == 0 ? 0 : 1 - waits.getPercentileAtOrBelowValue(LATE) / 100)
                .toArray();
        double most = new Spread(Arrays.stream(late)).at(0.5) + MORE_LATE_THAN_THE_MEDIAN;
        return IntStream.range(0, late.length)
                .filter(part -> late[part] <= most)
                .mapToObj(parts::get)
                .toList();
    }

    private static Histogram hotWaits(List<Waits> parts, int second) {
        Histogram sum = parts.get(0).sum(HOT, second, second + 1);
        parts.stream().skip(1).forEach(part -> sum.add(part.sum(HOT, second, second + 1)));
        return sum;
    }

    private static void addRow(Grid grid, String label, List<Histogram> seconds, long appends) {
        List<Long> p99s =
                seconds.stream().map(second -> second.getValueAtPercentile(99)).toList();
        grid.add(
                label,
                (double) p99s.stream().mapToLong(p99 -> p99).max().orElseThrow() / LabClock.MILLISECOND,
                p99s.stream().filter(p99 -> p99 > LATE).count(),
                100.0 * count(seconds) / appends);
    }

    private static long count(List<Histogram> seconds) {
        return seconds.stream().mapToLong(Histogram::getTotalCount).sum();
    }
}
