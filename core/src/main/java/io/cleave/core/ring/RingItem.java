package io.cleave.core.ring;

import io.cleave.core.bytes.ByteWriter;

/**
 * Whatever lives at one hash of the ring, and is checkpointed, handed over and inherited with it, such as a topic or a
 * group. {@code ItemKind} lists the kinds, and {@code ItemCodec} stores them.
 */
public interface RingItem {
    long hash();

    String name();

    /** Whether it is a tombstone, which tells a copy that is under way of a deletion. */
    boolean isDeleted();

    /** An estimate. */
    int heapBytes();

    /** The {@link ItemFlags} for the parts that it has and that this format level may hold. */
    int flags(int formatLevel);

    /** Writes what follows the header, with exactly the parts that the flags name. */
    void writeBody(ByteWriter out, int flags, int formatLevel);
}
