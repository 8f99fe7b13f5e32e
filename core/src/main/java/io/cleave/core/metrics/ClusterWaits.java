package io.cleave.core.metrics;

import java.util.List;
import java.util.stream.Collectors;

/**
 * Where appends have waited in about the last second, and who is the cause.
 *
 * @param usual the median node's time for each stage
 * @param culprits the worst first
 */
public record ClusterWaits(Stages usual, List<Culprit> culprits, List<OfNode> nodes) {
    public static final ClusterWaits UNKNOWN = new ClusterWaits(Stages.UNKNOWN, List.of(), List.of());

    public enum Cause {
        CPU("its threads wait to be run"),
        DISK("its disk syncs slowly"),
        NETWORK("its messages are slow"),
        SILENCE("it doesn't answer");

        private final String words;

        Cause(String words) {
            this.words = words;
        }

        public String words() {
            return words;
        }
    }

    /**
     * Nodes of one machine that are slow for one reason.
     *
     * @param wholeMachine whether at least half of its nodes are slow, in which case the others are avoided too
     * @param waitMicros what the worst of them takes, by the measure that shows the cause
     * @param usualMicros what the median node takes by that measure
     */
    public record Culprit(
            String machine,
            List<Integer> nodes,
            boolean wholeMachine,
            Cause cause,
            long waitMicros,
            long usualMicros,
            long forMs) {
        /** For an operator. */
        public String describe() {
            String ids = nodes.stream().map(String::valueOf).collect(Collectors.joining(", "));
            return "%s %s on machine %s: %s"
                    .formatted(nodes.size() == 1 ? "node" : "nodes", ids, machine, cause.words());
        }
    }

    /** @param seenMicros how much longer others wait for it than for the quickest node that they use; 0 if nobody uses it */
    public record OfNode(int id, String machine, Stages stages, long seenMicros) {}
}
