package io.cleave.core.node.state;

import io.cleave.core.ring.HashRange;
import io.cleave.core.topic.Topic;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Goes once through the topics of each range that is served here, in each of its tenures, and again for each new reason. */
public final class ServedSweep<R> {
    private static final long LOOK_EVERY_NANOS = 10_000_000;

    private record Pass<R>(HashRange range, long servingEpoch, R reason) {
        /** A split leaves its source's children in their tenure. */
        boolean covers(Pass<R> other) {
            return servingEpoch == other.servingEpoch
                    && reason.equals(other.reason)
                    && range.contains(other.range.first())
                    && range.contains(other.range.last());
        }
    }

    private final OwnerState state;
    private final int topicsPerStep;
    private final Consumer<Topic> visitor;
    private final Set<Pass<R>> finished = new HashSet<>();
    private @Nullable Pass<R> current;
    private long nextHash;
    private long lookAtNanos = Long.MIN_VALUE;

    public ServedSweep(OwnerState state, int topicsPerStep, Consumer<Topic> visitor) {
        this.state = state;
        this.topicsPerStep = topicsPerStep;
        this.visitor = visitor;
    }

    /** Returns whether there is more to do at once. Heartbeats wake the node often enough for it to notice a new range. */
    public boolean step(R reason, long nowNanos) {
        if (nowNanos < lookAtNanos) {
            return false;
        }
        List<Pass<R>> due = state.partitions().stream()
                .filter(LocalPartition::isServing)
                .map(local -> new Pass<>(local.partition().range(), local.servingEpoch(), reason))
                .toList();
        Pass<R> pass =
                due.stream().filter(each -> !isFinished(each)).findFirst().orElse(null);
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

    private boolean isFinished(Pass<R> pass) {
        if (!finished.contains(pass) && finished.stream().anyMatch(earlier -> earlier.covers(pass))) {
            finished.add(pass);
        }
        return finished.contains(pass);
    }

    private void sweep(Pass<R> pass) {
        List<Topic> found = new ArrayList<>();
        int[] visited = {0};
        long through = state.topics.scan(new HashRange(nextHash, pass.range().last()), 0, (item, stamp) -> {
            if (item instanceof Topic topic && !topic.isDeleted()) {
                found.add(topic);
            }
            return ++visited[0] < topicsPerStep;
        });
        found.forEach(visitor);
        nextHash = through + 1;
        if (through == pass.range().last()) {
            finished.add(pass);
            current = null;
        }
    }
}
