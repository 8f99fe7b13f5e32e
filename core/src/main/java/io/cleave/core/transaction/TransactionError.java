package io.cleave.core.transaction;

/** All but the last are named as in Kafka's protocol. */
public enum TransactionError {
    NONE,
    /** Ask the id's owner. The request may have taken effect, and may be repeated. */
    NOT_COORDINATOR,
    /** The node has no room in its memory or on the disks. */
    COORDINATOR_NOT_AVAILABLE,
    /** The last transaction's participants haven't all stored its end yet. */
    CONCURRENT_TRANSACTIONS,
    PRODUCER_FENCED,
    INVALID_PRODUCER_ID_MAPPING,
    INVALID_TXN_STATE,
    INVALID_TRANSACTION_TIMEOUT,
    /** The id is illegal, or its hash is taken. */
    INVALID_REQUEST,
    /** The transaction would have too many participants. */
    POLICY_VIOLATION,
    /** The cluster's format level has no transactions. It is the one refusal at which every client gives up. */
    CLUSTER_AUTHORIZATION_FAILED,
    TRANSACTIONAL_ID_NOT_FOUND,
    /** The request may have been given up, and be meant for an earlier transaction or producer. It needs a new connection. */
    LATE
}
