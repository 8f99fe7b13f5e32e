package io.cleave.core.log;

import io.cleave.core.table.LogCut;
import java.util.List;

/**
 * What one node would drop if a round released it. A cut is only a permission, so a wish that is out of date deletes nothing.
 *
 * @param removedLogs those of the table's cut that the store has forgotten
 * @param endedPacks the ended ledgers of packs' logs, which may be asked for early if nobody needs them
 * @param uploadsPacks whether it moves such ledgers to an object store
 */
public record ExpiryWish(
        LogCut forAge, LogCut forSize, List<Long> removedLogs, LogCut endedPacks, boolean uploadsPacks) {
    public static final ExpiryWish NONE = new ExpiryWish(LogCut.NONE, LogCut.NONE, List.of());

    public ExpiryWish(LogCut forAge, LogCut forSize, List<Long> removedLogs) {
        this(forAge, forSize, removedLogs, LogCut.NONE, false);
    }
}
