package io.cleave.core.coordinator.expiry;

import io.cleave.core.coordinator.state.Overview;
import io.cleave.core.log.ExpiryWish;
import io.cleave.core.protocol.Control;
import io.cleave.core.table.LogCut;
import io.cleave.core.table.Rounds;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The logs that a round does without, because they hold records which their owner can't move. Owners sweep for the shorter cut as
 * for any other, so a mistake here deletes nothing. Each new round tries those logs again.
 */
final class SparedLogs {
    private record Cause(String words, long releasedBelow) {}

    private final OwnerReports reports;
    private final Set<Long> sinceLastRelease = new HashSet<>();
    private final Map<Long, Cause> causes = new TreeMap<>();

    SparedLogs(OwnerReports reports) {
        this.reports = reports;
    }

    /** Says whether the open round waits for a log that an owner is stuck in. */
    boolean noteStuck(Rounds rounds) {
        boolean waits = false;
        for (Control.Swept report : reports.all()) {
            for (long logId : report.sweep().stuckIn()) {
                long released = rounds.released().of(logId);
                if (report.sweep().round() == rounds.number() && rounds.cut().of(logId) > released) {
                    waits = true;
                    sinceLastRelease.add(logId);
                    causes.put(logId, new Cause(OwnerReports.describeHold(report), released));
                }
            }
        }
        return waits;
    }

    LogCut leaveOutOf(LogCut cut) {
        return cut.withoutLogs(sinceLastRelease::contains);
    }

    void roundHasEnded(Rounds rounds) {
        sinceLastRelease.clear();
        if (!causes.isEmpty()) {
            LogCut wished = reports.wished(ExpiryWish::forAge).with(reports.wished(ExpiryWish::forSize));
            causes.entrySet().removeIf(each -> {
                long stuckAt = each.getValue().releasedBelow();
                return rounds.released().of(each.getKey()) != stuckAt || wished.of(each.getKey()) <= stuckAt;
            });
        }
    }

    /** In words for an operator. */
    List<String> describe() {
        return causes.values().stream()
                .map(Cause::words)
                .distinct()
                .limit(Overview.WAITS_NAMED)
                .map(words -> "some logs don't expire, so disks may fill: " + words)
                .toList();
    }
}
