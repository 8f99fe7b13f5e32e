package io.cleave.server.log.builtin.space;

import io.cleave.core.log.BackupMark;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.Ledger;
import java.util.HashMap;
import java.util.Map;

/**
 * What the size limit leaves for the newest backup. A restore can't find a log's records without the checkpoint before them, so
 * that stays until the limit has come to entries that were written after the backup. All of the backup's records on this disk are
 * then due to go anyway.
 */
final class BackupHold {
    private final BackupMark backup;
    private final Map<Long, BackupMark.Replayed> byLog = new HashMap<>();

    BackupHold(BackupMark backup) {
        this.backup = backup;
        // Nothing would tell when a mark without its last ledgers has been outlived.
        backup.replays().stream()
                .filter(replay -> replay.lastLedgerId() > 0)
                .forEach(replay -> byLog.put(replay.logId(), replay));
    }

    /** The limit wants some of this ledger to go. */
    void limitHasReached(long logId, long ledgerId) {
        BackupMark.Replayed replay = byLog.get(logId);
        if (replay == null ? Ledger.tableVersion(ledgerId) > backup.tableVersion() : ledgerId > replay.lastLedgerId()) {
            byLog.clear();
        }
    }

    boolean forbidsDroppingBelow(long entry, long logId, Chain chain) {
        BackupMark.Replayed replay = byLog.get(logId);
        return replay != null && entry > replay.fromEntry() && chain.firstKept() <= replay.fromEntry();
    }
}
