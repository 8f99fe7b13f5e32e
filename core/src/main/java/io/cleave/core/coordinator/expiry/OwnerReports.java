package io.cleave.core.coordinator.expiry;

import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.state.Overview;
import io.cleave.core.log.DiskUsage;
import io.cleave.core.log.ExpiryWish;
import io.cleave.core.protocol.Control;
import io.cleave.core.table.LogCut;
import io.cleave.core.table.Table;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** What each live node has last said about its sweep and its disk. Nothing here proves that anything may go. */
final class OwnerReports {
    /** Each byte of a log is on this many disks. */
    static final int COPIES = 3;

    /** A rewrite may fail by chance, as in a failover, and that is no news. */
    private static final long WORRYING_FAILURE_MS = 10_000;

    private final FailureDetector nodes;
    private final Map<Integer, Long> failingSince = new HashMap<>();
    private final Map<Integer, Control.Swept> byNode = new TreeMap<>();
    private long fleetingBytes;
    private boolean hasHeardOfKeptRecords;

    OwnerReports(FailureDetector nodes) {
        this.nodes = nodes;
    }

    void heard(Control.Swept report, Table table) {
        if (table.isLive(report.from()) && report.tableEpoch() == table.tableEpoch()) {
            hasHeardOfKeptRecords |= report.sweep().keptBytes() > 0;
            Control.Swept before = byNode.put(report.from().node(), report);
            if (before != null && before.from().equals(report.from())) {
                fleetingBytes += report.sweep().fleetingBytes() - before.sweep().fleetingBytes();
            }
        }
    }

    void noteFailure(Control.Swept report, long nowMs) {
        if (report.sweep().heldBy().isEmpty()) {
            failingSince.remove(report.from().node());
        } else {
            failingSince.putIfAbsent(report.from().node(), nowMs);
        }
    }

    /** In words for an operator. After a loss, a topic may be stuck although no round waits for it. */
    List<String> lastingFailures(long nowMs) {
        return all().stream()
                .filter(report -> !report.sweep().heldBy().isEmpty()
                        && nowMs - failingSince.getOrDefault(report.from().node(), nowMs) >= WORRYING_FAILURE_MS)
                .limit(Overview.WAITS_NAMED)
                .map(OwnerReports::describeHold)
                .toList();
    }

    static String describeHold(Control.Swept report) {
        return "on node " + report.from().node() + ", " + report.sweep().heldBy();
    }

    void forgetTheEvicted(Table table) {
        byNode.values().removeIf(report -> !table.isLive(report.from()));
    }

    Collection<Control.Swept> all() {
        return byNode.values();
    }

    /** In this term. */
    boolean hasHeardOfKeptRecords() {
        return hasHeardOfKeptRecords;
    }

    boolean allWritePacks() {
        return !byNode.isEmpty()
                && all().stream().allMatch(report -> report.sweep().packs().areWritten());
    }

    boolean anyUploadsPacks() {
        return all().stream().anyMatch(report -> report.wish().uploads().areOn());
    }

    boolean anyAwaitsBackupAfter(long version) {
        return all().stream().anyMatch(report -> report.wish().uploads().awaitsBackupAfter() == version);
    }

    /** In words for an operator. Every node may be saying the same. */
    Optional<String> uploadTrouble() {
        List<Integer> without = all().stream()
                .filter(report -> !report.wish().uploads().areOn())
                .map(report -> report.from().node())
                .toList();
        if (anyUploadsPacks() && !without.isEmpty()) {
            return Optional.of(
                    "nodes " + without + " lack the objects.url that others have, so they can't read uploaded records");
        }
        return all().stream()
                .filter(report -> !report.wish().uploads().trouble().isEmpty())
                .findFirst()
                .map(report -> "on node " + report.from().node() + ", "
                        + report.wish().uploads().trouble());
    }

    long keptBytes() {
        return all().stream().mapToLong(report -> report.sweep().keptBytes()).sum();
    }

    long bytesLeftOutOfPacks() {
        return all().stream()
                .mapToLong(report -> report.sweep().packs().bytesLeftOut())
                .sum();
    }

    /** What has been appended in this term, and won't be wanted for long. */
    long fleetingBytes() {
        return fleetingBytes;
    }

    LogCut wished(Function<ExpiryWish, LogCut> part) {
        return new LogCut(all().stream()
                .flatMap(report -> part.apply(report.wish()).fronts().stream())
                .toList());
    }

    /** None where the nodes' disks hold no records. */
    List<DiskUsage> disks() {
        return nodes.reports().values().stream()
                .map(report -> report.storage().disk())
                .filter(disk -> !disk.equals(DiskUsage.UNKNOWN))
                .toList();
    }
}
