package io.cleave.core.coordinator.expiry;

import io.cleave.core.Units;
import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.log.DiskUsage;
import io.cleave.core.protocol.Control;
import io.cleave.core.table.Change;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.Collection;

/** Measures how much of the logs is dead, and has {@link ReclaimAge} choose the age at which they are reclaimed. */
final class EarlyReclaim {
    private static final long SAMPLE_EVERY_MS = 2000;

    /** About what a topic takes more once its owner has to keep it. */
    private static final long HEAP_BYTES_TO_KEEP = 500;

    private final TermClock time;
    private final OwnerReports reports;
    private final PartitionLoads loads;
    private final FailureDetector nodes;
    private long sampledAt;
    private long changedAt;
    private long fleetingCounted;

    /** Each of these forgets the past gradually. The first is what is still in the logs. */
    private double fleetingBytes;

    private double recentBytes;
    private double recentMs;

    EarlyReclaim(TermClock time, OwnerReports reports, PartitionLoads loads, FailureDetector nodes) {
        this.time = time;
        this.reports = reports;
        this.loads = loads;
        this.nodes = nodes;
    }

    void adjust(CommitDraft draft, Table table) {
        long passedMs = time.since(sampledAt);
        if (passedMs < SAMPLE_EVERY_MS) {
            return;
        }
        sampledAt = time.now();
        Collection<Control.PartitionLoad> measured = loads.all().values();
        long shortestMs = ReclaimAge.shortestMs(table.retention());
        long presentMs = table.logRetention().ageMs();
        sample(measured, passedMs, shortestMs, presentMs);
        // Owners know what is live only once they have swept at the present age.
        if (time.since(changedAt) < shortestMs || !loads.coversAll(table)) {
            return;
        }
        long wantedMs = ReclaimAge.choose(table, usage(table, measured), hasMemoryToKeepAll(measured));
        if (wantedMs != table.rounds().earlyAgeMs()) {
            draft.add(new Change.ReclaimEarly(wantedMs));
            draft.because(
                    wantedMs == 0
                            ? "logs are no longer reclaimed early"
                            : "logs are reclaimed after " + Units.duration(Duration.ofMillis(wantedMs)));
            draft.onLanding(() -> changedAt = time.now());
        }
    }

    private void sample(Collection<Control.PartitionLoad> measured, long passedMs, long recentSpanMs, long logSpanMs) {
        fleetingBytes =
                fleetingBytes * Math.exp((double) -passedMs / logSpanMs) + (reports.fleetingBytes() - fleetingCounted);
        fleetingCounted = reports.fleetingBytes();
        double fading = Math.exp((double) -passedMs / recentSpanMs);
        double bytesPerSecond =
                measured.stream().mapToDouble(each -> each.load().bytesIn()).sum();
        recentBytes = recentBytes * fading + bytesPerSecond * passedMs / 1000;
        recentMs = recentMs * fading + passedMs;
    }

    private ReclaimAge.Usage usage(Table table, Collection<Control.PartitionLoad> measured) {
        double stored =
                reports.disks().stream().mapToDouble(DiskUsage::recordBytes).sum() / OwnerReports.COPIES;
        boolean allAreKept = table.logRetention().ageMs() < table.retention().ageMs();
        return new ReclaimAge.Usage(
                stored,
                reports.keptBytes() + (allAreKept ? 0 : Math.max(0, stored - fleetingBytes)),
                measured.stream().mapToLong(Control.PartitionLoad::topics).sum(),
                reports.disks().size(),
                recentBytes / recentMs);
    }

    private boolean hasMemoryToKeepAll(Collection<Control.PartitionLoad> measured) {
        long needed = measured.stream()
                .mapToLong(each -> each.heapBytes() + each.topics() * HEAP_BYTES_TO_KEEP)
                .sum();
        long limit = nodes.reports().values().stream()
                .mapToLong(node -> node.memory().limitBytes())
                .sum();
        return needed <= limit - limit / 4;
    }
}
