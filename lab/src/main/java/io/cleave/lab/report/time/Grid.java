package io.cleave.lab.report.time;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * One table of a report.
 *
 * @param key its name in the JSON report, which several may share
 * @param columns the first is that of the rows' labels
 */
public record Grid(String key, String title, List<String> columns, List<Row> rows) {
    /** @param values NaN for what wasn't measured */
    public record Row(String label, List<Double> values) {}

    Grid(String key, String title, String... columns) {
        this(key, title, List.of(columns), new ArrayList<>());
    }

    /** The highest first. */
    void sortAndKeep(ToDoubleFunction<Row> rank, int most) {
        rows.sort(Comparator.comparingDouble(rank).reversed());
        rows.subList(Math.min(most, rows.size()), rows.size()).clear();
    }

    void add(String label, double... values) {
        rows.add(new Row(label, Arrays.stream(values).boxed().toList()));
    }
}
