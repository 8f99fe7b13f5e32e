package io.cleave.server.kafka.wire;

/** What keeps a late copy of a request from undoing what has been confirmed since. */
public enum Ordering {
    CHANGES_NOTHING,

    /** The producer's id, epoch and sequence number. */
    SEQUENCE,

    /** The group's generation. */
    GENERATION,

    /** A {@link ChangeClaim}, and a ticket from the topic's owner. */
    CLAIM_AND_TICKET,

    /** A claim, and the life of the topic as it was read while the client still waited. */
    CLAIM_AND_LIFE,

    /** A claim, which is checked as the request joins the node's queue, and the sender's ring. */
    CLAIM_AND_RING;

    public boolean takesClaim() {
        return this == CLAIM_AND_TICKET || this == CLAIM_AND_LIFE || this == CLAIM_AND_RING;
    }
}
