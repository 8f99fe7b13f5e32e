package io.cleave.server.kafka.fetch;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The cursors that are told when a partition changes. The node's thread has time for only so many. It dismisses a crowd that
 * it has no time for in one step, and leaves the rest to the readers' threads. Each of those cursors then comes back when its
 * session next polls, and looks at its topic. So sessions that don't poll soon cost nothing.
 */
final class CursorsByHash {
    /** So many are always told. */
    private static final int FEW = 4;
    /** Each takes up to a microsecond. */
    static final int MOST_TOLD_IN_A_PERIOD = 50_000;

    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /**
     * Most topics have one reader, which is kept in an immutable set, to save memory and a lock. Any more share a linked set,
     * which is quick to go through however large it once was. That is touched only under the map's lock for its key.
     */
    private final ConcurrentHashMap<Long, Set<SessionCursor>> byHash = new ConcurrentHashMap<>();

    /** A crowd stays here until all of its cursors know. */
    private final Queue<Set<SessionCursor>> dismissed = new ConcurrentLinkedQueue<>();

    // These two belong to the node's thread.
    private long periodBeganNanos = System.nanoTime();
    private int told;

    boolean hasAny(long hash) {
        return byHash.containsKey(hash);
    }

    boolean hasSeveral(long hash) {
        return byHash.get(hash) instanceof LinkedHashSet;
    }

    void add(SessionCursor cursor) {
        byHash.merge(cursor.hash(), Set.of(cursor), (readers, added) -> {
            Set<SessionCursor> more = readers instanceof LinkedHashSet ? readers : new LinkedHashSet<>(readers);
            more.add(cursor);
            return more;
        });
    }

    /** It may have been dismissed already. */
    void remove(SessionCursor cursor) {
        byHash.computeIfPresent(cursor.hash(), (hash, readers) -> {
            if (!(readers instanceof LinkedHashSet)) {
                return readers.contains(cursor) ? null : readers;
            }
            readers.remove(cursor);
            return readers.size() == 1 ? Set.copyOf(readers) : readers;
        });
    }

    /** From the node's thread. */
    void tell(long hash, Consumer<SessionCursor> news) {
        Set<SessionCursor> found = byHash.get(hash);
        if (found instanceof LinkedHashSet) {
            tellSeveral(hash, news);
        } else if (found != null) {
            found.forEach(news);
        }
    }

    private void tellSeveral(long hash, Consumer<SessionCursor> news) {
        List<Set<SessionCursor>> untold = new ArrayList<>(0);
        byHash.computeIfPresent(hash, (same, readers) -> {
            if (readers.size() <= FEW || hasTimeFor(readers.size())) {
                readers.forEach(news);
                return readers;
            }
            untold.add(readers);
            return null;
        });
        for (Set<SessionCursor> crowd : untold) {
            dismissed.add(crowd);
            crowd.iterator().next().session().onItsThread(this::finishDismissals);
        }
    }

    private boolean hasTimeFor(int cursors) {
        if (told + cursors > MOST_TOLD_IN_A_PERIOD && System.nanoTime() - periodBeganNanos > PERIOD_NANOS) {
            periodBeganNanos = System.nanoTime();
            told = 0;
        }
        boolean hasTime = told + cursors <= MOST_TOLD_IN_A_PERIOD;
        told += hasTime ? cursors : 0;
        return hasTime;
    }

    /** From readers' threads. When it returns, every cursor that was dismissed before the call has been signalled. */
    void finishDismissals() {
        if (dismissed.isEmpty()) {
            return;
        }
        synchronized (dismissed) {
            while (!dismissed.isEmpty()) {
                dismissed.element().forEach(SessionCursor::dismiss);
                dismissed.remove();
            }
        }
    }
}
