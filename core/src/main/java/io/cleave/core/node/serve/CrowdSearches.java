package io.cleave.core.node.serve;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Lets each topic's producers be searched for idle ones once a second. A search goes through thousands, and one request
 * can have 100,000 batches refused. Producers expire by whole minutes, so more searches would find nothing more.
 */
final class CrowdSearches {
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

    private Set<Long> searched = new HashSet<>();
    private long second;

    /**
     * Says whether the search was made and forgot anybody. Such a search doesn't count, because newcomers then take the room, and
     * only the next search begins to time their silence.
     */
    boolean searchIfDue(long topicHash, long nowNanos, BooleanSupplier search) {
        long now = Math.floorDiv(nowNanos, SECOND_NANOS);
        if (now != second) {
            second = now;
            searched = new HashSet<>();
        }
        boolean forgot = searched.add(topicHash) && search.getAsBoolean();
        if (forgot) {
            searched.remove(topicHash);
        }
        return forgot;
    }
}
