package io.cleave.lab.report.time;

import io.cleave.core.metrics.Stages;
import io.cleave.lab.check.Findings;
import io.cleave.lab.check.WaitSamples.Sample;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.Observations.WaitsSeen;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Divides waits among their stages. The client's are exact. Those of the last attempt are the means that its relay and its
 * owner had in that second, and what they leave unexplained counts as the network, which includes sockets that nobody read.
 */
final class StageTable {
    /** An answer from further away says nothing of an append. */
    private static final long NEAR = 3 * LabClock.SECOND;

    private static final int NETWORK = 4;

    private final NavigableMap<Long, WaitsSeen> waits = new TreeMap<>();

    private StageTable(List<WaitsSeen> seen) {
        seen.forEach(each -> waits.put(each.at(), each));
    }

    static Grid of(List<Findings> parts, List<WaitsSeen> seen) {
        Grid grid = new Grid(
                "waits",
                "Waits in ms, by stage",
                "appends",
                "all",
                "generator",
                "client",
                "retries",
                "network",
                "relay",
                "queue",
                "log write",
                "sync");
        StageTable table = new StageTable(seen);
        for (boolean hot : List.of(true, false)) {
            Appends appends = Appends.of(parts, stratum -> stratum.hot() == hot);
            if (appends.count() > 0) {
                grid.add((hot ? "hot" : "other") + ", typical", table.meanOf(appends.typical()));
                grid.add((hot ? "hot" : "other") + ", slowest 1%", table.meanOf(appends.slowest()));
            }
        }
        return grid;
    }

    private double[] meanOf(Appends appends) {
        double count = appends.count();
        double[] means = new double[9];
        for (Appends.Weighted each : appends.sorted()) {
            double[] micros = divide(each.sample());
            Arrays.setAll(means, i -> means[i] + micros[i] * each.appends() / count / LabClock.MILLISECOND);
        }
        if (waits.isEmpty()) {
            Arrays.fill(means, NETWORK + 1, means.length, Double.NaN);
        }
        return means;
    }

    private double[] divide(Sample sample) {
        WaitsSeen then = near(sample.answeredAt());
        Stages owner = then.stagesOf(sample.owner());
        double relay = then.stagesOf(sample.relay()).relayMicros();
        // The sync is on the copies' disks, and which those were isn't known.
        double sync = Math.min(owner.logWriteMicros(), then.usual().syncMicros());
        double inside = relay + owner.queueMicros() + owner.logWriteMicros();
        double scale = inside > sample.attempt() ? sample.attempt() / inside : 1;
        return new double[] {
            sample.whole(),
            sample.generator(),
            sample.client(),
            sample.retries(),
            Math.max(0, sample.attempt() - inside),
            scale * relay,
            scale * owner.queueMicros(),
            scale * (owner.logWriteMicros() - sync),
            scale * sync
        };
    }

    /** An answer tells of the second before it. */
    private WaitsSeen near(long moment) {
        for (Map.Entry<Long, WaitsSeen> found : Arrays.asList(waits.ceilingEntry(moment), waits.floorEntry(moment))) {
            if (found != null && Math.abs(found.getKey() - moment) <= NEAR) {
                return found.getValue();
            }
        }
        return new WaitsSeen(moment, Stages.UNKNOWN, List.of(), List.of());
    }
}
