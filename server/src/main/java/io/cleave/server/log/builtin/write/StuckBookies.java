package io.cleave.server.log.builtin.write;

import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Table;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Remembers which live nodes' bookies have lately held a writer up. A node that has been evicted since starts afresh. */
final class StuckBookies {
    private static final long SHUN_NANOS = TimeUnit.SECONDS.toNanos(30);

    private record Mark(Incarnation of, long at, boolean hasStoredSince) {}

    private final Map<Integer, Mark> marks = new HashMap<>();

    /** When the writer last went back to each bookie before its time, so that one that is always late gets one chance. */
    private final Map<Integer, Long> retriedAt = new HashMap<>();

    void forgetOld(Table table, long now) {
        marks.values().removeIf(mark -> now - mark.at() > SHUN_NANOS || !table.isLive(mark.of()));
        retriedAt.values().removeIf(then -> now - then > SHUN_NANOS);
    }

    void stuck(Incarnation node, long now) {
        marks.put(node.node(), new Mark(node, now, false));
    }

    /** The writer uses that bookie, which isn't holding it up. */
    void inUse(int node, long now) {
        Mark mark = marks.remove(node);
        if (mark != null && mark.hasStoredSince()) {
            retriedAt.put(node, now);
        }
    }

    void storedLate(int node) {
        marks.computeIfPresent(node, (same, mark) -> new Mark(mark.of(), mark.at(), true));
    }

    boolean contains(int node) {
        return marks.containsKey(node);
    }

    boolean seemsToHaveRecovered(int node) {
        Mark mark = marks.get(node);
        return mark != null && mark.hasStoredSince() && !retriedAt.containsKey(node);
    }
}
