package io.cleave.core.group;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;

/**
 * Where a group will go on reading.
 *
 * @param topicLife tells a topic from an earlier one of the same name. It is {@link #ANY_LIFE} only until a commit has been checked
 */
public record CommittedOffset(long offset, int leaderEpoch, String metadata, long topicLife) {
    public static final long ANY_LIFE = 0;

    /**
     * The metadata of an offset at which a member began to read, and which a gateway has stored in its name. It replaces no other
     * offset. Clients are shown it without the metadata.
     */
    public static final String STARTING_POINT = "cleave:starting-point";

    /** The same for the start of a topic that was made anew under a reading member. It stays when the group has emptied. */
    private static final String START_OF_NEW_LIFE = "cleave:new-life";

    public static CommittedOffset startingPoint(long offset) {
        return new CommittedOffset(offset, -1, STARTING_POINT);
    }

    public CommittedOffset(long offset, int leaderEpoch, String metadata) {
        this(offset, leaderEpoch, metadata.isEmpty() ? "" : metadata, ANY_LIFE);
    }

    boolean isStartingPoint() {
        return metadata.equals(STARTING_POINT);
    }

    /** A gateway has stored it, to say where a member began or may have begun. */
    boolean isInferred() {
        return isStartingPoint() || ToldEnds.in(this).isPresent();
    }

    boolean isStartOfNewLife() {
        return metadata.equals(START_OF_NEW_LIFE);
    }

    CommittedOffset asStartOfNewLife() {
        return new CommittedOffset(offset, leaderEpoch, START_OF_NEW_LIFE, topicLife);
    }

    /** No member could be made to skip a record by it, whichever life it was meant for. */
    boolean isStartingPointAtZero() {
        return isStartingPoint() && offset == 0;
    }

    CommittedOffset asShown() {
        return isStartingPoint() || isStartOfNewLife() ? new CommittedOffset(offset, leaderEpoch, "", topicLife) : this;
    }

    public CommittedOffset inLife(long life) {
        return new CommittedOffset(offset, leaderEpoch, metadata, life);
    }

    static CommittedOffset read(ByteReader in) {
        return new CommittedOffset(in.signedVarint(), (int) in.signedVarint(), in.string(), in.varint());
    }

    void writeTo(ByteWriter out) {
        out.signedVarint(offset).signedVarint(leaderEpoch).string(metadata).varint(topicLife);
    }
}
