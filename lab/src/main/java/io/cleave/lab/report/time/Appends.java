package io.cleave.lab.report.time;

import io.cleave.lab.check.Findings;
import io.cleave.lab.check.WaitSamples.Sample;
import io.cleave.lab.check.WaitSamples.Stratum;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/** Sampled appends in order of their waits, each of which stands for some number of real ones. */
record Appends(List<Weighted> sorted) {
    /** @param loadPart which of the machines that carried load sent it */
    record Weighted(Sample sample, int loadPart, double appends) {}

    static Appends of(List<Findings> parts, Predicate<Stratum> chosen) {
        List<Weighted> all = new ArrayList<>();
        for (int part = 0; part < parts.size(); part++) {
            for (Stratum stratum :
                    parts.get(part).waitSamples().stream().filter(chosen).toList()) {
                for (Sample sample : stratum.samples()) {
                    all.add(new Weighted(
                            sample,
                            part,
                            (double) stratum.appends() / stratum.samples().size()));
                }
            }
        }
        all.sort(Comparator.comparingLong(each -> each.sample().whole()));
        return new Appends(all);
    }

    double count() {
        return sorted.stream().mapToDouble(Weighted::appends).sum();
    }

    Appends typical() {
        return between(0.45, 0.55);
    }

    Appends slowest() {
        return between(0.99, 1);
    }

    private Appends between(double lowShare, double highShare) {
        double count = count();
        double passed = 0;
        List<Weighted> within = new ArrayList<>();
        for (Weighted each : sorted) {
            double inside = Math.min(passed + each.appends(), highShare * count) - Math.max(passed, lowShare * count);
            if (inside > 1e-9) {
                within.add(new Weighted(each.sample(), each.loadPart(), inside));
            }
            passed += each.appends();
        }
        return new Appends(within);
    }

    double mean(ToDoubleFunction<Weighted> amount) {
        return sorted.stream()
                        .mapToDouble(each -> each.appends() * amount.applyAsDouble(each))
                        .sum()
                / count();
    }
}
