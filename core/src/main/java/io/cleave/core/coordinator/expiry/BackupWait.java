package io.cleave.core.coordinator.expiry;

import io.cleave.core.Bugs;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.log.BackupMark;
import io.cleave.core.log.LogEnds;
import io.cleave.core.table.Change;
import io.cleave.core.table.Table;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a round from spoiling the newest backup, however old that is and however full the disks are. A backup leads to
 * where records were before they were rewritten, so a swept round waits for the next one.
 */
final class BackupWait {
    private static final long ASK_EVERY_MS = 2000;

    /** An answer from before a sweep had ended says nothing of that sweep. */
    private record Question(long round, boolean isSwept) {}

    private final TermClock time;
    private final LogEnds logs;
    private final Executor thread;
    private Question question = new Question(-1, false);
    private long askedAt;

    /** A version that was committed after the round's sweep had ended, if it is above the round's number. */
    private long sweptBy;

    /** As the store had it at some time since the question arose. */
    private @Nullable BackupMark newest;

    private BackupMark lastSeen = BackupMark.NONE;
    private long lastSeenSince;

    /** Between the last two backups that it has seen, or 0. It decides no deletion, so their dates will do. */
    private long intervalMs;

    BackupWait(TermClock time, LogEnds logs, Executor thread) {
        this.time = time;
        this.logs = logs;
        this.thread = thread;
    }

    /** For a round that has been swept. Unless the wait is over, it may add to the draft. */
    boolean isOver(CommitDraft draft, Table table) {
        ask(new Question(table.rounds().number(), true));
        if (newest == null) {
            return false;
        }
        if (newest.equals(BackupMark.NONE)) {
            // A first backup leaves its mark before it reads the chains, so it will hold all that the sweep wrote.
            return true;
        }
        long round = question.round();
        if (sweptBy <= round) {
            long version = draft.version();
            // It changes nothing, but tells later backups from earlier ones without a clock.
            draft.add(new Change.Ordered(List.of()));
            draft.because("round " + round + " of expiry has been swept");
            draft.onLanding(() -> sweptBy = version);
            return false;
        }
        return newest.tableVersion() >= sweptBy;
    }

    /** The newest backup has all that was swept before this version. It is 0 until the store has answered in the present round. */
    long coveredVersion(Table table) {
        ask(
                question.round() == table.rounds().number()
                        ? question
                        : new Question(table.rounds().number(), false));
        if (newest == null) {
            return 0;
        }
        return newest.equals(BackupMark.NONE) ? Long.MAX_VALUE : newest.tableVersion();
    }

    /** The least version that a backup must have for the open round, once that has been settled. */
    OptionalLong neededVersion(Table table) {
        return sweptBy > table.rounds().number() ? OptionalLong.of(sweptBy) : OptionalLong.empty();
    }

    /** Whether backups come regularly, at least once in a grain, and the next isn't overdue. */
    boolean isNextExpected(Table table) {
        return intervalMs <= table.logRetention().grain().toMillis()
                && time.since(lastSeenSince) < intervalMs + intervalMs / 2;
    }

    /** Whether no round would wait for longer than this: there are no backups, or they have been seen to come that often. */
    boolean waitsAtMost(long ms, Table table) {
        return coveredVersion(table) == Long.MAX_VALUE
                || (intervalMs > 0 && intervalMs <= ms && time.since(lastSeenSince) <= ms);
    }

    /** Why the wait isn't over, for an operator. */
    String cause() {
        return newest == null
                ? "the store hasn't said whether a backup needs the old copies of rewritten records"
                : ("the newest backup, of %s, needs the old copies of rewritten records; take another with"
                                + " 'cleave table backup', or give it up with 'cleave table forget-backup'")
                        .formatted(Instant.ofEpochSecond(newest.takenAtMs() / 1000));
    }

    private void ask(Question asked) {
        if (!question.equals(asked)) {
            question = asked;
            newest = null;
        } else if (time.since(askedAt) < ASK_EVERY_MS) {
            return;
        }
        askedAt = time.now();
        var unused = logs.newestBackup()
                .thenAcceptAsync(
                        mark -> {
                            newest = question.equals(asked) ? mark : newest;
                            notePace(mark);
                        },
                        thread)
                .exceptionally(Bugs::report);
    }

    private void notePace(BackupMark mark) {
        if (!mark.equals(lastSeen)) {
            intervalMs = lastSeen.equals(BackupMark.NONE) ? 0 : Math.max(0, mark.takenAtMs() - lastSeen.takenAtMs());
            lastSeen = mark;
            lastSeenSince = time.now();
        }
    }
}
