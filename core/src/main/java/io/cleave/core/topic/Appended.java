package io.cleave.core.topic;

/**
 * The answer to an {@link Append}: if it is OK, the offset of its first record. See also {@link #overlaps}.
 *
 * @param twin with {@link Outcome#NAME_COLLIDES}, the topic that has the hash already. With a carrier's other refusals, the key that
 *     caused them. Otherwise empty
 * @param appendTime what its records have just been stamped with, or {@link #NO_TIME}
 * @param addedByCopies 0, unless a carrier or a feed copies the records, uncompressed and with about so many bytes added
 */
public record Appended(Outcome outcome, long offset, String twin, long appendTime, int addedByCopies) {
    public static final long NO_TIME = -1;

    /** The batch may have been stored before, and its stock producer must not send it again under other numbers. */
    public static final Appended UNPROVABLE_RETRY = new Appended(Outcome.UNKNOWN_PRODUCER, -2);

    public Appended(Outcome outcome, long offset, String twin, long appendTime) {
        this(outcome, offset, twin, appendTime, 0);
    }

    public Appended(Outcome outcome, long offset, String twin) {
        this(outcome, offset, twin, NO_TIME);
    }

    public Appended(Outcome outcome, long offset) {
        this(outcome, offset, "");
    }

    public static Appended without(Outcome outcome) {
        return new Appended(outcome, -1);
    }

    /** Whether a stock producer's batch begins with a sequence number that is stored, at the offset, in a batch that isn't the same. */
    public boolean overlaps() {
        return outcome == Outcome.OUT_OF_SEQUENCE && offset >= 0;
    }

    public Appended copiedWith(int addedBytes) {
        return new Appended(outcome, offset, twin, appendTime, addedBytes);
    }

    /**
     * Other outcomes than these are no fault of the key's.
     *
     * @param record the place of the key's first record in the batch, or -1
     */
    public static Appended becauseOfKey(Outcome outcome, String key, int record) {
        return switch (outcome) {
            case NO_MEMBER, TOO_LARGE, TOO_MANY_TOPICS, TOPIC_QUOTA_EXCEEDED -> new Appended(outcome, record, key);
            default -> without(outcome);
        };
    }

    public static Appended collidingWith(String twin) {
        return new Appended(Outcome.NAME_COLLIDES, -1, twin);
    }
}
