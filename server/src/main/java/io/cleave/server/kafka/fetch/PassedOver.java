package io.cleave.server.kafka.fetch;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The topics that a connection's last fetches without a session had no room for. The next such fetch has new cursors, which would
 * otherwise never become overdue. It keeps those that have waited longest, and among equals those with the least to read.
 */
final class PassedOver {
    private static final int MOST_TOPICS = 128;

    private record Wait(long sinceNanos, boolean starved) {}

    private Map<Long, Wait> byHash = new HashMap<>();

    void remind(List<PollResult> backlogs) {
        if (byHash.isEmpty()) {
            return;
        }
        for (PollResult topic : backlogs) {
            Wait wait = byHash.get(topic.cursor().hash());
            if (wait != null) {
                topic.cursor().wasPassedOver(wait.sinceNanos(), wait.starved());
            }
        }
    }

    /** For topics that have been reported. */
    void note(Collection<PollResult> backlogs) {
        Map<Long, Wait> waits = new HashMap<>();
        backlogs.stream()
                .filter(topic -> topic.cursor().isPassedOver())
                .sorted(Comparator.<PollResult>comparingLong(
                                topic -> topic.cursor().passedOverAtNanos())
                        .thenComparingLong(PollResult::backlog))
                .limit(MOST_TOPICS)
                .map(PollResult::cursor)
                .forEach(cursor -> waits.put(cursor.hash(), new Wait(cursor.passedOverAtNanos(), cursor.isStarved())));
        // librdkafka leaves partitions out of a fetch while its queue is full.
        backlogs.forEach(topic -> byHash.remove(topic.cursor().hash()));
        byHash.entrySet().stream()
                .limit(MOST_TOPICS - waits.size())
                .forEach(left -> waits.put(left.getKey(), left.getValue()));
        byHash = waits;
    }
}
