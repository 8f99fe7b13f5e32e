package io.cleave.server.kafka.fetch;

import io.cleave.core.node.state.Broker;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.server.util.AllowedCores;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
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

    /** For the {@link RecentBatches}: some seconds of as many appends as one thread can deliver to a few hundred readers. */
    private static final long RECENT_BYTES =
            Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 64);

    final RecentBatches recent = new RecentBatches(RECENT_BYTES);
    private final CursorsByHash looking = new CursorsByHash();
    private final CursorsByHash live = new CursorsByHash();

    private final Set<Session> sessions = ConcurrentHashMap.newKeySet();
    private final Map<EventExecutor, LiveTurns> turns = new ConcurrentHashMap<>();
    private final AtomicInteger cursors = new AtomicInteger();
    private volatile OptionalLong rangeArrivedAtNanos = OptionalLong.empty();

    /** Only for the node's thread. */
    private final List<Runnable> afterwards = new ArrayList<>();

    @Override
    public boolean changed(long hash) {
        TopicReaders readers = looking.of(hash);
        if (readers != null) {
            readers.changed();
            looking.tell(readers, afterwards);
            runAfterwards();
        }
        return live.of(hash) != null;
    }

    /** A topic's only reader would just have them copied once more. */
    @Override
    public void appended(Topic topic, long offset, Append stored) {
        long hash = topic.hash();
        if (cursors.get() > 0 && (live.hasSeveral(hash) || looking.hasSeveral(hash))) {
            recent.add(hash, topic.ref().life(), offset, stored.records(), stored.batch(), System.nanoTime());
        }
    }

    /** Wakes nobody until all is shown, so that one response carries the whole entry. */
    @Override
    public void durable(Map<PartitionRef, TopicStateResult> topics) {
        topics.forEach((topic, result) -> {
            TopicReaders readers = live.of(topic.hash());
            if (readers != null) {
                readers.show(topic, result);
                live.tell(readers, afterwards);
            }
        });
        runAfterwards();
    }

    private void runAfterwards() {
        if (!afterwards.isEmpty()) {
            Runnable[] tasks = afterwards.toArray(Runnable[]::new);
            afterwards.clear();
            for (Runnable task : tasks) {
                task.run();
            }
        }
    }

    @Override
    public void left(HashRange range) {
        recent.forget(range);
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
    void finishTelling() {
        looking.finishTelling();
        live.finishTelling();
    }

    /**
     * Shortens a live reader's wait so that it ends on a beat. Most polls of a quiet node end with nothing to tell, and those that
     * end together wake each thread once.
     */
    long alignedWait(long fromNanos, long waitNanos) {
        long beat = BEAT_NANOS / (1 + sessions.size() / SESSIONS_PER_BEAT);
        return waitNanos < 4 * beat ? waitNanos : waitNanos - Math.floorMod(fromNanos + waitNanos, beat);
    }

    LiveTurns turnsOn(EventExecutor thread) {
        return turns.computeIfAbsent(thread, first -> {
            AllowedCores cores = new AllowedCores();
            return new LiveTurns(thread, System::nanoTime, now -> (double) turns.size() / cores.at(now));
        });
    }

    int sessions() {
        return sessions.size();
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

    void remove(SessionCursor cursor) {
        cursors.decrementAndGet();
        watchersLike(cursor).remove(cursor);
    }

    private CursorsByHash watchersLike(SessionCursor cursor) {
        return cursor.isLive() ? live : looking;
    }
}
