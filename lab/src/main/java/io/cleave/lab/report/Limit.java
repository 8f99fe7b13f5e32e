package io.cleave.lab.report;

import io.cleave.lab.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One entry of a workload's {@code expect} or {@code expect_at_least}, beside what was measured. */
record Limit(Figure figure, boolean upper, double bound, double value) {
    static List<Limit> allOf(Workload workload, Figures figures) {
        return Stream.concat(of(workload.expect(), true, figures), of(workload.expectAtLeast(), false, figures))
                .toList();
    }

    private static Stream<Limit> of(Map<String, Double> bounds, boolean upper, Figures figures) {
        return bounds.entrySet().stream().map(bound -> {
            Figure figure = Figure.named(bound.getKey());
            return new Limit(figure, upper, bound.getValue(), figures.get(figure));
        });
    }

    boolean isMet() {
        return upper ? value <= bound : value >= bound;
    }

    String wanted() {
        return (upper ? "at most " : "at least ") + Numbers.text(bound);
    }

    @Override
    public String toString() {
        return "%s is %s, expected %s".formatted(figure.key(), Numbers.text(value), wanted());
    }
}
