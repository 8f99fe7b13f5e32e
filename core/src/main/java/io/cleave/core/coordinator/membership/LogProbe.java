package io.cleave.core.coordinator.membership;

import io.cleave.core.Bugs;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.log.LogEnds;
import java.util.concurrent.Executor;

/**
 * Asks a silent node's bookies, again and again, whether its log still grows. They are witnesses that don't depend on
 * the path that heartbeats take, and a coordinator that is itself cut off gets no answer from them.
 */
final class LogProbe {
    private static final long INTERVAL_MS = 20;

    private final TermClock time;
    private final LogEnds logs;
    private final Executor thread;
    private final long logId;
    private boolean asking;
    private long askedAt = -INTERVAL_MS;
    private long entries;
    private long grewAt;
    private long stillForMs;

    LogProbe(TermClock time, LogEnds logs, Executor thread, long logId) {
        this.time = time;
        this.logs = logs;
        this.thread = thread;
        this.logId = logId;
    }

    void tick() {
        if (!asking && time.since(askedAt) >= INTERVAL_MS) {
            asking = true;
            askedAt = time.now();
            var unused = logs.knownDurable(logId)
                    .whenComplete(Bugs.guarded(
                            (durable, failure) -> thread.execute(() -> answered(failure == null ? durable : 0))));
        }
    }

    /** For how long the log is known not to have grown. */
    long stillForMs() {
        return stillForMs;
    }

    /** @param durable 0 if no bookie answered */
    private void answered(long durable) {
        asking = false;
        if (durable > entries) {
            entries = durable;
            grewAt = time.now();
            stillForMs = 0;
        } else if (durable > 0) {
            stillForMs = askedAt - grewAt;
        }
    }
}
