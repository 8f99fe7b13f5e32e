package io.cleave.core.table;

import java.util.ArrayList;
import java.util.List;

/**
 * The intent record of a split. A move is a split with one child, and a merge is a move followed by a join.
 *
 * @param parent the partition being split; the ring lists it until cutover, and its children from then on
 * @param source the parent's owner: during INTENT it follows failovers
 * @param stalledMs time without progress, added up by every coordinator that has watched this split
 */
public record Split(
        long id,
        long parent,
        Incarnation source,
        Phase phase,
        List<Child> children,
        Terms terms,
        long stalledMs,
        Timeline timeline) {

    /** Who asks for the moves that even out the nodes' shares. No operator can go by this name. */
    public static final String REBALANCER = "(rebalancer)";

    public enum Kind {
        SPLIT,
        MOVE,
        MERGE,
        /** A move that no operator asked for. */
        REBALANCE
    }

    /**
     * What the operator asked for.
     *
     * @param topicsPerSecond the pace of the first copy, over all children; 0 is unlimited
     * @param held whether to wait before cutover until released
     * @param mergeWith the neighbour that the one child is joined to at the end, or {@link #NO_NEIGHBOUR}
     * @param key makes a repeated request start no second split; may be empty
     */
    public record Terms(int topicsPerSecond, boolean held, long mergeWith, String requestedBy, String key) {
        public static final long NO_NEIGHBOUR = -1;

        public boolean isMerge() {
            return mergeWith >= 0;
        }
    }

    /**
     * For people only: wall-clock times, 0 until reached, and how it ended.
     *
     * @param pauseMicros the longest time from a destination's asking for the seal until it served
     */
    public record Timeline(long intentAtMs, long cutoverAtMs, long endedAtMs, long pauseMicros, String ending) {}

    public Split {
        children = List.copyOf(children);
    }

    public Kind kind() {
        if (terms.requestedBy().equals(REBALANCER)) {
            return Kind.REBALANCE;
        }
        if (terms.isMerge()) {
            return Kind.MERGE;
        }
        return children.size() == 1 ? Kind.MOVE : Kind.SPLIT;
    }

    public boolean isPolicys() {
        return terms.requestedBy().equals(Policy.NAME);
    }

    boolean names(Incarnation incarnation) {
        return source.equals(incarnation)
                || children.stream()
                        .anyMatch(child -> child.destination().equals(incarnation)
                                || child.stagedIn().equals(incarnation));
    }

    /** The ids of its parent, its children, and the neighbour that a merge joins. */
    public List<Long> partitions() {
        List<Long> ids = new ArrayList<>(List.of(parent));
        children.forEach(child -> ids.add(child.partition()));
        if (terms.isMerge()) {
            ids.add(terms.mergeWith());
        }
        return ids;
    }

    public List<Child> moving() {
        return children.stream().filter(Child::moves).toList();
    }

    /** As they were counted when it was planned. */
    public long movingTopics() {
        return moving().stream().mapToLong(Child::topics).sum();
    }

    /** The part of the pace that a moving child gets. */
    public double shareOf(Child child) {
        return (child.topics() + 1.0) / (movingTopics() + moving().size());
    }

    /** The share of the moving topics that have been copied, from 0 to 1. */
    public double progress() {
        if (phase == Phase.CUTOVER || phase == Phase.DONE) {
            return 1;
        }
        long copied = moving().stream().mapToLong(Child::copied).sum();
        return Math.min(1, (double) copied / Math.max(1, movingTopics()));
    }
}
