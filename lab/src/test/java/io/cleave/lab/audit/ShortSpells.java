package io.cleave.lab.audit;

import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The times in which the retention may have been short: from a request to shorten it until a longer one was confirmed. */
final class ShortSpells {
    private final Duration retention;
    private final NavigableMap<Long, Long> endByBeginning = new TreeMap<>();

    ShortSpells(Duration retention) {
        this.retention = retention;
    }

    synchronized void begin(long nanos) {
        endByBeginning.put(nanos, Long.MAX_VALUE);
    }

    synchronized void end(long nanos) {
        endByBeginning.replaceAll((beginning, end) -> Math.min(end, nanos));
    }

    synchronized boolean mayHaveGone(long sentAtNanos, long byNanos) {
        var last = endByBeginning.floorEntry(byNanos);
        return last != null && Math.min(last.getValue(), byNanos) - sentAtNanos >= retention.toNanos();
    }
}
