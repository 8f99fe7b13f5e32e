package io.cleave.core.topic;

import io.cleave.core.ordering.Attempt;
import io.cleave.core.ring.PartitionRef;
import org.jspecify.annotations.Nullable;

/**
 * Moves a partition's start forward. An offset beyond the end changes nothing.
 *
 * @param isToTheEnd whether its client asked for the end, which a gateway may have turned into an offset
 * @param attempt null if no client's connection has carried it
 */
public record RecordDeletion(
        PartitionRef partition,
        long beforeOffset,
        boolean isToTheEnd,
        @Nullable Attempt attempt) {
    /** Wherever the partition ends when the deletion is carried out. */
    public static final long END = -1;

    /** In place of an offset, this asks for {@link TopicRetention#undelete}. Kafka refuses it, like any other below -1. */
    public static final long UNDO = -10_000;

    /** The same for {@link TopicRetention#undoEmptying}. */
    public static final long UNDO_EMPTYING = -10_001;

    public static boolean isValid(long beforeOffset) {
        return beforeOffset >= END || beforeOffset == UNDO || beforeOffset == UNDO_EMPTYING;
    }

    public RecordDeletion(PartitionRef partition, long beforeOffset) {
        this(partition, beforeOffset, beforeOffset == END, null);
    }
}
