package io.cleave.core.topic;

/** How a request about one topic ended. */
public enum Outcome {
    OK,
    /** This node doesn't serve the topic on the request's ring. This attempt stored nothing. */
    NOT_OWNER,
    /** The node was deposed with the write in flight. It may or may not be stored. */
    UNKNOWN,
    NO_SUCH_TOPIC,
    ALREADY_EXISTS,
    /** The topic hasn't the mark that a deletion named, so it may be a later one of that name. It stays. */
    UNMARKED,
    /** Another topic's name has the same 64-bit hash. Nothing was stored. */
    NAME_COLLIDES,
    /** The producer's previous batch isn't stored, so neither is this one. */
    OUT_OF_SEQUENCE,
    /** Stored earlier, too long ago to know at which offset. A recent duplicate is {@link #OK}, with its offset. */
    OLD_DUPLICATE,
    /** The producer has since written with a newer epoch. Nothing was stored. */
    STALE_PRODUCER,
    /** The topic may have forgotten this producer, so the batch could be a repeat. This attempt stored nothing. */
    UNKNOWN_PRODUCER,
    /** The topic has no room for another producer until some have fallen silent. This attempt stored nothing. */
    CROWDED
}
