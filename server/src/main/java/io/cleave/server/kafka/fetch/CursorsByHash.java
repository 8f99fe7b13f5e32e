package io.cleave.server.kafka.fetch;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** The cursors that are told when a partition changes. The node's thread tells a few itself, and leaves a crowd to the readers' threads. */
final class CursorsByHash {
    static final int FEW = 4;

    private final ConcurrentHashMap<Long, TopicReaders> byHash = new ConcurrentHashMap<>();

    /** A crowd stays here until all of its cursors know. */
    private final Queue<TopicReaders> untold = new ConcurrentLinkedQueue<>();

    @Nullable
    TopicReaders of(long hash) {
        return byHash.get(hash);
    }

    boolean hasSeveral(long hash) {
        TopicReaders readers = byHash.get(hash);
        return readers != null && readers.count() > 1;
    }

    void add(SessionCursor cursor) {
        byHash.compute(cursor.hash(), (hash, found) -> {
            TopicReaders readers = found == null ? new TopicReaders() : found;
            readers.join(cursor);
            return readers;
        });
    }

    void remove(SessionCursor cursor) {
        byHash.computeIfPresent(cursor.hash(), (hash, readers) -> readers.leave(cursor) ? readers : null);
    }

    /**
     * From the node's thread, once it has noted the news.
     *
     * @param afterwards gets what the caller must run, which it may put off until it has noted all
     */
    void tell(TopicReaders readers, List<Runnable> afterwards) {
        SessionCursor waiting = readers.waiting();
        if (waiting == null) {
            return;
        }
        if (readers.count() <= FEW) {
            readers.tell(afterwards);
        } else if (!readers.isQueued.getAndSet(true)) {
            untold.add(readers);
            // Whoever tells an earlier one goes on to the end of the queue.
            if (readers.equals(untold.peek())) {
                afterwards.add(() -> waiting.session().onItsThread(this::finishTelling));
            }
        }
    }

    /** From readers' threads. When it returns, every cursor knows of the changes that were noted before the call. */
    void finishTelling() {
        if (untold.isEmpty()) {
            return;
        }
        List<Runnable> sleepers = new ArrayList<>();
        synchronized (untold) {
            for (TopicReaders crowd = untold.peek(); crowd != null; crowd = untold.peek()) {
                crowd.isQueued.set(false);
                crowd.tell(sleepers);
                untold.remove();
            }
        }
        sleepers.forEach(Runnable::run);
    }
}
