package io.cleave.server.kafka.common;

import io.cleave.core.access.Permission;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicId;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.settings.SettingRules;
import io.cleave.server.kafka.wire.KafkaRequest;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Why one topic of a request wasn't served, in the protocol's terms and in words. */
public record Refusal(Errors error, String message) {
    public static final Refusal ASSIGNED =
            new Refusal(Errors.INVALID_REPLICA_ASSIGNMENT, "the ring places partitions, by their topics' names");
    public static final Refusal REPEATED =
            new Refusal(Errors.INVALID_REQUEST, "the request names the topic more than once");

    public static final Refusal NOT_OWNER =
            new Refusal(Errors.NOT_LEADER_OR_FOLLOWER, "this node doesn't serve the topic; nothing was stored");
    private static final Refusal UNKNOWN =
            new Refusal(Errors.REQUEST_TIMED_OUT, "the topic's owner didn't confirm; it may or may not have happened");
    public static final Refusal NO_SUCH_TOPIC =
            new Refusal(Errors.UNKNOWN_TOPIC_OR_PARTITION, "no such topic or partition");
    private static final Refusal ALREADY_EXISTS = new Refusal(Errors.TOPIC_ALREADY_EXISTS, "the topic already exists");
    private static final Refusal NAME_COLLIDES = new Refusal(
            Errors.INVALID_TOPIC_EXCEPTION,
            "another topic's name has the same hash, and its node has logged which; choose another name");
    private static final Refusal TOO_MANY_TOPICS = new Refusal(
            Errors.POLICY_VIOLATION,
            "the topic wasn't created, because its node has no memory for more topics; delete some, add nodes or raise -Xmx");
    public static final Refusal TOPIC_QUOTA_EXCEEDED = new Refusal(
            Errors.POLICY_VIOLATION,
            "nothing was created, because a token's quota allows no more topics with this prefix, counting each partition as one; delete some, or have the quota raised");
    public static final Refusal NOT_AUTHORIZED =
            new Refusal(Errors.TOPIC_AUTHORIZATION_FAILED, "the token doesn't permit this for the topic");
    private static final Refusal OUT_OF_SEQUENCE =
            new Refusal(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, "the producer's previous batch isn't stored");
    private static final Refusal OLD_DUPLICATE =
            new Refusal(Errors.DUPLICATE_SEQUENCE_NUMBER, "the batch was stored earlier");
    private static final Refusal STALE_PRODUCER = new Refusal(
            Errors.INVALID_PRODUCER_EPOCH,
            "the producer's epoch or its transaction has ended, or a carrier couldn't deliver one of its batches");
    private static final Refusal UNKNOWN_PRODUCER =
            new Refusal(Errors.UNKNOWN_PRODUCER_ID, "the topic doesn't remember this producer; raise its epoch");

    /** Kafka has no word for this. Every client takes this one to mean "not stored, so try again". */
    private static final Refusal TOO_MANY_PRODUCERS = new Refusal(
            Errors.NOT_ENOUGH_REPLICAS,
            "too many producers have written to the topic, or to its node's topics, lately");

    /** What Kafka answers for a disk that takes no writes. Clients try again, and none takes it for a stored batch. */
    private static final Refusal DISK_FULL = new Refusal(
            Errors.KAFKA_STORAGE_ERROR,
            "the cluster's disks are full; nothing was stored. Appends resume when records expire or space is added");

    private static final Refusal TOO_LARGE =
            new Refusal(Errors.MESSAGE_TOO_LARGE, "the batch is larger than the topic's max.message.bytes");
    private static final Refusal NO_MEMBER = new Refusal(
            Errors.INVALID_RECORD,
            "the topic is a carrier, so each key must be a topic's name that starts with the carrier's and isn't a carrier's or a feed's");
    private static final Refusal FEED_LAGS = new Refusal(
            DISK_FULL.error,
            "the feed of the topic's family is too far behind; nothing was stored. Appends resume when it has caught up");
    private static final Refusal IS_FEED = new Refusal(
            Errors.POLICY_VIOLATION,
            "a feed takes only copies of its family's records, and neither a feed nor a carrier takes further partitions");
    private static final Refusal TOO_MANY_CARRIERS = new Refusal(
            Errors.POLICY_VIOLATION,
            "the cluster can't note another carrier, so this one's members wouldn't get its retention.ms; have its prefix declared with 'cleave family add' first");
    private static final Refusal KEY_MISSING =
            new Refusal(Errors.INVALID_RECORD, "the topic is compacted, so every record needs a key");
    private static final Refusal TOO_FAR_AHEAD = new Refusal(
            Errors.INVALID_TIMESTAMP,
            "a timestamp is further ahead than the topic's message.timestamp.after.max.ms; it must be in milliseconds");
    private static final Refusal NOT_IN_TRANSACTION = new Refusal(
            Errors.INVALID_TXN_STATE,
            "the partition isn't in the producer's open transaction, or the batch isn't marked as a part of it");
    private static final Refusal WRONG_TRANSACTIONAL_ID = new Refusal(
            Errors.INVALID_PRODUCER_ID_MAPPING, "the transactional id has expired, or has another producer");
    private static final Refusal TOO_MANY_PARTICIPANTS =
            new Refusal(Errors.POLICY_VIOLATION, "the transaction has as many partitions and groups as it may");
    private static final Refusal TAKES_NO_TRANSACTIONS =
            new Refusal(Errors.INVALID_RECORD, "a carrier takes no transactional batches; write to its members");

    /** After this one a transactional producer aborts, raises its epoch and goes on. */
    private static final Refusal SEQUENCE_REUSED = new Refusal(
            Errors.UNKNOWN_PRODUCER_ID, "an earlier transaction had these sequence numbers; abort, and try again");

    private static final Refusal ILLEGAL_NAME = new Refusal(Errors.INVALID_TOPIC_EXCEPTION, TopicNames.RULE);
    private static final Refusal NO_SUCH_PARTITION = new Refusal(
            Errors.UNKNOWN_TOPIC_OR_PARTITION,
            "a topic's partitions are numbered from 0 to " + (TopicNames.MAX_PARTITIONS - 1) + " at most");
    private static final Refusal NO_SUCH_ID =
            new Refusal(Errors.UNKNOWN_TOPIC_ID, "no topic with this id has that partition");
    private static final Refusal PENDING = new Refusal(
            Errors.REQUEST_TIMED_OUT,
            "the topic's partitions are still being created or deleted; that goes on by itself");

    /** Connect and Streams repeat an admin call after a timeout, and shut down after any other error. */
    private static final Refusal NO_OWNER = new Refusal(
            Errors.REQUEST_TIMED_OUT, "no node serves the topic just now; nothing was changed by this attempt");

    /** Null for success. */
    public static @Nullable Refusal of(Outcome outcome) {
        return switch (outcome) {
            case OK -> null;
            case NOT_OWNER, NEEDS_TICKET, LATE -> NOT_OWNER;
            case PENDING -> PENDING;
            case UNKNOWN -> UNKNOWN;
            case DISK_FULL -> DISK_FULL;
            case TOO_LARGE -> TOO_LARGE;
            case TOO_MANY_CARRIERS -> TOO_MANY_CARRIERS;
            case IS_FEED -> IS_FEED;
            case FEED_LAGS -> FEED_LAGS;
            case NO_MEMBER -> NO_MEMBER;
            case KEY_MISSING -> KEY_MISSING;
            case TOO_FAR_AHEAD -> TOO_FAR_AHEAD;
            case NO_SUCH_TOPIC -> NO_SUCH_TOPIC;
            case ALREADY_EXISTS -> ALREADY_EXISTS;
            case NAME_COLLIDES -> NAME_COLLIDES;
            case TOO_MANY_TOPICS -> TOO_MANY_TOPICS;
            case TOPIC_QUOTA_EXCEEDED -> TOPIC_QUOTA_EXCEEDED;
            case OUT_OF_SEQUENCE, FIRST_BATCH_MISSING -> OUT_OF_SEQUENCE;
            case OLD_DUPLICATE -> OLD_DUPLICATE;
            case STALE_PRODUCER -> STALE_PRODUCER;
            case UNKNOWN_PRODUCER -> UNKNOWN_PRODUCER;
            case TOO_MANY_PRODUCERS -> TOO_MANY_PRODUCERS;
            case NOT_IN_TRANSACTION -> NOT_IN_TRANSACTION;
            case WRONG_TRANSACTIONAL_ID -> WRONG_TRANSACTIONAL_ID;
            case TOO_MANY_PARTICIPANTS -> TOO_MANY_PARTICIPANTS;
            case SEQUENCE_REUSED -> SEQUENCE_REUSED;
            case TAKES_NO_TRANSACTIONS -> TAKES_NO_TRANSACTIONS;
        };
    }

    /** Null for success. */
    public static @Nullable Refusal of(Appended result) {
        Refusal refusal = of(result.outcome());
        if (refusal == null || result.twin().isEmpty()) {
            return refusal;
        }
        return result.outcome() == Outcome.NAME_COLLIDES
                ? collidingWith(result.twin())
                : new Refusal(refusal.error, "for the key [" + result.twin() + "]: " + refusal.message);
    }

    public static Refusal of(SettingRules.InvalidSettingException invalid) {
        return new Refusal(Errors.INVALID_CONFIG, String.valueOf(invalid.getMessage()));
    }

    /** For an order that the receiving node has already tried to take to the right owner. Null for success. */
    public static @Nullable Refusal ofOrder(Outcome outcome) {
        return outcome == Outcome.NOT_OWNER ? NO_OWNER : of(outcome);
    }

    /** Kafka has another error for a missing topic that was asked for by its id. */
    public Refusal wordedFor(PartitionRef partition) {
        return error == Errors.UNKNOWN_TOPIC_OR_PARTITION && !partition.hasName() ? NO_SUCH_ID : this;
    }

    public static Refusal collidingWith(String twin) {
        return new Refusal(
                NAME_COLLIDES.error, "the name has the same hash as the topic " + twin + "; choose another name");
    }

    /** Null if such a partition can exist. */
    public static @Nullable Refusal ofName(@Nullable String topic, int partition) {
        if (topic == null || !TopicNames.isLegal(topic)) {
            return ILLEGAL_NAME;
        }
        return ofIndex(partition);
    }

    /** Null if such a partition can exist. */
    public static @Nullable Refusal of(PartitionRef partition) {
        return partition.life() == TopicId.ANY_LIFE
                ? ofName(partition.topic(), partition.index())
                : ofIndex(partition.index());
    }

    private static @Nullable Refusal ofIndex(int index) {
        return index >= 0 && index < TopicNames.MAX_PARTITIONS ? null : NO_SUCH_PARTITION;
    }

    /** Null if such a partition can exist, and the client may do this with it. */
    public static @Nullable Refusal ofAccess(KafkaRequest request, Permission permission, String topic, int partition) {
        return request.access().may(permission, topic) ? ofName(topic, partition) : NOT_AUTHORIZED;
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
