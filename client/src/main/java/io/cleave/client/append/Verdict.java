package io.cleave.client.append;

import io.cleave.client.Attempt;
import org.apache.kafka.common.protocol.Errors;

/** What a node's error code says about a batch. */
enum Verdict {
    STORED(Attempt.Result.STORED),
    WRONG_NODE(Attempt.Result.REFUSED),
    /** The topic has no room for another producer just now. */
    CROWDED(Attempt.Result.REFUSED),
    /** The topic has forgotten producers, and doesn't know this one. */
    FORGOTTEN(Attempt.Result.REFUSED),
    /** It doesn't follow on from what the node remembers of this producer. */
    OUT_OF_SEQUENCE(Attempt.Result.REFUSED),
    /** No node will ever take it. */
    REJECTED(Attempt.Result.REFUSED),
    /** It repeats sequence numbers that the node no longer has an offset for. */
    UNTRACEABLE(Attempt.Result.UNKNOWN),
    UNKNOWN(Attempt.Result.UNKNOWN);

    private final Attempt.Result result;

    Verdict(Attempt.Result result) {
        this.result = result;
    }

    Attempt.Result result() {
        return result;
    }

    static Verdict of(Errors error) {
        return switch (error) {
            case NONE -> STORED;
            case NOT_LEADER_OR_FOLLOWER -> WRONG_NODE;
            case NOT_ENOUGH_REPLICAS -> CROWDED;
            case UNKNOWN_PRODUCER_ID -> FORGOTTEN;
            case OUT_OF_ORDER_SEQUENCE_NUMBER, INVALID_PRODUCER_EPOCH -> OUT_OF_SEQUENCE;
            case INVALID_TOPIC_EXCEPTION, MESSAGE_TOO_LARGE, RECORD_LIST_TOO_LARGE, INVALID_RECORD, CORRUPT_MESSAGE ->
                REJECTED;
            case DUPLICATE_SEQUENCE_NUMBER -> UNTRACEABLE;
            default -> UNKNOWN;
        };
    }
}
