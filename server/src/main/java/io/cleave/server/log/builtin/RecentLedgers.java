package io.cleave.server.log.builtin;

import io.cleave.server.log.builtin.disk.Entries;
import io.cleave.server.log.chain.Ledger;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Picks the ledgers on a disk by which a starting node checks the store. A store that lacks one ledger lacks all that
 * joined a log after it, so the latest stand for the rest. In time a disk holds ledgers of nearly every node, and each
 * check reads a chain.
 */
final class RecentLedgers {
    static final int WRITERS = 32;

    private RecentLedgers() {}

    /** The newest of each writer, for those that wrote to the disk last and those that had seen the newest tables. */
    static Collection<Long> on(Entries disk) throws IOException {
        Map<Integer, Long> newest =
                disk.ledgers().stream().collect(Collectors.toMap(Ledger::writer, id -> id, Math::max));
        if (newest.size() <= WRITERS) {
            return newest.values();
        }
        List<Set<Long>> oldestFirst =
                new ArrayList<>(disk.filesUntouchedFor(Duration.ZERO).values());
        Set<Long> inNoFinishedFile = new HashSet<>(newest.values());
        oldestFirst.forEach(inNoFinishedFile::removeAll);
        oldestFirst.add(inNoFinishedFile);
        Set<Long> recent = new HashSet<>();
        for (int file = oldestFirst.size() - 1; file >= 0 && recent.size() < WRITERS; file--) {
            oldestFirst.get(file).stream()
                    .filter(id -> id.equals(newest.get(Ledger.writer(id))))
                    .forEach(recent::add);
        }
        newest.values().stream()
                .sorted(Comparator.reverseOrder())
                .limit(Ledger.COPIES)
                .forEach(recent::add);
        return recent;
    }
}
