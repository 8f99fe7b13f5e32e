package io.cleave.core.node.serve;

import io.cleave.core.lifecycle.Losses;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.node.state.ServedSweep;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.Topic;
import java.util.function.Consumer;

/**
 * Looks for the partitions 0 that have yet to act on the last of the {@link Losses}, or on the raise to the format level at
 * which their siblings hold their count.
 */
final class LossSweep {
    private static final int TOPICS_PER_STEP = 2048;

    private record Reason(long firstSettingsVersion, boolean wasRaised) {}

    private final OwnerState state;
    private final ServedSweep<Reason> sweep;
    private boolean sawFirstLevel;

    LossSweep(OwnerState state, Consumer<Topic> reconcile) {
        this.state = state;
        sweep = new ServedSweep<>(state, TOPICS_PER_STEP, topic -> {
            if (topic.partitioning().target() > 1) {
                reconcile.accept(topic);
            }
        });
    }

    /** Returns whether there is more to do at once. */
    boolean step(long nowNanos) {
        boolean isFirstLevel = state.table().formatLevel() < FormatLevel.SECOND;
        sawFirstLevel |= isFirstLevel && !state.partitions().isEmpty();
        boolean wasRaised = sawFirstLevel && !isFirstLevel;
        return (state.firstSettingsVersion() > 0 || wasRaised)
                && !state.log.isOutOfSpace()
                && sweep.step(new Reason(state.firstSettingsVersion(), wasRaised), nowNanos);
    }
}
