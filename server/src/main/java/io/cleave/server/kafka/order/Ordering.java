package io.cleave.server.kafka.order;

import io.cleave.server.kafka.wire.Api;

/** What keeps a late copy of a request from undoing what has been confirmed since. */
public enum Ordering {
    CHANGES_NOTHING,

    /** The producer's id, epoch and sequence number. */
    SEQUENCE,

    /** The group's generation. */
    GENERATION,

    /** A {@link Precedence} claim, and a ticket from the topic's owner. */
    CLAIM_AND_TICKET,

    /** A claim, and the life of the topic as it was read while the client still waited. */
    CLAIM_AND_LIFE,

    /** A claim, which is checked as the request joins the node's queue, and the sender's ring. */
    CLAIM_AND_RING;

    /** It has no default, so a new request doesn't compile until it is listed. */
    public static Ordering of(Api api) {
        return switch (api) {
            case FETCH,
                    LIST_OFFSETS,
                    FIND_COORDINATOR,
                    OFFSET_FETCH,
                    LIST_GROUPS,
                    DESCRIBE_GROUPS,
                    API_VERSIONS,
                    DESCRIBE_CONFIGS,
                    DESCRIBE_CLUSTER,
                    DESCRIBE_LOG_DIRS,
                    INIT_PRODUCER_ID -> CHANGES_NOTHING;
            case PRODUCE -> SEQUENCE;
            case SYNC_GROUP, HEARTBEAT -> GENERATION;
            case METADATA, CREATE_TOPICS, ALTER_CONFIGS, INCREMENTAL_ALTER_CONFIGS -> CLAIM_AND_TICKET;
            case CREATE_PARTITIONS, DELETE_TOPICS -> CLAIM_AND_LIFE;
            case DELETE_RECORDS, JOIN_GROUP, LEAVE_GROUP, OFFSET_COMMIT, OFFSET_DELETE, DELETE_GROUPS -> CLAIM_AND_RING;
        };
    }

    public boolean takesClaim() {
        return this == CLAIM_AND_TICKET || this == CLAIM_AND_LIFE || this == CLAIM_AND_RING;
    }
}
