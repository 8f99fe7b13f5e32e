package io.cleave.server.kafka.fetch;

import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.TopicStateResult;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The cursors that follow one hash, and its news. The node's thread notes a change here once, however many they are. Only those that
 * wait are then told, and each waits again when its session has taken the news. So sessions that don't poll cost nothing.
 */
final class TopicReaders {
    /** The topic as it durably stood. */
    record Shown(int number, PartitionRef topic, TopicStateResult result) {}

    /** Whether it is in the queue of those whose cursors are yet to be told. */
    final AtomicBoolean isQueued = new AtomicBoolean();

    /** Changed only under the lock of its place in {@link CursorsByHash}. */
    private volatile int count;

    private final AtomicReference<@Nullable Shown> shown = new AtomicReference<>();
    private volatile @Nullable SessionCursor firstWaiting;

    // Only the node's thread writes these two.
    private volatile int changes;
    private int timesShown;

    int count() {
        return count;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate")
    void join(SessionCursor cursor) {
        count++;
        cursor.joined(this, shown.get());
        await(cursor);
    }

    /** Returns whether any are left. */
    @SuppressWarnings("NonAtomicVolatileUpdate")
    synchronized boolean leave(SessionCursor cursor) {
        if (cursor.isWaiting) {
            unlink(cursor);
        }
        return --count > 0;
    }

    /** From the node's thread: every cursor needs a look. */
    @SuppressWarnings("NonAtomicVolatileUpdate")
    void changed() {
        changes++;
    }

    int changes() {
        return changes;
    }

    /** From the node's thread. What it replaces may have been news of another topic with the same hash, which then takes a look. */
    void show(PartitionRef topic, TopicStateResult result) {
        Shown before = shown.get();
        if (before != null && !before.topic.equals(topic)) {
            changed();
        }
        shown.set(new Shown(++timesShown, topic, result));
    }

    /** For a cursor that {@linkplain #await waits} already, so that it is told of whatever comes later. */
    @Nullable
    Shown takeShown() {
        Shown newest = shown.get();
        if (newest != null && count == 1) {
            // Most topics have one reader, and a view takes more memory than a cursor.
            shown.compareAndSet(newest, null);
        }
        return newest;
    }

    /** Any one of them, or null. */
    @Nullable
    SessionCursor waiting() {
        return firstWaiting;
    }

    synchronized void await(SessionCursor cursor) {
        SessionCursor first = firstWaiting;
        cursor.isWaiting = true;
        cursor.previousWaiting = null;
        cursor.nextWaiting = first;
        if (first != null) {
            first.previousWaiting = cursor;
        }
        firstWaiting = cursor;
    }

    /** @param sleepers gets the polls that the caller must wake */
    synchronized void tell(List<Runnable> sleepers) {
        SessionCursor cursor = firstWaiting;
        firstWaiting = null;
        while (cursor != null) {
            SessionCursor next = cursor.nextWaiting;
            cursor.isWaiting = false;
            cursor.previousWaiting = null;
            cursor.nextWaiting = null;
            cursor.session().signal(cursor, sleepers);
            cursor = next;
        }
    }

    private void unlink(SessionCursor cursor) {
        if (cursor.previousWaiting == null) {
            firstWaiting = cursor.nextWaiting;
        } else {
            cursor.previousWaiting.nextWaiting = cursor.nextWaiting;
        }
        if (cursor.nextWaiting != null) {
            cursor.nextWaiting.previousWaiting = cursor.previousWaiting;
        }
        cursor.isWaiting = false;
        cursor.previousWaiting = null;
        cursor.nextWaiting = null;
    }
}
