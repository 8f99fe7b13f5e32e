package io.cleave.server.kafka.clients;

import io.cleave.core.ring.HashRange;
import java.util.NavigableMap;
import java.util.TreeMap;

/** When one connection's batches without sequence numbers were last sent away to another owner, by hash. Thread-safe. */
public final class RefusedBatches {
    private static final int MOST = 1024;

    private final NavigableMap<Long, Long> atNanos = new TreeMap<>();

    /** Of those that there was no room for. They count for every range. */
    private long forgottenAtNanos = Long.MIN_VALUE;

    public synchronized void note(long hash, long nowNanos) {
        if (atNanos.size() == MOST) {
            atNanos.clear();
            forgottenAtNanos = nowNanos;
        }
        atNanos.put(hash, nowNanos);
    }

    public synchronized boolean hasOneSince(HashRange range, long nanos) {
        return forgottenAtNanos > nanos
                || atNanos.subMap(range.first(), true, range.last(), true).values().stream()
                        .anyMatch(at -> at > nanos);
    }
}
