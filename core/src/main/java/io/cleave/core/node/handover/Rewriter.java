package io.cleave.core.node.handover;

import io.cleave.core.Clock;
import io.cleave.core.node.recovery.Checkpointer;
import io.cleave.core.node.state.Continuations;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Control;
import java.time.Duration;
import java.util.List;

/**
 * Writes the ranges that are served already into our own log. No request waits for that, so it takes a small share of the thread
 * and of the log. But until it ends, an heir would have two logs to read.
 */
final class Rewriter {
    private static final int STEPS_IN_FLIGHT = 4;
    private static final int RESTS_PER_STEP = 3;
    private static final long LONGEST_REST_NANOS = Duration.ofMillis(10).toNanos();

    private final OwnerState state;
    private final Checkpointer checkpointer;
    private final Clock clock;
    private final long stepBytes;

    private long steps;
    private int stepsInFlight;
    private long restUntilNanos = Long.MIN_VALUE;

    Rewriter(OwnerState state, Checkpointer checkpointer, Clock clock, long stepBytes) {
        this.state = state;
        this.checkpointer = checkpointer;
        this.clock = clock;
        this.stepBytes = stepBytes;
    }

    /** Returns when to be called again, unless an entry becomes durable. */
    long step() {
        Continuations.Open open = state.continuations.oldest().orElse(null);
        if (open == null || stepsInFlight >= STEPS_IN_FLIGHT) {
            return Long.MAX_VALUE;
        }
        long began = clock.nanos();
        if (began >= restUntilNanos) {
            long until = state.log.bytesAdded() + stepBytes;
            // An heir may have hundreds of small partitions.
            for (;
                    open != null && state.log.bytesAdded() < until;
                    open = state.continuations.oldest().orElse(null)) {
                checkpointer.rewrite(open, until - state.log.bytesAdded());
            }
            steps++;
            stepsInFlight++;
            state.log.afterDurable(() -> stepsInFlight--);
            long now = clock.nanos();
            restUntilNanos = now + Math.min(RESTS_PER_STEP * (now - began), LONGEST_REST_NANOS);
        }
        return restUntilNanos;
    }

    List<Control.CopyProgress> progress() {
        return state.continuations.all().stream()
                .map(open -> new Control.CopyProgress(open.record.partition(), 0, steps, false, 0, 0, "", false, true))
                .toList();
    }
}
