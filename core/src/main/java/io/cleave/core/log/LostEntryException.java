package io.cleave.core.log;

import io.cleave.core.table.PackTiers;
import org.jspecify.annotations.Nullable;

/** No copy of an entry is left, and an operator has given up the disks that held it. It is not worth waiting for. */
public final class LostEntryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public LostEntryException(long logId, long entry) {
        super(
                "entry " + entry + " of log " + PackTiers.nameOf(logId)
                        + " was on disks or in an object whose loss an operator accepted",
                null,
                false,
                false);
    }

    public static boolean caused(@Nullable Throwable failure) {
        return failure != null
                && (failure instanceof LostEntryException || failure.getCause() instanceof LostEntryException);
    }

    /** Whether a read of records has met this, or a {@link ReclaimedEntryException}. */
    public static boolean costsRecords(Throwable failure) {
        return caused(failure)
                || failure instanceof ReclaimedEntryException
                || failure.getCause() instanceof ReclaimedEntryException;
    }

    /** The same, or that the entry has expired. */
    public static boolean isGoneForGood(Throwable failure) {
        return costsRecords(failure) || Expired.caused(failure);
    }
}
