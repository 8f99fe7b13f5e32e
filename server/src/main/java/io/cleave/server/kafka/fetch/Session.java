package io.cleave.server.kafka.fetch;

import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The topics that a reader follows (KIP-227), and a queue of those that may have something for it. A poll works through
 * that queue alone, so quiet topics cost it nothing. A fetch without a session gets one that lasts as long as it does.
 */
final class Session {
    private static final int FEW_TOPICS = 256;

    private final int id;
    private final boolean live;
    private final boolean readsCommitted;
    private final Watches watches;
    private final Executor thread;
    private Map<PartitionRef, SessionCursor> cursors = new HashMap<>();
    private Queue<SessionCursor> due = new ArrayDeque<>();
    private int nextEpoch = 1;
    private boolean movesByItself;

    /** Since the collections were made. They never shrink, and no limit counts their empty room. */
    private int mostTopics;

    // These two are shared with other threads.
    private final AtomicReference<@Nullable SessionCursor> lastSignalled = new AtomicReference<>();
    private final AtomicReference<@Nullable Runnable> sleeper = new AtomicReference<>();

    Session(int id, boolean live, boolean readsCommitted, Watches watches, Executor thread) {
        this.readsCommitted = readsCommitted;
        this.id = id;
        this.live = live;
        this.watches = watches;
        this.thread = thread;
        watches.add(this);
    }

    int id() {
        return id;
    }

    /** Whether its reader takes records without being told where their topic ends, and so without a look. */
    boolean isLive() {
        return live;
    }

    /** Its reader understands {@link io.cleave.common.Tags#NEXT_OFFSET}. One that misses a response begins a new session. */
    void moveByItself() {
        movesByItself = true;
    }

    boolean movesByItself() {
        return movesByItself;
    }

    boolean readsCommitted() {
        return readsCommitted;
    }

    int size() {
        return cursors.size();
    }

    /** False if this isn't the epoch that comes next, which means that the client has missed a response. */
    boolean advanceTo(int epoch) {
        boolean next = epoch == nextEpoch;
        nextEpoch = nextEpoch == Integer.MAX_VALUE ? 1 : nextEpoch + 1;
        return next;
    }

    /** A response can't hold both names and ids, so a session keeps to one or the other. */
    boolean suits(boolean byId) {
        return cursors.isEmpty() || cursors.keySet().iterator().next().hasName() != byId;
    }

    boolean follows(PartitionRef partition) {
        return cursors.containsKey(partition);
    }

    void follow(PartitionRef partition, long offset, int maxBytes) {
        SessionCursor cursor = cursors.get(partition);
        if (cursor == null) {
            cursor = new SessionCursor(this, partition);
            cursors.put(partition, cursor);
            watches.add(cursor);
            mostTopics = Math.max(mostTopics, cursors.size());
        }
        cursor.moveTo(offset, maxBytes);
        enqueue(cursor);
    }

    void forget(PartitionRef partition) {
        SessionCursor cursor = cursors.remove(partition);
        if (cursor != null) {
            cursor.forget();
            watches.remove(cursor);
        }
        if (mostTopics > Math.max(FEW_TOPICS, 2 * cursors.size())) {
            mostTopics = cursors.size();
            cursors = new HashMap<>(cursors);
            due.removeIf(each -> !each.equals(cursors.get(each.partition())));
            due = new ArrayDeque<>(due);
        }
    }

    void close() {
        cursors.values().forEach(SessionCursor::forget);
        cursors.values().forEach(watches::remove);
        cursors.clear();
        watches.remove(this);
    }

    void enqueue(SessionCursor cursor) {
        if (cursor.enqueue()) {
            due.add(cursor);
        }
    }

    /** The topics that have waited longest for their turn. */
    List<SessionCursor> takeDue(int limit) {
        watches.finishTelling();
        takeSignals();
        List<SessionCursor> taken = new ArrayList<>();
        while (taken.size() < limit && !due.isEmpty()) {
            SessionCursor cursor = due.remove();
            if (cursor.dequeue()) {
                taken.add(cursor);
            }
        }
        return taken;
    }

    /** In the order in which they came. */
    private void takeSignals() {
        SessionCursor first = null;
        for (SessionCursor cursor = lastSignalled.getAndSet(null); cursor != null; ) {
            SessionCursor earlier = cursor.nextSignalled;
            cursor.nextSignalled = first;
            first = cursor;
            cursor = earlier;
        }
        while (first != null) {
            SessionCursor cursor = first;
            first = cursor.nextSignalled;
            cursor.nextSignalled = null;
            cursor.takeNews();
            enqueue(cursor);
        }
    }

    /** It may say so wrongly. */
    boolean mayHaveDue() {
        return lastSignalled.get() != null || !due.isEmpty();
    }

    /** Whether {@link #takeDue} left any behind. */
    boolean hasMoreDue() {
        return !due.isEmpty();
    }

    /** The next look at a followed topic is reported, even if it finds the end that was reported last. */
    void reportAgain(PartitionRef partition) {
        Objects.requireNonNull(cursors.get(partition)).reportAgain();
    }

    List<SessionCursor> anyTopic() {
        return cursors.isEmpty()
                ? List.of()
                : List.of(cursors.values().iterator().next());
    }

    /** Calls {@code wake} once, on any thread, when something may be due. */
    void sleep(Runnable wake) {
        sleeper.set(wake);
        if (lastSignalled.get() != null) {
            wake();
        }
    }

    void wake() {
        Runnable wake = sleeper.getAndSet(null);
        if (wake != null) {
            wake.run();
        }
    }

    /**
     * From any thread, for a cursor that was waiting.
     *
     * @param sleepers gets its poll if that is asleep, and the caller must then run it
     */
    void signal(SessionCursor cursor, List<Runnable> sleepers) {
        do {
            cursor.nextSignalled = lastSignalled.get();
        } while (!lastSignalled.compareAndSet(cursor.nextSignalled, cursor));
        Runnable wake = sleeper.get() == null ? null : sleeper.getAndSet(null);
        if (wake != null) {
            sleepers.add(wake);
        }
    }

    /** From the node's thread, which has no time to go through the topics. */
    void left(HashRange range) {
        onItsThread(() -> {
            for (SessionCursor cursor : cursors.values()) {
                if (range.contains(cursor.hash())) {
                    cursor.needLook();
                    enqueue(cursor);
                }
            }
            wake();
        });
    }

    void onItsThread(Runnable task) {
        try {
            thread.execute(task);
        } catch (RejectedExecutionException e) {
            // The front has stopped, and so has this session's reader.
        }
    }
}
