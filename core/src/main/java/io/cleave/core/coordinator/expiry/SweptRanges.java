package io.cleave.core.coordinator.expiry;

import io.cleave.core.protocol.Control;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.table.LogCut;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The hashes that some owner has swept for the present round. It doesn't matter who owns them now: a later owner got them
 * by a later commit, so it knows the cut, and it starts from the state that was reported or a newer one.
 */
final class SweptRanges {
    private final List<HashRange> unmerged = new ArrayList<>();
    private HashRanges merged = new HashRanges(List.of());
    private final Map<Long, Long> packsNeededFrom = new HashMap<>();
    private long round = -1;
    private boolean hasKeptRecords;

    void heard(Control.Swept report, Table table) {
        follow(table);
        if (report.tableEpoch() == table.tableEpoch() && report.sweep().round() == round) {
            hasKeptRecords |= !report.sweep().keepsNothing();
            report.sweep()
                    .packs()
                    .neededFrom()
                    .forEach((logId, entry) -> packsNeededFrom.merge(logId, entry, Math::min));
            report.sweep().ranges().stream()
                    .filter(range -> !merged.covers(range))
                    .forEach(unmerged::add);
        }
    }

    HashRanges of(Table table) {
        follow(table);
        if (!unmerged.isEmpty()) {
            unmerged.addAll(merged.toList());
            merged = new HashRanges(unmerged);
            unmerged.clear();
        }
        return merged;
    }

    /** Whether some sweep for the round has met a kept topic with records, even if its owner has gone since. */
    boolean hasKeptRecords(Table table) {
        follow(table);
        return hasKeptRecords;
    }

    /** The part of these that lies before all that any sweep for the round has needed. It means something once they cover the ring. */
    LogCut unneededOf(LogCut packs) {
        return new LogCut(packs.fronts().stream()
                .map(front -> new LogCut.Front(
                        front.logId(),
                        Math.min(front.below(), packsNeededFrom.getOrDefault(front.logId(), Long.MAX_VALUE))))
                .toList());
    }

    private void follow(Table table) {
        if (round != table.rounds().number()) {
            round = table.rounds().number();
            hasKeptRecords = false;
            packsNeededFrom.clear();
            unmerged.clear();
            merged = new HashRanges(List.of());
        }
    }
}
