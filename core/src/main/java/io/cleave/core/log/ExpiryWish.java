package io.cleave.core.log;

import io.cleave.core.table.LogCut;
import java.util.List;

/**
 * What one node asks of the next round. A cut is only a permission, so a wish that is out of date deletes nothing.
 *
 * @param cut what it would drop if that were released
 * @param removedLogs those of the table's cut that the store has forgotten
 */
public record ExpiryWish(LogCut cut, List<Long> removedLogs) {
    public static final ExpiryWish NONE = new ExpiryWish(LogCut.NONE, List.of());
}
