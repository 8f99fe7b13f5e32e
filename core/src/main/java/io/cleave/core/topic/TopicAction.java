package io.cleave.core.topic;

/**
 * What can be done to a topic besides writing and reading it. While a topic is being created or deleted, all that is
 * asked of its partition 0 is {@link Outcome#PENDING}, though a deletion does begin.
 */
public enum TopicAction {
    /** It stays pending while the topic is growing to the order's count. */
    CHECK,
    /**
     * Creates partition 0, whose owner then creates the rest of the order's count. If a topic of the name has been deleted
     * since the order's ticket was issued, the answer is {@link Outcome#NO_SUCH_TOPIC}. Only a caller in the owner's own
     * process, whose order can't be delayed, may do without a ticket.
     */
    CREATE,
    /** Begins to add partitions, up to the order's count. */
    GROW,
    /**
     * Makes the order's edit at partition 0, to each setting that no edit with that ticket or a later one has touched. It
     * stays pending until every partition has a copy. The order must name the topic's life.
     */
    CONFIGURE,
    /** The order must name the topic's life, so it is harmless however late it comes. */
    DELETE,
    /** Asks whether a partition above 0 could be created. If so, the answer has a token for that. If it exists, it takes the order's settings, unless its own are as new. */
    PREPARE_PARTITION,
    /** Creates a partition above 0, unless the order's token has been revoked. */
    CREATE_PARTITION;

    public boolean takesTicket() {
        return this == CREATE || this == CONFIGURE;
    }
}
