package io.cleave.core.node.feed;

import io.cleave.core.node.state.ServedSweep;
import io.cleave.core.topic.Topic;
import java.time.Duration;
import java.util.function.Consumer;

/** A {@link ServedSweep} that leaves most of the thread to appends, since it begins just when a hot range arrives. */
final class PacedSweep {
    private static final int TOPICS_PER_STEP = 256;
    private static final int RESTS_PER_STEP = 2;
    private static final long LEAST_REST_NANOS = Duration.ofMillis(1).toNanos() / 8;
    private static final long LONGEST_REST_NANOS = Duration.ofMillis(5).toNanos();

    private final FeedSite site;
    private final ServedSweep<Integer> sweep;
    private long dueAtNanos = Long.MIN_VALUE;

    PacedSweep(FeedSite site, Consumer<Topic> visitor) {
        this.site = site;
        sweep = new ServedSweep<>(site.state(), TOPICS_PER_STEP, visitor);
    }

    long dueAtNanos() {
        return dueAtNanos;
    }

    /** Returns whether there is more to do. */
    boolean step(int reason, long nowNanos) {
        long began = site.nanos();
        boolean hasSwept = sweep.step(reason, nowNanos);
        if (hasSwept) {
            long ended = site.nanos();
            dueAtNanos =
                    ended + Math.max(LEAST_REST_NANOS, Math.min(LONGEST_REST_NANOS, RESTS_PER_STEP * (ended - began)));
        }
        return hasSwept;
    }
}
