package io.cleave.core.group.roster;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;

/**
 * A member's place in a roster. A static member's next process takes it over.
 *
 * @param number positive, and never used again in the group
 * @param epoch rises with each change to what the member may read
 * @param previousEpoch the one that the member still has if it has missed an answer
 * @param subscription its number in the roster
 */
public record Seat(int number, String memberId, Presence presence, int epoch, int previousEpoch, int subscription) {
    /** They are stored by ordinal. Only an active member has been told of any partition. */
    public enum Presence {
        /** It has asked to join, but that request may have been a late copy. */
        NEW,
        ACTIVE,
        /** A static member that has stopped, and keeps its share for its next process. */
        AWAY,
        /** That process has asked to join. */
        RETURNING
    }

    static Seat read(ByteReader in) {
        int number = (int) in.varint();
        String memberId = in.string();
        int presence = in.int8();
        if (presence >= Presence.values().length) {
            throw new MalformedException("a member with the unknown presence " + presence);
        }
        return new Seat(
                number, memberId, Presence.values()[presence], (int) in.varint(), (int) in.varint(), (int) in.varint());
    }

    void writeTo(ByteWriter out) {
        out.varint(number).string(memberId).int8(presence.ordinal());
        out.varint(epoch).varint(previousEpoch).varint(subscription);
    }

    /** The most that one takes in a roster. */
    public static int storedBytes(String memberId) {
        return 2 + 4 * Subscription.NUMBER_BYTES + Subscription.bytesOf(memberId);
    }

    public Seat with(Presence other) {
        return new Seat(number, memberId, other, epoch, previousEpoch, subscription);
    }

    public Seat inEpoch(int next) {
        return new Seat(number, memberId, presence, next, epoch, subscription);
    }

    public Seat subscribedTo(int other) {
        return new Seat(number, memberId, presence, epoch, previousEpoch, other);
    }
}
