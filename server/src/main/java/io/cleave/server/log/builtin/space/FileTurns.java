package io.cleave.server.log.builtin.space;

import io.cleave.core.Clock;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.disk.Entries;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/** Finishes each tier's file once it has been written for a grain, so that it can expire. One thread uses it. */
final class FileTurns {
    private static final long UNKNOWN = -1;

    /** @param after the number of the file before the one that is being written, or is about to be */
    private record Turn(long after, long begunAtNanos) {}

    private final Entries store;
    private final Clock clock;
    private final Map<Integer, Turn> byTier = new HashMap<>();

    FileTurns(Entries store, Clock clock) {
        this.store = store;
        this.clock = clock;
        byTier.put(PackTiers.NONE, new Turn(UNKNOWN, clock.nanos()));
    }

    /** A busy bookie fills its files sooner than that, and only full ones can be reused. */
    void finishThoseDue(Table table) throws IOException {
        Map<Integer, TreeSet<Long>> numbers = new TreeMap<>(Map.of(PackTiers.NONE, new TreeSet<>()));
        store.fileSizes()
                .keySet()
                .forEach(file -> numbers.computeIfAbsent(file.tier(), tier -> new TreeSet<>())
                        .add(file.number()));
        long now = clock.nanos();
        for (Map.Entry<Integer, TreeSet<Long>> each : numbers.entrySet()) {
            int tier = each.getKey();
            TreeSet<Long> files = each.getValue();
            Turn turn = byTier.computeIfAbsent(tier, same -> new Turn(UNKNOWN, now));
            if (turn.after() != UNKNOWN && files.tailSet(turn.after(), false).size() > 1) {
                byTier.put(tier, new Turn(Objects.requireNonNull(files.lower(files.last())), now));
            } else if (now - turn.begunAtNanos()
                    >= PackTiers.grainOf(tier, table).toNanos()) {
                byTier.put(tier, new Turn(files.isEmpty() ? 0 : files.last(), now));
                store.beginAnotherFile(tier);
            }
        }
    }
}
