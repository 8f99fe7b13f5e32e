package io.cleave.server.kafka.order;

import io.cleave.server.kafka.wire.Backlog;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Closes an evicted node's connections that have carried batches without sequence numbers. The network may still hold some, which
 * the node would store behind later ones once it has their partitions back. It owns nothing now, so a healthy client loses no send. Thread-safe.
 */
final class PlainSenders {
    private final Map<Long, Backlog> byConnection = new ConcurrentHashMap<>();

    /** For any connection that carries batches. */
    void add(long connection, Backlog backlog) {
        byConnection.put(connection, backlog);
    }

    void remove(long connection) {
        byConnection.remove(connection);
    }

    void closeAll() {
        byConnection.values().forEach(Backlog::closeIfLateBatchesDoHarm);
    }
}
