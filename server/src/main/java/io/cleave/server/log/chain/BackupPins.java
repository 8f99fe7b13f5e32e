package io.cleave.server.log.chain;

import io.cleave.core.log.BackupMark;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;

/**
 * The entries that stay on their disks for the newest backup, although they have left their chains. A restore finds all records
 * through the logs that it replays, so those stay from their checkpoints on, until no log has an entry from before the backup. It
 * serves for one pass, and blocks.
 */
final class BackupPins {
    private final BackupMark backup;
    private final ChainLookup lookup;
    private final ChainStore chains;
    private final List<Long> logIds;
    private final Map<Integer, List<BackupMark.Replayed>> byWriter;

    BackupPins(BackupMark backup, ChainLookup lookup, ChainStore chains, List<Long> logIds) {
        this.backup = backup;
        this.lookup = lookup;
        this.chains = chains;
        this.logIds = logIds;
        byWriter = backup.replays().stream()
                .filter(replay -> replay.firstLedgerId() > 0)
                .collect(Collectors.groupingBy(replay -> Ledger.writer(replay.firstLedgerId())));
    }

    /** The entry from which the ledger stays, or {@code Long.MAX_VALUE}. */
    long pinnedFrom(long ledgerId) throws InterruptedException, ExecutionException, TimeoutException {
        for (BackupMark.Replayed replay : byWriter.getOrDefault(Ledger.writer(ledgerId), List.of())) {
            if (replay.firstLedgerId() <= ledgerId && ledgerId <= replay.lastLedgerId() && isAnyRecordLeft()) {
                return replay.fromEntry();
            }
        }
        return Long.MAX_VALUE;
    }

    /** A chain never gets its front back, so one that is known to have lost it isn't read again. */
    private boolean isAnyRecordLeft() throws InterruptedException, ExecutionException, TimeoutException {
        for (long logId : logIds) {
            Chain known = chains.remembered(logId);
            if ((known.equals(Chain.UNWRITTEN) || beginsBeforeBackup(logId, known))
                    && beginsBeforeBackup(logId, lookup.chain(logId))) {
                return true;
            }
        }
        return false;
    }

    private boolean beginsBeforeBackup(long logId, Chain chain) {
        return chain.ledgers().stream()
                .limit(1)
                .anyMatch(first -> Ledger.tableVersion(first.id()) <= backup.tableVersion()
                        && byWriter.getOrDefault(Ledger.writer(first.id()), List.of()).stream()
                                .noneMatch(replay -> replay.logId() == logId && replay.lastLedgerId() < first.id()));
    }
}
