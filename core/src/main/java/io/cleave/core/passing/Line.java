package io.cleave.core.passing;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;

/** One connection's batches for one topic partition that can't simply go to this node. Only their oldest few are under way at a time. */
final class Line {
    final long hash;
    final Queue<Batch> waiting = new PriorityQueue<>();
    final List<Batch> underWay = new ArrayList<>();

    /** Whether it waits for the former owners. */
    boolean isHeld;

    /** From when no owner has taken its batches. */
    OptionalLong stuckSinceNanos = OptionalLong.empty();

    /** Whether it has been refused since the lane's last tick. */
    boolean rests;

    Line(long hash) {
        this.hash = hash;
    }

    Batch oldest() {
        return underWay.isEmpty() ? waiting.element() : underWay.get(0);
    }
}
