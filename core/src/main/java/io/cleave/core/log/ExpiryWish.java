package io.cleave.core.log;

import io.cleave.core.table.LogCut;
import java.util.List;

/**
 * What one node would drop if a round released it. A cut is only a permission, so a wish that is out of date deletes nothing.
 *
 * @param removedLogs those of the table's cut that the store has forgotten
 * @param endedPacks the ended ledgers of packs' logs, which may be asked for early if nobody needs them
 */
public record ExpiryWish(LogCut forAge, LogCut forSize, List<Long> removedLogs, LogCut endedPacks, Uploads uploads) {
    /**
     * @param areOn whether it moves packs to an object store
     * @param trouble with that store, in words for an operator, or nothing
     * @param awaitsBackupAfter a version of the table. Copies or objects stay until a backup has a later one, which takes a commit
     */
    public record Uploads(boolean areOn, String trouble, long awaitsBackupAfter) {
        public static final Uploads NONE = new Uploads(false, "", 0);
    }

    public static final ExpiryWish NONE = new ExpiryWish(LogCut.NONE, LogCut.NONE, List.of());

    public ExpiryWish(LogCut forAge, LogCut forSize, List<Long> removedLogs) {
        this(forAge, forSize, removedLogs, LogCut.NONE, Uploads.NONE);
    }

    public ExpiryWish with(Uploads state) {
        return new ExpiryWish(forAge, forSize, removedLogs, endedPacks, state);
    }
}
