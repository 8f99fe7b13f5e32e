package io.cleave.core.group;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What one connection has shown, in one session of a member, of where that began in the partitions without a commit.
 *
 * <p>Sarama asks for both ends of a partition whichever it wants, and other readers may share its connection, so a fetch from the end
 * proves nothing by itself. It counts at once only if the two ends were the same. Otherwise it counts once the member has shown that
 * its session outlived the time for its own first fetch, and only if nothing has hinted at a second reader or at an earlier beginning.
 * In any doubt there is no starting point, and the group only keeps the {@link ToldEnds}. A later fetch from before an end withdraws them.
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
        boolean wantsEnd;
        boolean needsNoEnds;

        boolean isCertain() {
            return wantsEnd || (end != UNTOLD && start == end);
        }
    }

    private final Map<OffsetKey, Partition> open = new TreeMap<>();

    /** A client has one rule for all its partitions. */
    private boolean mayBeginAtStarts;

    /** For the connection's next session, which must still store the points that are certain. */
    public Beginnings next() {
        Beginnings next = new Beginnings();
        next.mayBeginAtStarts = mayBeginAtStarts;
        open.forEach((key, partition) -> {
            if (partition.isCertain()) {
                next.open.put(key, partition);
            }
        });
        return next;
    }

    public void clear() {
        open.clear();
    }

    public boolean isEmpty() {
        return open.isEmpty();
    }

    public boolean awaits(OffsetKey key) {
        return open.containsKey(key);
    }

    public void toldNoOffset(OffsetKey key) {
        open.merge(key, new Partition(), (earlier, fresh) -> earlier.isCertain() ? earlier : fresh);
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

    /** An owner of af9bb1b would take ends that came later for a commit, and put them in the place of this one. */
    public void committed(OffsetKey key) {
        Partition partition = open.get(key);
        if (partition != null) {
            partition.needsNoEnds = true;
        }
    }

    /** For a client that asks for an end only in order to begin there. */
    public void beginsAtEndTold(OffsetKey key) {
        Partition partition = open.get(key);
        if (partition != null && partition.end != UNTOLD) {
            partition.wantsEnd = true;
        }
    }

    /** What is to be stored before the client is told these partitions' ends. */
    public Map<OffsetKey, CommittedOffset> dueBeforeTelling(Collection<OffsetKey> keys) {
        return due(keys, partition -> false);
    }

    /** What is to be stored without further word from the member: the points that are certain, the ends told, and withdrawals. */
    public Map<OffsetKey, CommittedOffset> dueAtOnce() {
        return dueBeforeTelling(open.keySet());
    }

    /** All that is to be stored, given that the member's session is still running now. */
    public Map<OffsetKey, CommittedOffset> dueInSessionAt(long nowNanos) {
        return due(
                open.keySet(),
                partition -> partition.isFetchedFromEnd
                        && nowNanos - partition.fetchedAtNanos >= TIME_FOR_FIRST_FETCH.toNanos()
                        && !partition.hasOtherReader
                        && !mayBeginAtStarts);
    }

    public void stored(OffsetKey key, CommittedOffset point) {
        Partition partition = open.get(key);
        if (partition != null && !point.isStartingPoint()) {
            partition.needsNoEnds = true;
        } else if (partition != null && point.offset() != WITHDRAWN && !partition.isCertain()) {
            partition.isStored = true;
        } else {
            open.remove(key);
        }
    }

    private Map<OffsetKey, CommittedOffset> due(Collection<OffsetKey> keys, Predicate<Partition> beganAtEnd) {
        Map<OffsetKey, CommittedOffset> points = new TreeMap<>();
        for (OffsetKey key : keys) {
            Partition partition = open.get(key);
            if (partition == null || partition.end == UNTOLD) {
                continue;
            }
            if (partition.isCertain()) {
                points.put(key, CommittedOffset.startingPoint(partition.end));
            } else if (partition.mayBeStored && mayBeginAtStarts) {
                points.put(key, CommittedOffset.startingPoint(WITHDRAWN));
            } else if (!partition.isStored && beganAtEnd.test(partition)) {
                partition.mayBeStored = true;
                points.put(key, CommittedOffset.startingPoint(partition.end));
            } else if (partition.start != UNTOLD && !partition.needsNoEnds && !partition.isStored) {
                points.put(key, new ToldEnds(partition.end, partition.end, 0).asOffset());
            }
        }
        return points;
    }
}
