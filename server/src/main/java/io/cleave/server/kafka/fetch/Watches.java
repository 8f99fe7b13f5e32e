package io.cleave.server.kafka.fetch;

import io.cleave.core.node.state.Broker;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.TopicStateResult;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Finds the readers of a topic that changed, from the node's thread. */
public final class Watches implements Broker.Watcher {
    private static final long BEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** For each so many sessions the beats come more often, so that no delivery waits behind a crowd of empty answers. */
    private static final int SESSIONS_PER_BEAT = 64;

    private final CursorsByHash looking = new CursorsByHash();
    private final CursorsByHash live = new CursorsByHash();

    private final Set<Session> sessions = ConcurrentHashMap.newKeySet();
    private final AtomicInteger cursors = new AtomicInteger();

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
