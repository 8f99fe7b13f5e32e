package io.cleave.server.kafka.common;

import io.cleave.core.table.Table;
import java.time.Duration;

/**
 * Bounds the time for which an unfinished hand-over is kept from clients that only ask. The table learns that it has
 * finished only from a commit, and a client that can't reach the source mustn't wait for the coordinator. Thread-safe.
 */
final class NewsDelay {
    static final Duration LONGEST = Duration.ofSeconds(2);

    private long ringVersion = -1;
    private long keptSinceNanos;

    /** Whether a client whose ring is at version {@code since} should be told of this table's. */
    boolean isDue(Table table, long since, long nowNanos) {
        return table.hasNewsSince(since) || (since < table.ringVersion() && hasKeptLongEnough(table, nowNanos));
    }

    private synchronized boolean hasKeptLongEnough(Table table, long nowNanos) {
        if (table.ringVersion() > ringVersion) {
            ringVersion = table.ringVersion();
            keptSinceNanos = nowNanos;
        }
        return nowNanos - keptSinceNanos >= LONGEST.toNanos();
    }
}
