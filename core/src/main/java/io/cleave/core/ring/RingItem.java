package io.cleave.core.ring;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.ordering.ChangeRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whatever lives at one hash of the ring, and is checkpointed, handed over and inherited with it, such as a topic or a
 * group. {@code ItemKind} lists the kinds, and {@code ItemCodec} stores them.
 */
public interface RingItem {
    /**
     * The most that {@link #writeBody} may write. An item is never divided, so a log record must hold this after a run of other
     * items, which a checkpoint, a hand-over and an inheritance each end at 256 KiB or sooner.
     */
    int MAX_BODY_BYTES = (4 << 20) - (336 << 10);

    long hash();

    String name();

    /** Whether it is a tombstone, which tells a copy that is under way of a deletion, and keeps the item's {@link #changes}. */
    boolean isDeleted();

    /** An estimate. */
    int heapBytes();

    /** The {@link ItemFlags} for the parts that it has and that this format level may hold. */
    int flags(int formatLevel);

    /** Writes what follows the header, with exactly the parts that the flags name. */
    void writeBody(ByteWriter out, int flags, int formatLevel);

    /** Who has lately asked for changes to it, or null if nobody has. */
    default @Nullable ChangeRecord changes() {
        return null;
    }

    /** Whether it has that record, or one for any of its parts. */
    default boolean hasChanges() {
        return changes() != null;
    }

    /** Has each of them {@link ChangeRecord#advance}, and drops those that are then empty. */
    default void advanceChanges(long adoptedAtNanos, long nowNanos) {}

    /** Those records by themselves, for a move at a format level whose items have no room for them. */
    default void writeChanges(ByteWriter out) {}

    default void readChanges(ByteReader in) {}

    /** The transactions that have stored something in it, and haven't ended here. A producer has one at most. */
    default List<TransactionRef> openTransactions() {
        return List.of();
    }

    default @Nullable TransactionRef openTransactionOf(long producer) {
        return null;
    }
}
