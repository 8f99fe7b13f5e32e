package io.cleave.server.kafka.fetch;

import io.cleave.core.node.Broker;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.topic.Sighting;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Finds the readers of a topic that changed, from the node's thread, without a lock. */
public final class Watches implements Broker.Watcher {
    private static final Cursor[] NOBODY = {};

    /** The arrays are replaced, never changed. */
    private final ConcurrentHashMap<Long, Cursor[]> byHash = new ConcurrentHashMap<>();

    private final Set<Session> sessions = ConcurrentHashMap.newKeySet();
    private final AtomicInteger cursors = new AtomicInteger();

    @Override
    public boolean changed(long hash) {
        boolean live = false;
        for (Cursor cursor : byHash.getOrDefault(hash, NOBODY)) {
            if (cursor.isLive()) {
                live = true;
            } else {
                cursor.signal();
                cursor.session().wake();
            }
        }
        return live;
    }

    /** Wakes nobody until all is shown, so that one response carries the whole entry. */
    @Override
    public void durable(Map<String, Sighting> topics) {
        Set<Session> concerned = new HashSet<>();
        topics.forEach((topic, sighting) -> {
            for (Cursor cursor : byHash.getOrDefault(TopicNames.hash(topic), NOBODY)) {
                if (cursor.isLive() && cursor.topic().equals(topic)) {
                    cursor.show(sighting);
                    concerned.add(cursor.session());
                }
            }
        });
        concerned.forEach(Session::wake);
    }

    @Override
    public void left(HashRange range) {
        sessions.forEach(session -> session.left(range));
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

    void add(Cursor cursor) {
        cursors.incrementAndGet();
        byHash.merge(cursor.hash(), new Cursor[] {cursor}, (readers, added) -> {
            Cursor[] more = Arrays.copyOf(readers, readers.length + 1);
            more[readers.length] = cursor;
            return more;
        });
    }

    void remove(Cursor cursor) {
        cursors.decrementAndGet();
        byHash.computeIfPresent(
                cursor.hash(),
                (hash, readers) -> readers.length == 1
                        ? null
                        : Arrays.stream(readers)
                                .filter(other -> other != cursor)
                                .toArray(Cursor[]::new));
    }
}
