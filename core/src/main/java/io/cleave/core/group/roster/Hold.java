package io.cleave.core.group.roster;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;

/**
 * Who has a partition.
 *
 * @param seat its number
 * @param since the member's epoch in which it was given the partition
 */
public record Hold(Stage stage, int seat, int since) {
    public static final Hold NONE = new Hold(Stage.FREE, 0, 0);

    static final int MAX_BYTES = 1 + 2 * Subscription.NUMBER_BYTES;

    /** They are stored by ordinal. */
    public enum Stage {
        FREE,
        /** The member may have begun to read it. */
        OFFERED,
        /** The member has said that it reads it. */
        TAKEN,
        /** The member is to give it up, and may still read it. */
        REVOKED;

        static Stage read(ByteReader in) {
            int ordinal = in.int8();
            if (ordinal >= values().length) {
                throw new MalformedException("a partition in the unknown stage " + ordinal);
            }
            return values()[ordinal];
        }
    }

    static Hold read(ByteReader in) {
        Stage stage = Stage.read(in);
        return stage == Stage.FREE ? NONE : new Hold(stage, (int) in.varint(), (int) in.varint());
    }

    void writeTo(ByteWriter out) {
        out.int8(stage.ordinal());
        if (stage != Stage.FREE) {
            out.varint(seat).varint(since);
        }
    }

    /** Whether the member is told that it may read the partition. */
    public boolean isAssigned() {
        return stage == Stage.OFFERED || stage == Stage.TAKEN;
    }
}
