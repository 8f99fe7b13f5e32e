package io.cleave.server.kafka.api;

import io.cleave.core.ring.TopicNames;
import io.cleave.core.topic.Outcome;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Why one topic of a request wasn't served, in the protocol's terms and in words. */
public record Refusal(Errors error, String message) {
    static final Refusal NOT_OWNER =
            new Refusal(Errors.NOT_LEADER_OR_FOLLOWER, "this node doesn't serve the topic; nothing was stored");
    private static final Refusal UNKNOWN =
            new Refusal(Errors.REQUEST_TIMED_OUT, "the topic's owner didn't confirm; it may or may not have happened");
    private static final Refusal NO_SUCH_TOPIC = new Refusal(Errors.UNKNOWN_TOPIC_OR_PARTITION, "no such topic");
    private static final Refusal ALREADY_EXISTS = new Refusal(Errors.TOPIC_ALREADY_EXISTS, "the topic already exists");
    private static final Refusal NAME_COLLIDES =
            new Refusal(Errors.INVALID_TOPIC_EXCEPTION, "another topic's name has the same hash; choose another name");
    private static final Refusal OUT_OF_SEQUENCE =
            new Refusal(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, "the producer's previous batch isn't stored");
    private static final Refusal OLD_DUPLICATE =
            new Refusal(Errors.DUPLICATE_SEQUENCE_NUMBER, "the batch was stored earlier");
    private static final Refusal STALE_PRODUCER =
            new Refusal(Errors.INVALID_PRODUCER_EPOCH, "the producer has since written with a newer epoch");
    private static final Refusal UNKNOWN_PRODUCER =
            new Refusal(Errors.UNKNOWN_PRODUCER_ID, "the topic doesn't remember this producer; raise its epoch");

    /** Kafka has no word for this. Every client takes this one to mean "not stored, so try again". */
    private static final Refusal CROWDED =
            new Refusal(Errors.NOT_ENOUGH_REPLICAS, "too many producers have written to the topic lately");

    private static final Refusal ILLEGAL_NAME = new Refusal(Errors.INVALID_TOPIC_EXCEPTION, TopicNames.RULE);
    private static final Refusal NO_SUCH_PARTITION =
            new Refusal(Errors.UNKNOWN_TOPIC_OR_PARTITION, "every topic has one Kafka partition, number 0");

    /** Null for success. */
    static @Nullable Refusal of(Outcome outcome) {
        return switch (outcome) {
            case OK -> null;
            case NOT_OWNER, UNMARKED -> NOT_OWNER;
            case UNKNOWN -> UNKNOWN;
            case NO_SUCH_TOPIC -> NO_SUCH_TOPIC;
            case ALREADY_EXISTS -> ALREADY_EXISTS;
            case NAME_COLLIDES -> NAME_COLLIDES;
            case OUT_OF_SEQUENCE -> OUT_OF_SEQUENCE;
            case OLD_DUPLICATE -> OLD_DUPLICATE;
            case STALE_PRODUCER -> STALE_PRODUCER;
            case UNKNOWN_PRODUCER -> UNKNOWN_PRODUCER;
            case CROWDED -> CROWDED;
        };
    }

    /** Null if such a partition can exist. */
    public static @Nullable Refusal ofName(@Nullable String topic, int partition) {
        if (topic == null || !TopicNames.isLegal(topic)) {
            return ILLEGAL_NAME;
        }
        return partition == 0 ? null : NO_SUCH_PARTITION;
    }

    /** A look has no effect, so one that a deposed node couldn't finish just sends the reader elsewhere. */
    public static Errors ofLook(Outcome outcome) {
        return switch (outcome) {
            case OK -> Errors.NONE;
            case NO_SUCH_TOPIC, NAME_COLLIDES -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
            default -> Errors.NOT_LEADER_OR_FOLLOWER;
        };
    }
}
