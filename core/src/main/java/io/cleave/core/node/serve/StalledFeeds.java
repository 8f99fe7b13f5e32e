package io.cleave.core.node.serve;

import io.cleave.core.archive.Archive;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.table.Retention;
import io.cleave.core.topic.CarrierCursor;
import io.cleave.core.topic.Topic;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The partitions of feeds whose receipts have been out for so long that expiry might overtake them. An heir learns from the records
 * beyond the cursor which offers are repeats, so such a partition is kept until its cursor has caught up.
 */
public final class StalledFeeds {
    /** A size limit can take records of any age. */
    private static final Duration PATIENCE_UNDER_A_SIZE_LIMIT = Duration.ofMinutes(1);

    /** Earlier owners may have waited for any length of time. */
    private static final Duration PATIENCE_OF_AN_HEIR = Duration.ofMinutes(3);

    private static final Duration LEAST_PATIENCE = Duration.ofMillis(250);

    /** The cursor has yet to reach what was the end at that time. */
    private record Wait(Topic feed, long end, long sinceNanos, boolean isLong, boolean isInherited) {}

    private final OwnerState state;
    private final Map<Long, Wait> waits = new HashMap<>();

    StalledFeeds(OwnerState state) {
        this.state = state;
    }

    boolean include(Topic topic) {
        Wait wait = waitOf(topic);
        return wait != null && wait.isLong();
    }

    public void lookAt(Topic topic, long nowNanos) {
        CarrierCursor cursor = topic.cursor();
        if (cursor == null || !topic.settings().isFeed()) {
            return;
        }
        Wait wait = waitOf(topic);
        if (cursor.deliveredTo() >= topic.end()) {
            waits.put(topic.hash(), new Wait(topic, topic.end(), nowNanos, false, false));
        } else if (wait == null) {
            // An earlier owner may have kept it for this reason.
            Archive archive = topic.archive();
            waits.put(
                    topic.hash(),
                    new Wait(topic, topic.end(), nowNanos, archive != null && !archive.hasLapsed(), true));
        } else {
            long waitedNanos = nowNanos - wait.sinceNanos();
            boolean hasBeenLong = waitedNanos >= patience().toNanos()
                    || (wait.isInherited() && waitedNanos >= PATIENCE_OF_AN_HEIR.toNanos());
            waits.put(
                    topic.hash(),
                    cursor.deliveredTo() >= wait.end()
                            ? new Wait(topic, topic.end(), nowNanos, wait.isLong() && hasBeenLong, false)
                            : new Wait(
                                    topic,
                                    wait.end(),
                                    wait.sinceNanos(),
                                    wait.isLong() || hasBeenLong,
                                    wait.isInherited()));
        }
    }

    public void forgetThoseThatLeft() {
        waits.values()
                .removeIf(wait -> !wait.feed().equals(state.served(wait.feed().hash())));
    }

    private @Nullable Wait waitOf(Topic topic) {
        Wait wait = waits.isEmpty() ? null : waits.get(topic.hash());
        return wait != null && wait.feed().equals(topic) ? wait : null;
    }

    private Duration patience() {
        Retention retention = state.table().logRetention();
        Duration byAge = Collections.max(List.of(LEAST_PATIENCE, retention.longestGrain()));
        return retention.limitsSize() ? Collections.min(List.of(byAge, PATIENCE_UNDER_A_SIZE_LIMIT)) : byAge;
    }
}
