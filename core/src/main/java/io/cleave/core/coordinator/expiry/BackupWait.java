package io.cleave.core.coordinator.expiry;

import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.log.BackupMark;
import io.cleave.core.log.LogEnds;
import io.cleave.core.table.Change;
import io.cleave.core.table.Table;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps early reclaiming, which no operator has asked for, from spoiling the newest backup. That backup leads to where
 * records were before they were rewritten, so a swept round waits for the next one.
 */
final class BackupWait {
    private static final long ASK_EVERY_MS = 2000;

    private final TermClock time;
    private final LogEnds logs;
    private final Executor thread;
    private long askedAt = -ASK_EVERY_MS;

    /** A version that was committed after the round's sweep had ended, if it is above the round's number. */
    private long sweptBy;

    private @Nullable BackupMark newest;

    BackupWait(TermClock time, LogEnds logs, Executor thread) {
        this.time = time;
        this.logs = logs;
        this.thread = thread;
    }

    /** For a round that has been swept. Unless the wait is over, it may add to the draft. */
    boolean isOver(CommitDraft draft, Table table) {
        if (table.rounds().earlyAgeMs() == 0) {
            return true;
        }
        if (sweptBy <= table.rounds().number()) {
            long version = draft.version();
            // It changes nothing, but tells later backups from earlier ones without a clock.
            draft.add(new Change.Ordered(List.of()));
            draft.because("round " + table.rounds().number() + " of expiry has been swept");
            draft.onLanding(() -> sweptBy = version);
            newest = null;
            return false;
        }
        if (time.since(askedAt) >= ASK_EVERY_MS) {
            askedAt = time.now();
            var unused = logs.newestBackup().thenAcceptAsync(mark -> newest = mark, thread);
        }
        return newest != null && !needsTheCut(newest, table, draft.wallMillis());
    }

    /** The ordinary records of a backup that is older than the retention would have gone anyway. */
    private boolean needsTheCut(BackupMark backup, Table table, long nowMs) {
        return !backup.equals(BackupMark.NONE)
                && backup.tableVersion() < sweptBy
                && nowMs - backup.takenAtMs() < table.retention().ageMs();
    }
}
