package io.cleave.core.node.handover;

import io.cleave.core.Clock;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * How much of all its inheritances an heir may have on the way to its log. Writers are waiting, so that grows quickly. But on
 * a slow link too much would time out at the bookies and be sent again, and the heir would be evicted for its stalled log.
 */
final class RewriteWindow {
    private static final int FIRST_STEPS = 2;
    private static final int MOST_STEPS = 64;
    private static final int GROWTH = 3;
    private static final long QUICK_NANOS = Duration.ofMillis(100).toNanos();
    private static final long SLOW_NANOS = Duration.ofMillis(400).toNanos();

    final long stepBytes;
    private final Executor afterDurable;
    private final Clock clock;
    private long limitBytes;
    private long bytesInFlight;

    /** @param afterDurable runs a task once all that is in the log by now is durable */
    RewriteWindow(Executor afterDurable, Clock clock, long stepBytes) {
        this.afterDurable = afterDurable;
        this.clock = clock;
        this.stepBytes = stepBytes;
        limitBytes = FIRST_STEPS * stepBytes;
    }

    boolean isOpen() {
        return bytesInFlight < limitBytes;
    }

    void added(long bytes) {
        long addedAt = clock.nanos();
        bytesInFlight += bytes;
        afterDurable.execute(() -> {
            long tookNanos = clock.nanos() - addedAt;
            long change = tookNanos < QUICK_NANOS ? GROWTH * bytes : tookNanos < SLOW_NANOS ? bytes / 2 : -bytes;
            limitBytes = Math.max(stepBytes, Math.min(MOST_STEPS * stepBytes, limitBytes + change));
            bytesInFlight -= bytes;
        });
    }
}
