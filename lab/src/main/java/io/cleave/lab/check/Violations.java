package io.cleave.lab.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Counts every violation, and keeps the evidence for the first few of each kind: one bug can cause millions. */
public final class Violations {
    private static final int KEPT_PER_KIND = 10;

    /** @param count of all that were found, of which {@code evidence} tells the first few */
    public record OfKind(Violation kind, long count, List<String> evidence) {}

    private final Map<Violation, Long> counts = new EnumMap<>(Violation.class);
    private final Map<Violation, List<String>> kept = new EnumMap<>(Violation.class);

    void add(Violation kind, Supplier<String> evidence) {
        counts.merge(kind, 1L, Long::sum);
        if (keptOf(kind).size() < KEPT_PER_KIND) {
            keptOf(kind).add(evidence.get());
        }
    }

    void addAll(List<OfKind> others) {
        for (OfKind other : others) {
            counts.merge(other.kind(), other.count(), Long::sum);
            List<String> evidence = keptOf(other.kind());
            other.evidence().stream().limit(KEPT_PER_KIND - evidence.size()).forEach(evidence::add);
        }
    }

    private List<String> keptOf(Violation kind) {
        return kept.computeIfAbsent(kind, unused -> new ArrayList<>());
    }

    List<OfKind> byKind() {
        return counts.entrySet().stream()
                .map(count -> new OfKind(count.getKey(), count.getValue(), List.copyOf(keptOf(count.getKey()))))
                .toList();
    }
}
