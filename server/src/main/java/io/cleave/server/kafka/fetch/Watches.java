package io.cleave.server.kafka.fetch;

import io.cleave.core.node.state.Broker;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.TopicStateResult;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Finds the readers of a topic that changed, from the node's thread. */
public final class Watches implements Broker.Watcher {
    private static final long BEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** For each so many sessions the beats come more often, so that no delivery waits behind a crowd of empty answers. */
    private static final int SESSIONS_PER_BEAT = 64;

    private static final long LEAST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** After a range has arrived. Half of it is the usual wait. */
    private static final long READERS_COME_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final CursorsByHash looking = new CursorsByHash();
    private final CursorsByHash live = new CursorsByHash();

    private final Set<Session> sessions = ConcurrentHashMap.newKeySet();
    private final AtomicInteger cursors = new AtomicInteger();
    private volatile OptionalLong rangeArrivedAtNanos = OptionalLong.empty();

    @Override
    public boolean changed(long hash) {
        looking.tell(hash, cursor -> {
            cursor.signal();
            cursor.session().wake();
        });
        return live.hasAny(hash);
    }

    /** Wakes nobody until all is shown, so that one response carries the whole entry. */
    @Override
    public void durable(Map<PartitionRef, TopicStateResult> topics) {
        Set<Session> concerned = new HashSet<>();
        topics.forEach((found, result) -> {
            live.tell(found.hash(), cursor -> {
                if (cursor.partition().matches(found.topic(), found.index(), found.life())) {
                    cursor.show(result);
                    concerned.add(cursor.session());
                }
            });
        });
        concerned.forEach(Session::wake);
    }

    @Override
    public void left(HashRange range) {
        for (Session session : sessions) {
            session.left(range);
        }
    }

    @Override
    public void arrived() {
        rangeArrivedAtNanos = OptionalLong.of(System.nanoTime());
        // On its thread, where a poll can't be between its look at that time and its sleep.
        sessions.forEach(session -> session.onItsThread(session::wake));
    }

    /**
     * A stock consumer has one fetch under way at each node, so it can't ask for the topics that have just come here until that has ended.
     * An arrival therefore ends the waits, and the next ones last for half the time since then. That costs a consumer about ten fetches.
     */
    long waitOfStockReader(long fromNanos, long waitNanos) {
        OptionalLong arrival = rangeArrivedAtNanos;
        if (arrival.isEmpty() || fromNanos - arrival.getAsLong() > READERS_COME_NANOS) {
            return waitNanos;
        }
        long sinceNanos = fromNanos - arrival.getAsLong();
        long leastNanos = LEAST_WAIT_NANOS * (1 + sessions.size() / SESSIONS_PER_BEAT);
        return Math.min(waitNanos, sinceNanos < 0 ? 0 : Math.max(leastNanos, sinceNanos / 2));
    }

    /** A poll calls it before it asks what has changed. */
    void finishDismissals() {
        looking.finishDismissals();
        live.finishDismissals();
    }

    /**
     * Shortens a live reader's wait so that it ends on a beat. Most polls of a quiet node end with nothing to tell, and those that
     * end together wake each thread once.
     */
    long alignedWait(long fromNanos, long waitNanos) {
        long beat = BEAT_NANOS / (1 + sessions.size() / SESSIONS_PER_BEAT);
        return waitNanos < 4 * beat ? waitNanos : waitNanos - Math.floorMod(fromNanos + waitNanos, beat);
    }

    int cursors() {
        return cursors.get();
    }

    void add(Session session) {
        sessions.add(session);
    }

    void remove(Session session) {
        sessions.remove(session);
    }

    void add(SessionCursor cursor) {
        cursors.incrementAndGet();
        watchersLike(cursor).add(cursor);
    }

    /** For one that was dismissed. */
    void addAgain(SessionCursor cursor) {
        watchersLike(cursor).add(cursor);
    }

    void remove(SessionCursor cursor) {
        cursors.decrementAndGet();
        watchersLike(cursor).remove(cursor);
    }

    private CursorsByHash watchersLike(SessionCursor cursor) {
        return cursor.isLive() ? live : looking;
    }
}
