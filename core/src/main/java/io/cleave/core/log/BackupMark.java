package io.cleave.core.log;

import io.cleave.core.table.Retention;
import java.util.List;

/**
 * What the store knows of the newest backup.
 *
 * @param replays the logs that a restore of it would replay
 */
public record BackupMark(long tableVersion, long takenAtMs, List<Replayed> replays) {
    public static final BackupMark NONE = new BackupMark(0, 0);

    /**
     * @param firstLedgerId of the ledger with that entry, or 0 if an earlier version left the mark
     * @param lastLedgerId of the last ledger of that log that the backup knows, or 0 likewise
     */
    public record Replayed(long logId, long fromEntry, long firstLedgerId, long lastLedgerId) {
        public Replayed(long logId, long fromEntry) {
            this(logId, fromEntry, 0, 0);
        }
    }

    public BackupMark(long tableVersion, long takenAtMs) {
        this(tableVersion, takenAtMs, List.of());
    }

    /**
     * The first entry of a log that age alone mustn't drop. A checkpoint is older than the records that follow it, and a
     * restore can't find those without it, so it stays until they have all reached the retention.
     *
     * @param ageMs how old the backup is known to be. Its date can't tell, since any clock may be wrong
     */
    public long neededFrom(long logId, Retention retention, long ageMs) {
        if (ageMs >= retention.ageMs()) {
            return Long.MAX_VALUE;
        }
        return replays.stream()
                .filter(replay -> replay.logId() == logId)
                .mapToLong(Replayed::fromEntry)
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
