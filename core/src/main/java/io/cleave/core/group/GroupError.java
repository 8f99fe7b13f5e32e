package io.cleave.core.group;

/** How a request about a group ended. The names are those of Kafka's error codes. */
public enum GroupError {
    NONE,
    /** This node doesn't serve the group, or was deposed before it could answer. Ask the group's owner again. */
    NOT_COORDINATOR,
    /** The disks are full, or there is no memory for new offsets. Nothing was stored. */
    COORDINATOR_NOT_AVAILABLE,
    GROUP_AUTHORIZATION_FAILED,
    INVALID_GROUP_ID,
    INVALID_REQUEST,
    INVALID_SESSION_TIMEOUT,
    INCONSISTENT_GROUP_PROTOCOL,
    MEMBER_ID_REQUIRED,
    UNKNOWN_MEMBER_ID,
    FENCED_INSTANCE_ID,
    ILLEGAL_GENERATION,
    REBALANCE_IN_PROGRESS,
    GROUP_MAX_SIZE_REACHED,
    INVALID_COMMIT_OFFSET_SIZE,
    NON_EMPTY_GROUP,
    GROUP_ID_NOT_FOUND,
    INVALID_PRODUCER_EPOCH,
    INVALID_PRODUCER_ID_MAPPING,
    INVALID_TXN_STATE,
    POLICY_VIOLATION,
    FENCED_MEMBER_EPOCH,
    STALE_MEMBER_EPOCH,
    UNRELEASED_INSTANCE_ID,
    /** The format level is too low. */
    UNSUPPORTED_VERSION
}
