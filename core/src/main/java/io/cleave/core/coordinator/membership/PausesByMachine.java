package io.cleave.core.coordinator.membership;

import io.cleave.core.coordinator.state.TermClock;
import java.util.HashMap;
import java.util.Map;

/** The pauses that each machine has lately had, and what they say of one machine's next. */
final class PausesByMachine {
    private static final int MACHINES_PER_OUTLIER = 8;

    private final TermClock time;
    private final long halfLifeMs;
    private final PauseHistory assumed;
    private final Map<String, PauseHistory> histories = new HashMap<>();

    private long commonMs;
    private long commonAt = -1;

    /** @param assumedMs counts as a pause that every machine has just had */
    PausesByMachine(TermClock time, long halfLifeMs, long assumedMs) {
        this.time = time;
        this.halfLifeMs = halfLifeMs;
        assumed = new PauseHistory(time, halfLifeMs);
        assumed.record(assumedMs);
    }

    void record(String machine, long pauseMs) {
        histories
                .computeIfAbsent(machine, unused -> new PauseHistory(time, halfLifeMs))
                .record(pauseMs);
        commonAt = pauseMs > commonMs ? -1 : commonAt;
    }

    /** The longer of the machine's own pause and the longest that isn't among the cluster's worst eighth. */
    long toExpectMs(String machine) {
        if (commonAt != time.now()) {
            commonAt = time.now();
            long[] rising = histories.values().stream()
                    .mapToLong(PauseHistory::longestMs)
                    .sorted()
                    .toArray();
            commonMs = rising.length == 0 ? 0 : rising[rising.length - 1 - rising.length / MACHINES_PER_OUTLIER];
        }
        long ownMs = histories.getOrDefault(machine, assumed).longestMs();
        return Math.max(assumed.longestMs(), Math.max(ownMs, commonMs));
    }
}
