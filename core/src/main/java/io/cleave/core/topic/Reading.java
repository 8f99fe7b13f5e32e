package io.cleave.core.topic;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What {@link OwedRecords} has found from an offset on. Callers switch over its kind in an expression, so none can be overlooked.
 *
 * @param end the offset before which it has said all there is
 */
public record Reading(
        Kind kind,
        List<StoredBatch> batches,
        long end,
        @Nullable Throwable failure) {
    public enum Kind {
        /** Every committed record that was appended. */
        RECORDS,
        /** What compaction has left of them, which may be nothing. */
        COMPACTED,
        /** They have left the disks for their age. */
        EXPIRED,
        /** They were on disks, or in a history, that an operator has given up. */
        LOST,
        /** Nothing is known yet. Only this kind has a failure. */
        TRY_AGAIN
    }

    /** For an offset at which a batch began when it was appended. */
    Reading before(long limit) {
        return new Reading(
                kind,
                batches.stream().takeWhile(batch -> batch.offset() < limit).toList(),
                Math.min(end, limit),
                failure);
    }

    static Reading without(Kind kind, long end) {
        return new Reading(kind, List.of(), end, null);
    }
}
