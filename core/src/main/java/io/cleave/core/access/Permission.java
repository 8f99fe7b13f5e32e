package io.cleave.core.access;

/** What a client may need to do with one topic, consumer group or transactional id. */
public enum Permission {
    /** See a topic in lists, and learn its leader, offsets and settings. Each of the next three includes this. */
    DESCRIBE,
    READ,
    /** Append to a topic, and create it. */
    WRITE,
    /** Delete a topic or its records, and change its settings. */
    MANAGE,
    /** See a group in lists, with its members and offsets. The next includes this. */
    DESCRIBE_GROUP,
    /** Join a group, commit its offsets, and delete it. */
    USE_GROUP,
    /** A token has this and the next for the same prefixes as it has those for groups. */
    DESCRIBE_TRANSACTIONAL_ID,
    USE_TRANSACTIONAL_ID;

    public boolean isForTransactions() {
        return this == DESCRIBE_TRANSACTIONAL_ID || this == USE_TRANSACTIONAL_ID;
    }

    public boolean isForGroups() {
        return this == DESCRIBE_GROUP || this == USE_GROUP;
    }
}
