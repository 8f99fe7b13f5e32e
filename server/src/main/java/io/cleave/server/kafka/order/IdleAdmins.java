package io.cleave.server.kafka.order;

import io.cleave.server.kafka.wire.Retirable;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Closes librdkafka's admin connections once their next change could be refused. That drops a late request as surely as a
 * refusal does, while a healthy client connects again and has nothing to report. Thread-safe.
 */
final class IdleAdmins {
    private static final int MAX_TOPICS = 64;

    private static final class Admin {
        final long connection;
        final long client;
        final Retirable socket;

        /** The first few that it has changed. */
        final LongSet topics = new LongOpenHashSet(1);

        Admin(long connection, long client, Retirable socket) {
            this.connection = connection;
            this.client = client;
            this.socket = socket;
        }
    }

    private final Map<Long, Admin> byConnection = new HashMap<>();

    /** Only those that have changed a topic. */
    private final Map<Long, Set<Admin>> byClient = new HashMap<>();

    synchronized void add(long connection, long client, Retirable socket) {
        byConnection.put(connection, new Admin(connection, client, socket));
    }

    synchronized void remove(long connection) {
        Admin admin = byConnection.remove(connection);
        if (admin != null) {
            byClient.computeIfPresent(admin.client, (client, all) -> all.remove(admin) && all.isEmpty() ? null : all);
        }
    }

    synchronized void retireAll() {
        byConnection.values().forEach(admin -> admin.socket.retireNow());
    }

    synchronized void retireThoseThatChangeTopics() {
        byClient.values().forEach(all -> all.forEach(admin -> admin.socket.retireNow()));
    }

    /** Whether a change over that connection is of any interest here. */
    synchronized boolean mayConcern(long connection, long client) {
        return byConnection.containsKey(connection) || byClient.containsKey(client);
    }

    synchronized void changed(long connection, LongList topics) {
        Admin admin = byConnection.get(connection);
        if (admin != null && !topics.isEmpty()) {
            byClient.computeIfAbsent(admin.client, client -> new HashSet<>()).add(admin);
            for (int i = 0; i < topics.size() && admin.topics.size() < MAX_TOPICS; i++) {
                admin.topics.add(topics.getLong(i));
            }
        }
    }

    /** Closing can meet a request on its way, so a connection that is busy with other topics is left until it is quiet. */
    synchronized void overtake(long connection, long client, LongList topics) {
        for (Admin older : byClient.getOrDefault(client, Set.of())) {
            if (older.connection >= connection) {
                continue;
            }
            if (topics.longStream().anyMatch(older.topics::contains)) {
                older.socket.retireNow();
            } else {
                older.socket.retireWhenQuiet();
            }
        }
    }
}
