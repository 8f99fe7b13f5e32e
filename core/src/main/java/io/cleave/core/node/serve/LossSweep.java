package io.cleave.core.node.serve;

import io.cleave.core.lifecycle.Losses;
import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.Topic;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Goes once through each range that is served here, for the partitions 0 that have yet to act on the last of the {@link Losses}, or
 * on the raise to the format level at which their siblings hold their count.
 */
final class LossSweep {
    private static final int TOPICS_PER_STEP = 2048;
    private static final long LOOK_EVERY_NANOS = 10_000_000;

    private record Pass(HashRange range, long servingEpoch, long firstSettingsVersion, boolean wasRaised) {}

    private final OwnerState state;
    private final Consumer<Topic> reconcile;
    private final Set<Pass> finished = new HashSet<>();
    private @Nullable Pass current;
    private boolean sawFirstLevel;
    private long nextHash;
    private long lookAtNanos = Long.MIN_VALUE;

    LossSweep(OwnerState state, Consumer<Topic> reconcile) {
        this.state = state;
        this.reconcile = reconcile;
    }

    /** Returns whether there is more to do at once. Heartbeats wake the node often enough for it to notice a new range. */
    boolean step(long nowNanos) {
        boolean isFirstLevel = state.table().formatLevel() < FormatLevel.SECOND;
        sawFirstLevel |= isFirstLevel && !state.partitions().isEmpty();
        boolean wasRaised = sawFirstLevel && !isFirstLevel;
        if ((state.firstSettingsVersion() == 0 && !wasRaised) || nowNanos < lookAtNanos || state.log.isOutOfSpace()) {
            return false;
        }
        List<Pass> due = state.partitions().stream()
                .filter(LocalPartition::isServing)
                .map(local -> new Pass(
                        local.partition().range(), local.servingEpoch(), state.firstSettingsVersion(), wasRaised))
                .toList();
        Pass pass = due.stream()
                .filter(each -> !finished.contains(each))
                .findFirst()
                .orElse(null);
        if (pass == null) {
            if (finished.size() > due.size()) {
                finished.retainAll(new HashSet<>(due));
            }
            lookAtNanos = nowNanos + LOOK_EVERY_NANOS;
            return false;
        }
        if (!pass.equals(current)) {
            current = pass;
            nextHash = pass.range().first();
        }
        sweep(pass);
        return true;
    }

    private void sweep(Pass pass) {
        List<Topic> found = new ArrayList<>();
        int[] visited = {0};
        long through = state.topics.scan(new HashRange(nextHash, pass.range().last()), 0, (item, stamp) -> {
            if (item instanceof Topic topic && topic.partitioning().target() > 1) {
                found.add(topic);
            }
            return ++visited[0] < TOPICS_PER_STEP;
        });
        found.forEach(reconcile);
        nextHash = through + 1;
        if (through == pass.range().last()) {
            finished.add(pass);
            current = null;
        }
    }
}
