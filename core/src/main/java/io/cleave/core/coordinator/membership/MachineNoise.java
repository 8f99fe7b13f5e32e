package io.cleave.core.coordinator.membership;

import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.Map;

/** How near each machine's nodes have been to being slow, on average over some time. */
final class MachineNoise {
    private final double rememberedMs;
    private final Map<String, Double> byMachine = new HashMap<>();
    private double usual;
    private double least;

    MachineNoise(double rememberedMs) {
        this.rememberedMs = rememberedMs;
    }

    void add(Map<String, DoubleSummaryStatistics> slownesses, long passedMs) {
        double weight = Math.min(1, passedMs / rememberedMs);
        byMachine.keySet().retainAll(slownesses.keySet());
        slownesses.forEach((machine, now) -> {
            double was = byMachine.getOrDefault(machine, usual);
            byMachine.put(machine, was + weight * (now.getAverage() - was));
        });
        double[] sorted =
                byMachine.values().stream().mapToDouble(each -> each).sorted().toArray();
        usual = sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
        least = sorted.length == 0 ? 0 : sorted[0];
    }

    /** Beyond the median machine's. */
    double of(String machine) {
        return byMachine.getOrDefault(machine, usual) - usual;
    }

    double ofTheQuietest() {
        return least - usual;
    }
}
