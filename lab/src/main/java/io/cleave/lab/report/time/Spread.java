package io.cleave.lab.report.time;

import java.util.stream.DoubleStream;

/** Some values, by rank. */
final class Spread {
    private final double[] sorted;

    Spread(DoubleStream values) {
        sorted = values.sorted().toArray();
    }

    int count() {
        return sorted.length;
    }

    /** The least value that this share of them doesn't exceed, or NaN if there are none. */
    double at(double share) {
        return sorted.length == 0 ? Double.NaN : sorted[Math.max(0, (int) Math.ceil(share * sorted.length - 1e-9) - 1)];
    }
}
