package io.cleave.client.internal.append;

import io.cleave.client.Attempt;
import org.apache.kafka.common.protocol.Errors;

/** What a node's error code says about a batch. */
enum AppendVerdict {
    STORED(Attempt.Result.STORED),
    WRONG_NODE(Attempt.Result.REFUSED),
    /** The topic has no room for another producer just now. */
    TOO_MANY_PRODUCERS(Attempt.Result.REFUSED),
    /** The cluster's disks have no room just now. */
    DISK_FULL(Attempt.Result.REFUSED),
    /** The topic has forgotten producers, and doesn't know this one. */
    FORGOTTEN(Attempt.Result.REFUSED),
    /** It doesn't follow on from what the node remembers of this producer. */
    OUT_OF_SEQUENCE(Attempt.Result.REFUSED),
    /** It is over its topic's limit, though its parts may not be. */
    TOO_LARGE(Attempt.Result.REFUSED),
    /** No node will ever take it. */
    REJECTED(Attempt.Result.REFUSED),
    /** It repeats sequence numbers that the node no longer has an offset for. */
    UNTRACEABLE(Attempt.Result.UNKNOWN),
    UNKNOWN(Attempt.Result.UNKNOWN);

    private final Attempt.Result result;

    AppendVerdict(Attempt.Result result) {
        this.result = result;
    }

    Attempt.Result result() {
        return result;
    }

    /** Whether the batch is welcome later, but perhaps only in minutes. */
    boolean mayLastLong() {
        return this == TOO_MANY_PRODUCERS || this == DISK_FULL;
    }

    /** Whether the node works, and the fault is the batch's. That one isn't sent again, so there is nothing to wait for. */
    boolean judgesTheBatch() {
        return this == TOO_LARGE || this == REJECTED;
    }

    static AppendVerdict of(Errors error) {
        return switch (error) {
            case NONE -> STORED;
            case NOT_LEADER_OR_FOLLOWER -> WRONG_NODE;
            case NOT_ENOUGH_REPLICAS -> TOO_MANY_PRODUCERS;
            case KAFKA_STORAGE_ERROR -> DISK_FULL;
            case UNKNOWN_PRODUCER_ID -> FORGOTTEN;
            case OUT_OF_ORDER_SEQUENCE_NUMBER, INVALID_PRODUCER_EPOCH -> OUT_OF_SEQUENCE;
            case MESSAGE_TOO_LARGE -> TOO_LARGE;
            case INVALID_TOPIC_EXCEPTION,
                    UNKNOWN_TOPIC_OR_PARTITION,
                    RECORD_LIST_TOO_LARGE,
                    INVALID_RECORD,
                    INVALID_TIMESTAMP,
                    CORRUPT_MESSAGE,
                    POLICY_VIOLATION,
                    TOPIC_AUTHORIZATION_FAILED -> REJECTED;
            case DUPLICATE_SEQUENCE_NUMBER -> UNTRACEABLE;
            default -> UNKNOWN;
        };
    }
}
