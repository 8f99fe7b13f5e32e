package io.cleave.core.coordinator.expiry;

import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.log.DiskUsage;
import io.cleave.core.log.ExpiryWish;
import io.cleave.core.protocol.Control;
import io.cleave.core.table.LogCut;
import io.cleave.core.table.Table;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** What each live node has last said about its sweep and its disk. Nothing here proves that anything may go. */
final class OwnerReports {
    /** Each byte of a log is on this many disks. */
    static final int COPIES = 3;

    private final FailureDetector nodes;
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

    long keptBytes() {
        return all().stream().mapToLong(report -> report.sweep().keptBytes()).sum();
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
