package io.cleave.core.node.serve;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Lets each topic's producers be searched for idle ones once a second. A search goes through up to 10,000, and one request
 * can have 100,000 batches refused. Producers expire by whole minutes, so more searches would find nothing more.
 */
final class CrowdSearches {
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

    private Set<Long> searched = new HashSet<>();
    private long second;

    boolean isDue(long topicHash, long nowNanos) {
        long now = Math.floorDiv(nowNanos, SECOND_NANOS);
        if (now != second) {
            second = now;
            searched = new HashSet<>();
        }
        return searched.add(topicHash);
    }
}
