package io.cleave.core.node.handover;

import io.cleave.core.Clock;
import io.cleave.core.node.recovery.Checkpointer;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Control;
import io.cleave.core.table.Split;
import java.time.Duration;
import java.util.List;

/**
 * Writes the ranges that are served already into our own log. No request waits for that, so it takes a small share of the thread
 * and of the log. But until it ends, an heir would have two logs to read.
 */
final class Rewriter {
    private static final int STEPS_IN_FLIGHT = 8;
    private static final int RESTS_PER_STEP = 3;

    /** While a split waits for it to end. */
    private static final int HURRIED_STEPS_IN_FLIGHT = 32;

    private static final int HURRIED_RESTS_PER_STEP = 1;

    /** An overloaded thread's turns are long, so it makes up for this much rest at once. It never rests for longer either. */
    private static final long LONGEST_REST_NANOS = Duration.ofMillis(10).toNanos();

    private final OwnerState state;
    private final Checkpointer checkpointer;
    private final Clock clock;
    private final long stepBytes;

    private boolean isAtWork;
    private long steps;
    private int stepsInFlight;
    private long restUntilNanos;

    Rewriter(OwnerState state, Checkpointer checkpointer, Clock clock, long stepBytes) {
        this.state = state;
        this.checkpointer = checkpointer;
        this.clock = clock;
        this.stepBytes = stepBytes;
    }

    /** Returns when to be called again, unless an entry becomes durable. */
    long step() {
        if (state.continuations.oldest().isEmpty()) {
            isAtWork = false;
            return Long.MAX_VALUE;
        }
        boolean isHurried = isAwaited();
        restUntilNanos = isAtWork ? Math.max(restUntilNanos, clock.nanos() - LONGEST_REST_NANOS) : clock.nanos();
        isAtWork = true;
        while (stepsInFlight < (isHurried ? HURRIED_STEPS_IN_FLIGHT : STEPS_IN_FLIGHT)
                && state.continuations.oldest().isPresent()) {
            long began = clock.nanos();
            if (began < restUntilNanos) {
                return restUntilNanos;
            }
            writeSome();
            long took = clock.nanos() - began;
            long rests = isHurried ? HURRIED_RESTS_PER_STEP : RESTS_PER_STEP;
            restUntilNanos += took + Math.min(rests * took, LONGEST_REST_NANOS);
        }
        return Long.MAX_VALUE;
    }

    private void writeSome() {
        if (state.log.isFull()) {
            checkpointer.cutEntry();
        }
        long until = state.log.bytesAdded() + stepBytes;
        // An heir may have hundreds of small partitions.
        while (state.log.bytesAdded() < until && state.continuations.oldest().isPresent()) {
            checkpointer.rewrite(state.continuations.oldest().orElseThrow(), until - state.log.bytesAdded());
        }
        steps++;
        stepsInFlight++;
        state.log.afterDurable(() -> stepsInFlight--);
    }

    /** Only a partition that has been rewritten is cut over. */
    private boolean isAwaited() {
        List<Split> splits = state.table().openSplits();
        return !splits.isEmpty()
                && state.continuations.all().stream()
                        .anyMatch(open -> splits.stream().anyMatch(split -> split.parent() == open.record.partition()));
    }

    List<Control.CopyProgress> progress() {
        return state.continuations.all().stream()
                .map(open -> new Control.CopyProgress(open.record.partition(), 0, steps, false, 0, 0, "", false, true))
                .toList();
    }
}
