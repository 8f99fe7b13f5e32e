package io.cleave.core.table;

/**
 * One run of a node, from joining until eviction. It writes one log, and never reads its state back from it: whoever
 * comes next, the same node included, is an heir.
 *
 * @param joinedAt the table version that admitted it
 */
public record Incarnation(int node, long joinedAt) {
    public static final int MAX_NODE_ID = 0xffff;

    /** The owner of a freshly seeded partition. It has no log. */
    public static final Incarnation NONE = new Incarnation(-1, 0);

    public long logId() {
        return joinedAt << 16 | node;
    }

    /** Also of one of its {@linkplain PackTiers packs' logs}. */
    public static Incarnation ofLog(long logId) {
        return new Incarnation((int) (logId & MAX_NODE_ID), PackTiers.withoutTier(logId) >>> 16);
    }

    @Override
    public String toString() {
        return node + "@" + joinedAt;
    }
}
