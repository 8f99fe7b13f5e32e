package io.cleave.core.table;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * The fronts of some logs: in each, the entries below a given one.
 *
 * @param fronts one for each log that has any entry in the cut, in the order of the logs' ids
 */
public record LogCut(List<Front> fronts) {
    public static final LogCut NONE = new LogCut(List.of());

    private static final Comparator<Front> BY_LOG = Comparator.comparingLong(Front::logId);

    public record Front(long logId, long below) {}

    /** Takes the fronts in any order, and keeps the longest of each log. */
    public LogCut {
        Map<Long, Front> longest = new TreeMap<>();
        for (Front front : fronts) {
            if (front.below() > 0) {
                longest.merge(front.logId(), front, (one, other) -> one.below() >= other.below() ? one : other);
            }
        }
        fronts = List.copyOf(longest.values());
    }

    public static LogCut below(Map<Long, Long> entryByLog) {
        return new LogCut(entryByLog.entrySet().stream()
                .map(each -> new Front(each.getKey(), each.getValue()))
                .toList());
    }

    /** The first entry of this log that isn't in the cut. */
    public long of(long logId) {
        int found = Collections.binarySearch(fronts, new Front(logId, 0), BY_LOG);
        return found < 0 ? 0 : fronts.get(found).below();
    }

    public boolean isEmpty() {
        return fronts.isEmpty();
    }

    public LogCut with(LogCut other) {
        return new LogCut(Stream.concat(fronts.stream(), other.fronts.stream()).toList());
    }

    /** The fronts that reach further than the other's. */
    public LogCut beyond(LogCut other) {
        return new LogCut(fronts.stream()
                .filter(front -> front.below() > other.of(front.logId()))
                .toList());
    }

    public LogCut withoutLogs(LongPredicate unwanted) {
        return new LogCut(
                fronts.stream().filter(front -> !unwanted.test(front.logId())).toList());
    }
}
