package io.cleave.lab.check;

import io.cleave.core.load.Load;
import io.cleave.lab.check.Findings.Count;
import io.cleave.lab.history.Entry;
import io.cleave.lab.history.RunRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Where one thread gathers what it finds. */
final class Tally {
    final Timestamps moments;
    final Violations violations = new Violations();
    final Acknowledgements acknowledgements;
    final Waits waits;
    final WaitSamples waitSamples = new WaitSamples();
    final Map<SplitHistory.Offspring, Load> childLoads = new HashMap<>();
    final NodeLoads nodeLoads;
    Load timedTraffic = Load.NONE;
    final List<Entry.RingTaken> clientRings = new ArrayList<>();
    private final long[] counts = new long[Count.values().length];

    Tally(RunRecord run) {
        moments = new Timestamps(run.clockStart());
        acknowledgements = new Acknowledgements(violations, moments);
        waits = new Waits(run);
        nodeLoads = new NodeLoads(run);
    }

    void count(Count what) {
        count(what, 1);
    }

    void count(Count what, int times) {
        counts[what.ordinal()] += times;
    }

    void recordWait(Waits.Of kind, long dueAt, long until) {
        waits.record(kind, dueAt - moments.clockStart(), until - dueAt);
    }

    void add(Tally other) {
        violations.addAll(other.violations.byKind());
        acknowledgements.add(other.acknowledgements);
        waits.add(other.waits);
        waitSamples.add(other.waitSamples);
        other.childLoads.forEach((child, load) -> childLoads.merge(child, load, Load::plus));
        nodeLoads.add(other.nodeLoads.packed());
        timedTraffic = timedTraffic.plus(other.timedTraffic);
        clientRings.addAll(other.clientRings);
        Arrays.setAll(counts, i -> counts[i] + other.counts[i]);
    }

    Findings findings() {
        return new Findings(
                violations.byKind(),
                Arrays.stream(Count.values())
                        .map(what -> new Findings.Total(what, counts[what.ordinal()]))
                        .toList(),
                waits.packed(),
                waitSamples.strata(),
                acknowledgements.spans(),
                childLoads.entrySet().stream()
                        .map(each -> new Findings.ChildTraffic(
                                each.getKey().split(), each.getKey().partition(), each.getValue()))
                        .toList(),
                timedTraffic,
                nodeLoads.packed(),
                List.copyOf(clientRings));
    }
}
