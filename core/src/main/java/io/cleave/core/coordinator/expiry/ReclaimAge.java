package io.cleave.core.coordinator.expiry;

import io.cleave.core.table.Retention;
import io.cleave.core.table.Table;
import java.time.Duration;

/**
 * Chooses the age at which logs are reclaimed, so that disk use follows the live data. Every live byte is copied once in
 * that time. So it aims at the time in which clients append as many bytes as are live: the logs are then about half dead,
 * and copying at most doubles the writes.
 */
final class ReclaimAge {
    private static final Duration SHORTEST_AT_MOST = Duration.ofHours(1);
    private static final int SHORTEST_IN_RETENTION = 32;

    /** The age changes only when it is wrong by this much, since every change costs a sweep. */
    private static final int TOLERANCE = 4;

    /** Less than a bookie's file on each disk isn't worth reclaiming early. */
    private static final long NEGLIGIBLE_BYTES_PER_DISK = (256 << 20) / OwnerReports.COPIES;

    /** So much copying for each disk is no burden, however quiet the writers are. */
    private static final double NEGLIGIBLE_BYTES_PER_MS = 256;

    /** A topic is worth this much copying however little it holds. */
    private static final long BYTES_PER_TOPIC = 4 << 10;

    /** With headers, and the time for which a pack outlasts its records. */
    static final double BYTES_PER_PACKED_BYTE = 1.5;

    /** Of the whole cluster, with each byte counted once. */
    record Usage(double storedBytes, double liveBytes, long topics, int disks, double appendedBytesPerMs) {}

    private ReclaimAge() {}

    static long shortestMs(Retention retention) {
        return Math.max(
                Retention.SHORTEST_EARLY_AGE.toMillis(),
                Math.min(SHORTEST_AT_MOST.toMillis(), retention.ageMs() / SHORTEST_IN_RETENTION));
    }

    /**
     * The table's next {@code earlyAgeMs}.
     *
     * @param hasMemory whether the nodes could keep every topic, as they must once logs go before the retention
     */
    static long choose(Table table, Usage usage, boolean hasMemory) {
        Retention retention = table.retention();
        if (!retention.allowsEarlyReclaim()) {
            return 0;
        }
        long presentMs = table.logRetention().ageMs();
        double cost = usage.liveBytes() + usage.topics() * BYTES_PER_TOPIC;
        double bestMs = Math.max(shortestMs(retention), cost / Math.max(Double.MIN_NORMAL, usage.appendedBytesPerMs()));
        boolean mostlyDead = usage.storedBytes() > TOLERANCE * cost + usage.disks() * NEGLIGIBLE_BYTES_PER_DISK;
        if (mostlyDead && 2 * bestMs <= presentMs && (hasMemory || presentMs < retention.ageMs())) {
            return (long) bestMs;
        }
        if (!mostlyDead && bestMs >= TOLERANCE * presentMs && table.rounds().earlyAgeMs() > 0) {
            // A step at a time, so that a quiet night doesn't undo it.
            long longerMs = TOLERANCE * presentMs;
            return longerMs >= retention.ageMs() ? 0 : longerMs;
        }
        return table.rounds().earlyAgeMs();
    }

    /**
     * The same where every topic may be packed. A record is then copied once or twice whatever the age, so the shortest is best. But a
     * kept topic takes more memory, so it waits until there is something to gain, unless every topic is kept already.
     *
     * @param hasRoom whether the nodes' memory and disks allow it to begin
     * @param areUploaded whether packs leave the disks, which is a gain even if the logs have no dead bytes
     * @param leftOutBytes of compacted topics, which are still copied once in each age
     */
    static long chooseWithPacks(Table table, Usage usage, boolean hasRoom, boolean areUploaded, long leftOutBytes) {
        Retention retention = table.retention();
        Retention ofLogs = retention.ofLogs(0);
        double copiedPerMs = Math.max(usage.appendedBytesPerMs(), Math.max(1, usage.disks()) * NEGLIGIBLE_BYTES_PER_MS);
        long bestMs = (long) Math.max(shortestMs(ofLogs), leftOutBytes / copiedPerMs);
        long presentMs = table.rounds().earlyAgeMs();
        if (presentMs == 0) {
            double packedBytes = areUploaded ? 0 : BYTES_PER_PACKED_BYTE * usage.liveBytes();
            boolean gains = usage.storedBytes() > packedBytes + usage.disks() * NEGLIGIBLE_BYTES_PER_DISK;
            return bestMs <= ofLogs.ageMs() / 2 && ((gains && hasRoom) || retention.keepsEveryTopic(0)) ? bestMs : 0;
        }
        if (bestMs >= TOLERANCE * presentMs || presentMs < shortestMs(ofLogs)) {
            long longerMs = Math.max(shortestMs(ofLogs), Math.min(bestMs, TOLERANCE * presentMs));
            return longerMs >= ofLogs.ageMs() ? 0 : longerMs;
        }
        return 2 * bestMs <= presentMs ? bestMs : presentMs;
    }
}
