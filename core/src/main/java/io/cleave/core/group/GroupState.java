package io.cleave.core.group;

/** The states of Kafka's classic protocol. They are stored by ordinal, so add any new one at the end. */
public enum GroupState {
    /** It has no members, but may have offsets. */
    EMPTY,
    /** It waits for its members to join again. In the consumer protocol, partitions are changing hands. */
    PREPARING_REBALANCE,
    /** A new generation has begun, and waits for its leader's assignment. */
    COMPLETING_REBALANCE,
    STABLE
}
