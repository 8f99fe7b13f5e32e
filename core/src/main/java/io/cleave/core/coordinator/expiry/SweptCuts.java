package io.cleave.core.coordinator.expiry;

import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.table.LogCut;
import io.cleave.core.table.Table;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The cuts of rounds that were swept and then made way for a longer one, instead of waiting for their backup. What owners
 * reported of them stays true, since every later cut has included them. Any other change of the round's number ends that, and so
 * does the term's end, which only costs time.
 */
final class SweptCuts {
    private static final int MOST = 64;

    /** By the first version that was committed after the sweep. */
    private final NavigableMap<Long, LogCut> cuts = new TreeMap<>();

    private long round = -1;

    /** For a commit that replaces the open round, which has been swept, with one whose cut includes its own. */
    void makeWay(long sweptBy, CommitDraft draft, Table table) {
        follow(table);
        long version = draft.version();
        draft.onLanding(() -> {
            if (cuts.size() == MOST) {
                // The oldest stays, for a backup that takes very long.
                cuts.remove(cuts.higherKey(cuts.firstKey()));
            }
            cuts.put(sweptBy, table.rounds().cut());
            round = version;
        });
    }

    boolean anyWaits(Table table) {
        follow(table);
        return !cuts.isEmpty();
    }

    Optional<LogCut> longestSweptBy(long version, Table table) {
        follow(table);
        return Optional.ofNullable(cuts.floorEntry(version)).map(Map.Entry::getValue);
    }

    private void follow(Table table) {
        if (round != table.rounds().number()) {
            cuts.clear();
        }
    }
}
