package io.cleave.core.table;

/**
 * One run of a node, from joining until eviction. It writes one log, and never reads its state back from it: whoever
 * comes next, the same node included, is an heir.
 *
 * @param joinedAt the table version that admitted it
 */
public record Incarnation(int node, long joinedAt) {
    public static final int MAX_NODE_ID = 0xffff;
    private static final int SLOT_SHIFT = 56;

    /** The owner of a freshly seeded partition. It has no log. */
    public static final Incarnation NONE = new Incarnation(-1, 0);

    public long logId() {
        return joinedAt << 16 | node;
    }

    /** The id of one of its partitions' logs, counted from 1. */
    public long logId(int slot) {
        return (long) slot << SLOT_SHIFT | logId();
    }

    public static int slotOf(long logId) {
        return (int) (logId >>> SLOT_SHIFT);
    }

    public static Incarnation ofLog(long logId) {
        return new Incarnation((int) (logId & MAX_NODE_ID), (logId & ((1L << SLOT_SHIFT) - 1)) >>> 16);
    }

    @Override
    public String toString() {
        return node + "@" + joinedAt;
    }
}
