package io.cleave.core.group;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What one connection has shown, in one session of a member, of where that began in the partitions without a commit.
 *
 * <p>Sarama asks for both ends of a partition whichever it wants, and other readers may share its connection, so a fetch from the end
 * proves nothing by itself. It counts at once only if the two ends were the same. Otherwise it counts once the member has shown that
 * its session outlived the time for its own first fetch, and only if nothing has hinted at a second reader or at an earlier beginning.
 * In any doubt there is no starting point, which leaves the choice to the client. A later fetch from before an end withdraws them.
 */
public final class Beginnings {
    /** A member that wants a partition's start has fetched from there long before. */
    public static final Duration TIME_FOR_FIRST_FETCH = Duration.ofSeconds(1);

    /** In place of a starting point that is to be taken back. */
    public static final long WITHDRAWN = -1;

    private static final long UNTOLD = -1;

    private static final class Partition {
        long start = UNTOLD;
        long end = UNTOLD;
        boolean hasOtherReader;
        boolean mayBeStored;
        boolean isStored;
        boolean isFetchedFromEnd;
        long fetchedAtNanos;
    }

    private final Map<OffsetKey, Partition> open = new TreeMap<>();

    /** A client has one rule for all its partitions. */
    private boolean mayBeginAtStarts;

    /** For the connection's next session. */
    public Beginnings next() {
        Beginnings next = new Beginnings();
        next.mayBeginAtStarts = mayBeginAtStarts;
        return next;
    }

    public boolean isEmpty() {
        return open.isEmpty();
    }

    public boolean awaits(OffsetKey key) {
        return open.containsKey(key);
    }

    public void toldNoOffset(OffsetKey key) {
        open.put(key, new Partition());
    }

    public void toldOffset(OffsetKey key) {
        open.remove(key);
    }

    public void toldStart(OffsetKey key, long start) {
        Partition partition = open.get(key);
        if (partition != null && partition.start == UNTOLD) {
            partition.start = start;
        }
    }

    public void toldEnd(OffsetKey key, long end) {
        Partition partition = open.get(key);
        if (partition != null && partition.end == UNTOLD) {
            partition.end = end;
        } else if (partition != null && partition.isFetchedFromEnd) {
            partition.hasOtherReader = true;
        }
    }

    public void fetched(OffsetKey key, long offset, long nowNanos) {
        Partition partition = open.get(key);
        if (partition == null) {
            return;
        }
        if (partition.end == UNTOLD || partition.start == UNTOLD) {
            partition.hasOtherReader = true;
        } else if (offset < partition.end) {
            mayBeginAtStarts = true;
            if (!partition.mayBeStored) {
                open.remove(key);
            }
        } else if (!partition.isFetchedFromEnd) {
            partition.isFetchedFromEnd = true;
            partition.fetchedAtNanos = nowNanos;
        }
    }

    /** The starting points of a client that asks for an end only in order to begin there. */
    public Map<OffsetKey, Long> endsTold() {
        return due(partition -> true);
    }

    /** What is to be stored without further word from the member: the points of empty partitions, and withdrawals. */
    public Map<OffsetKey, Long> dueAtOnce() {
        return due(partition -> false);
    }

    /** All that is to be stored, given that the member's session is still running now. */
    public Map<OffsetKey, Long> dueInSessionAt(long nowNanos) {
        return due(partition -> partition.isFetchedFromEnd
                && nowNanos - partition.fetchedAtNanos >= TIME_FOR_FIRST_FETCH.toNanos()
                && !partition.hasOtherReader
                && !mayBeginAtStarts);
    }

    public void stored(OffsetKey key, long point) {
        Partition partition = open.get(key);
        if (partition != null && point != WITHDRAWN && partition.start != UNTOLD && partition.start != partition.end) {
            partition.isStored = true;
        } else {
            open.remove(key);
        }
    }

    private Map<OffsetKey, Long> due(Predicate<Partition> beganAtEnd) {
        Map<OffsetKey, Long> points = new TreeMap<>();
        open.forEach((key, partition) -> {
            if (partition.end != UNTOLD && partition.start == partition.end) {
                points.put(key, partition.end);
            } else if (partition.mayBeStored && mayBeginAtStarts) {
                points.put(key, WITHDRAWN);
            } else if (partition.end != UNTOLD && !partition.isStored && beganAtEnd.test(partition)) {
                partition.mayBeStored = true;
                points.put(key, partition.end);
            }
        });
        return points;
    }
}
