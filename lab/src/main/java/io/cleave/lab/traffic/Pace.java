package io.cleave.lab.traffic;

import io.cleave.lab.history.LabClock;
import io.cleave.lab.workload.Workload;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** Evenly spaced moments at a rate that bursts multiply, in microseconds from the clock's start. */
final class Pace {
    static final long OVER = Long.MAX_VALUE;

    private final double[] ends;
    private final double[] perMicro;
    private int stretch;
    private double now;

    Pace(double perSecond, List<Workload.Burst> bursts, long start, long end) {
        ends = LongStream.concat(
                        LongStream.of(end),
                        bursts.stream().flatMapToLong(burst -> LongStream.of(startOf(burst), endOf(burst))))
                .filter(moment -> moment > start && moment <= end)
                .distinct()
                .sorted()
                .asDoubleStream()
                .toArray();
        perMicro = Arrays.stream(ends)
                .map(until -> bursts.stream()
                        .filter(burst -> startOf(burst) < until && until <= endOf(burst))
                        .mapToDouble(Workload.Burst::times)
                        .reduce(perSecond / LabClock.SECOND, (rate, times) -> rate * times))
                .toArray();
        now = start;
    }

    /** The moment at which {@code appends} more are due, or {@link #OVER}. */
    long advance(double appends) {
        double left = appends;
        for (; stretch < ends.length; stretch++) {
            double room = (ends[stretch] - now) * perMicro[stretch];
            if (left < room) {
                now += left / perMicro[stretch];
                return (long) Math.floor(now);
            }
            left -= room;
            now = ends[stretch];
        }
        return OVER;
    }

    private static long startOf(Workload.Burst burst) {
        return LabClock.micros(burst.at());
    }

    private static long endOf(Workload.Burst burst) {
        return LabClock.micros(burst.at().plus(burst.length()));
    }
}
