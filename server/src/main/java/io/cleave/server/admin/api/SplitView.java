package io.cleave.server.admin.api;

import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import java.util.List;
import java.util.Objects;

/**
 * A split, move or merge.
 *
 * @param progress the share of the moving topics that have been copied, from 0 to 1
 * @param intentAtMs wall-clock time, like the next two, which are 0 until reached
 * @param pauseMicros the longest that a child's appends were held during the hand-over
 * @param notes what the planner wants the operator to know; only in the answer to a start
 * @param heaviestTopics and groups, of the parent; likewise
 */
public record SplitView(
        long id,
        Split.Kind kind,
        Phase phase,
        long parent,
        int source,
        List<ChildView> children,
        double progress,
        int topicsPerSecond,
        boolean held,
        String requestedBy,
        String key,
        long stalledMs,
        long intentAtMs,
        long cutoverAtMs,
        long endedAtMs,
        long pauseMicros,
        String ending,
        List<String> notes,
        List<NamedLoadView> heaviestTopics) {
    public SplitView {
        heaviestTopics = Objects.requireNonNullElse(heaviestTopics, List.of());
    }

    /** {@code node} is where it will be served: the source, unless it moves. {@code load} has more than the appends only in the answer to a start. */
    public record ChildView(
            long partition,
            String first,
            String last,
            boolean moves,
            int node,
            long topics,
            long copied,
            double appendsPerSecond,
            LoadView load) {
        public ChildView {
            load = Objects.requireNonNullElse(load, LoadView.NONE);
        }
    }
}
