package io.cleave.core.topic;

/** How a request about one topic ended. */
public enum Outcome {
    OK,
    /** This node doesn't serve the topic on the request's ring. This attempt stored nothing. */
    NOT_OWNER,
    /** The node was deposed with the write in flight. It may or may not be stored. */
    UNKNOWN,
    /** Too few disks have room. This attempt stored nothing. */
    DISK_FULL,
    /** The batch is larger than its topic's max.message.bytes. This attempt stored nothing. */
    TOO_LARGE,
    /** The topic is compacted, and a record has no key. Nothing was stored. */
    KEY_MISSING,
    /** A record's timestamp is further ahead than its topic allows. Nothing was stored. */
    TOO_FAR_AHEAD,
    /** The topic is a carrier, and a record's key names none of its members. Nothing was stored. */
    NO_MEMBER,
    /** The topic is a feed, which takes no records from clients and no further partitions, or a carrier that was to grow. */
    IS_FEED,
    /** The feed of the topic's family is too far behind. This attempt stored nothing. */
    FEED_LAGS,
    /** The table can't note another carrier, so this one's members wouldn't get its retention. Nothing was changed. */
    TOO_MANY_CARRIERS,
    NO_SUCH_TOPIC,
    ALREADY_EXISTS,
    /** The topic's partitions are being created or deleted. That will finish without further orders, so ask again. */
    PENDING,
    /** The order has no ticket that this owner can judge. Nothing was changed, and the answer has a ticket. */
    NEEDS_TICKET,
    /** Another topic's name has the same 64-bit hash. Nothing was stored. */
    NAME_COLLIDES,
    /** The topic doesn't exist, and its owner's memory has no room for another. Nothing was stored. */
    TOO_MANY_TOPICS,
    /** The topic doesn't exist, and a token's quota allows no more under its prefix. Nothing was stored. */
    TOPIC_QUOTA_EXCEEDED,
    /**
     * The topic has no batch of this producer, and this isn't the producer's first. Either the first was refused, or the
     * topic has been deleted since, or has forgotten it. Nothing was stored.
     */
    FIRST_BATCH_MISSING,
    /** The producer's previous batch isn't stored, so neither is this one. */
    OUT_OF_SEQUENCE,
    /** Stored earlier, too long ago to know at which offset. A recent duplicate is {@link #OK}, with its offset. */
    OLD_DUPLICATE,
    /** The producer has since written with a newer epoch, or its epoch has ended with its transaction. Nothing was stored. */
    STALE_PRODUCER,
    /** The topic may have forgotten this producer, so the batch could be a repeat. This attempt stored nothing. */
    UNKNOWN_PRODUCER,
    /** The topic has no room for another producer until some have fallen silent. This attempt stored nothing. */
    TOO_MANY_PRODUCERS,
    /** The topic isn't in the producer's open transaction, or the batch is a plain one in the middle of it. Nothing was stored. */
    NOT_IN_TRANSACTION,
    /** The transactional id doesn't have this producer. Nothing was stored. */
    WRONG_TRANSACTIONAL_ID,
    /** The transaction has all the participants that it may have. Nothing was stored. */
    TOO_MANY_PARTICIPANTS,
    /** The topic is a carrier, and the batch is transactional. Nothing was stored. */
    TAKES_NO_TRANSACTIONS,
    /** A transactional batch has sequence numbers that its producer has used for other batches too. It needs a new epoch. Nothing was stored. */
    SEQUENCE_REUSED,
    /** The change may have been given up, and would undo a later one. Its client must ask again over a new connection. */
    LATE
}
