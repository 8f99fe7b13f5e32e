package io.cleave.core.coordinator.expiry;

import io.cleave.core.protocol.Control;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * The hashes that some owner has swept for the present round. It doesn't matter who owns them now: a later owner got them
 * by a later commit, so it knows the cut, and it starts from the state that was reported or a newer one.
 */
final class SweptRanges {
    private final List<HashRange> unmerged = new ArrayList<>();
    private HashRanges merged = new HashRanges(List.of());
    private long round = -1;

    void heard(Control.Swept report, Table table) {
        follow(table);
        if (report.tableEpoch() == table.tableEpoch() && report.sweep().round() == round) {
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

    private void follow(Table table) {
        if (round != table.rounds().number()) {
            round = table.rounds().number();
            unmerged.clear();
            merged = new HashRanges(List.of());
        }
    }
}
