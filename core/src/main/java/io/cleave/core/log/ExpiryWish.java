package io.cleave.core.log;

import io.cleave.core.table.LogCut;
import java.util.List;

/**
 * What one node would drop if a round released it. A cut is only a permission, so a wish that is out of date deletes nothing.
 *
 * @param removedLogs those of the table's cut that the store has forgotten
 */
public record ExpiryWish(LogCut forAge, LogCut forSize, List<Long> removedLogs) {
    public static final ExpiryWish NONE = new ExpiryWish(LogCut.NONE, LogCut.NONE, List.of());
}
