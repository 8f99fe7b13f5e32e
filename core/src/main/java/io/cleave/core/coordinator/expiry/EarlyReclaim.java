package io.cleave.core.coordinator.expiry;

import io.cleave.core.Units;
import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.log.DiskUsage;
import io.cleave.core.protocol.Control;
import io.cleave.core.table.Change;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.Collection;

/** Measures how much of the logs is dead, and has {@link ReclaimAge} choose the age at which they are reclaimed. */
final class EarlyReclaim {
    private static final long SAMPLE_EVERY_MS = 2000;
    private static final int LEAST_BACKUPS_IN_RETENTION = 4;

    private final TermClock time;
    private final OwnerReports reports;
    private final PartitionLoads loads;
    private final FailureDetector nodes;
    private long sampledAt;
    private long changedAt;
    private long fleetingCounted;

    /** What may be live in topics that aren't fleeting, including all that was there before it looked, or NaN until then. */
    private double lastingBytes = Double.NaN;

    private double recentBytes;
    private double recentMs;

    EarlyReclaim(TermClock time, OwnerReports reports, PartitionLoads loads, FailureDetector nodes) {
        this.time = time;
        this.reports = reports;
        this.loads = loads;
        this.nodes = nodes;
    }

    /** Its sums forget the past gradually. Says whether it has taken a sample. */
    boolean sample(Table table) {
        long passedMs = time.since(sampledAt);
        if (passedMs < SAMPLE_EVERY_MS || !loads.coversAll(table)) {
            return false;
        }
        sampledAt = time.now();
        double appended = loads.all().values().stream()
                        .mapToDouble(each -> each.load().bytesIn())
                        .sum()
                * passedMs
                / 1000;
        double fleeting = (double) (reports.fleetingBytes() - fleetingCounted);
        fleetingCounted = reports.fleetingBytes();
        lastingBytes = Double.isNaN(lastingBytes)
                ? storedBytes()
                : faded(lastingBytes, passedMs, table.retention().ageMs()) + appended - fleeting;
        long recentSpanMs = ReclaimAge.shortestMs(table.retention());
        recentBytes = faded(recentBytes, passedMs, recentSpanMs) + appended;
        recentMs = faded(recentMs, passedMs, recentSpanMs) + passedMs;
        return true;
    }

    void adjust(CommitDraft draft, Table table, BackupWait backups) {
        // The gate is no sign of a kept topic, since it is also turned on as a precaution.
        boolean packs = reports.allWritePacks() && table.retention().mayPackEveryTopic() && isPackingWanted(table);
        if (!reports.hasHeardOfKeptRecords() && !packs && table.rounds().earlyAgeMs() == 0) {
            return;
        }
        // Owners know what is live only once they have swept at the present age.
        if (time.since(changedAt) < ReclaimAge.shortestMs(table.retention().ofLogs(0))) {
            return;
        }
        Collection<Control.PartitionLoad> measured = loads.all().values();
        boolean hasMemory = KeepingMemory.of(loads, nodes).suffices();
        ReclaimAge.Usage usage = usage(table, measured);
        long wantedMs = packs
                ? ReclaimAge.chooseWithPacks(
                        table,
                        usage,
                        hasMemory && disksFitPacksOf(usage),
                        reports.anyUploadsPacks(),
                        reports.bytesLeftOutOfPacks())
                : ReclaimAge.choose(table, usage, hasMemory);
        if (wantedMs != table.rounds().earlyAgeMs() && !wouldBeHeldUp(table, backups)) {
            if (!table.rounds().gated()) {
                draft.add(new Change.GateExpiry());
            }
            draft.add(new Change.ReclaimEarly(wantedMs));
            draft.because(
                    wantedMs == 0
                            ? "logs are no longer reclaimed early"
                            : "logs are reclaimed after " + Units.duration(Duration.ofMillis(wantedMs)));
            draft.onLanding(() -> changedAt = time.now());
        }
    }

    /**
     * Packing every topic cuts the disk that history takes to about four times its payload. It isn't the default, because it makes every
     * backup but the newest unsafe, and shows in a hot node's waits. So it takes a time for reclaiming, an object store, or logs that have
     * been shortened already. See journal/packing.md.
     */
    private boolean isPackingWanted(Table table) {
        return table.retention().reclaimAfterMs() != Retention.AUTOMATIC
                || reports.all().stream()
                        .allMatch(report -> report.wish().uploads().areOn())
                || table.rounds().earlyAgeMs() > 0;
    }

    /** The first round packs all that is live before it frees anything. */
    private boolean disksFitPacksOf(ReclaimAge.Usage usage) {
        double each =
                OwnerReports.COPIES * ReclaimAge.BYTES_PER_PACKED_BYTE * usage.liveBytes() / Math.max(1, usage.disks());
        return reports.disks().stream().allMatch(disk -> disk.spareBytes() >= each);
    }

    /** Expiry waits for backups once records are rewritten, so one that was taken by hand long ago would stop it for good. */
    private boolean wouldBeHeldUp(Table table, BackupWait backups) {
        return !reports.hasHeardOfKeptRecords()
                && !table.retention().keepsEveryTopic(table.rounds().earlyAgeMs())
                && !backups.waitsAtMost(table.retention().ageMs() / LEAST_BACKUPS_IN_RETENTION, table);
    }

    private static double faded(double sum, long passedMs, long spanMs) {
        return sum * Math.exp((double) -passedMs / spanMs);
    }

    private double storedBytes() {
        return reports.disks().stream().mapToDouble(DiskUsage::recordBytes).sum() / OwnerReports.COPIES;
    }

    private ReclaimAge.Usage usage(Table table, Collection<Control.PartitionLoad> measured) {
        boolean allAreKept = table.retention().keepsEveryTopic(table.rounds().earlyAgeMs());
        return new ReclaimAge.Usage(
                storedBytes(),
                reports.keptBytes() + (allAreKept ? 0 : Math.max(0, lastingBytes)),
                measured.stream().mapToLong(Control.PartitionLoad::topics).sum(),
                reports.disks().size(),
                recentBytes / recentMs);
    }
}
