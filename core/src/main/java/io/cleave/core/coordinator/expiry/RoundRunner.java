package io.cleave.core.coordinator.expiry;

import io.cleave.core.Units;
import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.Overview;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.log.ExpiryWish;
import io.cleave.core.log.LogEnds;
import io.cleave.core.protocol.Control;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.table.Change;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.LogCut;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Rounds;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;

/** Turns the gate on, begins rounds, and releases a round's cut once owners of the whole ring have swept for it. */
public final class RoundRunner {
    private static final long LOOK_EVERY_MS = 200;

    /** Every node hears of a round, so while there is room, wishes are gathered for this share of a grain. */
    private static final int ROUNDS_PER_GRAIN = 4;

    /** A failover holds a round back for a moment, and that is no news. */
    private static final long WORRYING_HOLD_MS = 10_000;

    private static final long WORRYING_SWEEP_MS = 60_000;

    /** While a backup is awaited. What the size limit has asked for since the last of them stays until the backup after that. */
    private static final long LONGER_ROUND_EVERY_MS = 2000;

    private final TermClock time;
    private final SweptRanges swept = new SweptRanges();
    private final OwnerReports reports;
    private final RoundPlanner planner;
    private final SparedLogs spared;
    private final SweptCuts earlier = new SweptCuts();
    private final EarlyReclaim early;
    private final BackupWait backups;
    private final KeptRecordsNote keptNote = new KeptRecordsNote();
    private boolean gateWanted;
    private boolean awaitsBackup;
    private long lookedAt;
    private long begunAt;
    private long unsweptAt;

    /** When it last wasn't held up by an owner or a backup. */
    private long contentAt;

    public RoundRunner(TermClock time, FailureDetector nodes, PartitionLoads loads, LogEnds logs, Executor thread) {
        this.time = time;
        reports = new OwnerReports(nodes);
        planner = new RoundPlanner(reports);
        spared = new SparedLogs(reports);
        backups = new BackupWait(time, logs, thread);
        early = new EarlyReclaim(time, reports, loads, nodes);
    }

    public void heard(Control.Swept report, Table table) {
        if (table.formatLevel() >= FormatLevel.THIRD) {
            gateWanted |= report.sweep().wantsGate();
            swept.heard(report, table);
            keptNote.heard(report.sweep(), table);
            reports.heard(report, table);
            reports.noteFailure(report, time.now());
        }
    }

    public void step(CommitDraft draft, Table table) {
        if (gateWanted && !table.rounds().gated()) {
            draft.add(new Change.GateExpiry());
            draft.because("expiry goes in rounds from now on, since a topic's records must outlive the logs");
        } else if (time.since(lookedAt) >= LOOK_EVERY_MS) {
            lookedAt = time.now();
            reports.forgetTheEvicted(table);
            advance(draft, table);
            boolean sampled = (table.rounds().gated() || reports.allWritePacks()) && early.sample(table);
            if (sampled && draft.isEmpty() && contentAt == time.now() && !awaitsBackup) {
                early.adjust(draft, table, backups);
            }
            if (draft.isEmpty()) {
                keptNote.storeIfNew(draft, table);
            }
            if (draft.isEmpty() && reports.anyAwaitsBackupAfter(table.version())) {
                // It changes nothing, but tells later backups from earlier ones.
                draft.add(new Change.Ordered(List.of()));
                draft.because("uploaded packs wait for the next backup");
            }
        }
    }

    public Overview.Expiry overview(Table table) {
        List<String> holdUps = new ArrayList<>();
        long waitedMs = table.rounds().isOpen() ? time.since(contentAt) : 0;
        boolean isRoutine = awaitsBackup && backups.isNextExpected(table) && !planner.anyDiskIsFilling();
        if (waitedMs >= WORRYING_HOLD_MS && !isRoutine) {
            (awaitsBackup ? List.of(backups.cause()) : causesOfWait(table, waitedMs))
                    .stream()
                            .limit(Overview.WAITS_NAMED)
                            .forEach(cause -> holdUps.add("nothing has expired for %s, so disks may fill: %s"
                                    .formatted(Units.duration(Duration.ofMillis(waitedMs)), cause)));
        }
        if (holdUps.isEmpty()) {
            holdUps.addAll(spared.describe());
        }
        if (holdUps.isEmpty()) {
            holdUps.addAll(reports.lastingFailures(time.now()));
        }
        if (planner.keptRecordsCrowdTheLimit(table.retention()) && planner.waitsForSize(table)) {
            holdUps.add(
                    ("the size limit isn't applied, because compacted and long-lived topics hold %s, which is over half"
                                    + " of what it allows; raise it, add nodes, or delete some of those")
                            .formatted(Units.bytes(reports.keptBytes())));
        }
        reports.uploadTrouble().ifPresent(holdUps::add);
        return new Overview.Expiry(reports.keptBytes(), waitedMs, holdUps, reports.anyUploadsPacks());
    }

    private void advance(CommitDraft draft, Table table) {
        Rounds rounds = table.rounds();
        awaitsBackup = earlier.anyWaits(table);
        if (rounds.isOpen() && !swept.of(table).covers(HashRange.ALL)) {
            unsweptAt = time.now();
            if (!releaseEarlier(draft, table)) {
                shortenIfStuck(draft, table);
            }
            return;
        }
        if (rounds.isOpen()) {
            releaseIfDue(draft, table);
            return;
        }
        contentAt = time.now();
        spared.roundHasEnded(rounds);
        long grainMs = table.logRetention().grain().toMillis();
        if (rounds.gated() && (time.since(begunAt) >= grainMs / ROUNDS_PER_GRAIN || planner.isSpaceShort(table))) {
            planner.next(table).ifPresent(round -> begin(round, "a round of expiry begins", draft));
        }
    }

    private void shortenIfStuck(CommitDraft draft, Table table) {
        if (time.since(begunAt) >= WORRYING_HOLD_MS && spared.noteStuck(table.rounds())) {
            planner.without(spared, table)
                    .ifPresent(
                            round -> begin(round, "a round of expiry begins without the logs that hold it up", draft));
        }
        if (draft.isEmpty()) {
            planner.shorter(table).ifPresent(round -> begin(round, "a shorter round of expiry begins", draft));
        }
    }

    /** Goes back to an earlier round's cut and releases that, if it has got its backup. Says whether it has. */
    private boolean releaseEarlier(CommitDraft draft, Table table) {
        Optional<LogCut> cut = earlier.anyWaits(table) && planner.isSpaceShort(table)
                ? earlier.longestSweptBy(backups.coveredVersion(table), table)
                : Optional.empty();
        if (cut.isPresent()) {
            Rounds rounds = table.rounds();
            draft.add(new Change.BeginRound(cut.get().beyond(rounds.released()), List.of(), rounds.allowanceBytes()));
            draft.add(new Change.ReleaseRound(draft.version()));
            draft.because("what was swept before the newest backup is released");
        }
        return cut.isPresent();
    }

    /** Or the size limit would get at each backup only what it had wanted at the one before. */
    private void useTheWait(CommitDraft draft, Table table) {
        OptionalLong sweptBy = backups.neededVersion(table);
        if (draft.isEmpty()
                && !releaseEarlier(draft, table)
                && sweptBy.isPresent()
                && time.since(begunAt) >= LONGER_ROUND_EVERY_MS) {
            planner.longer(spared, table).ifPresent(round -> {
                earlier.makeWay(sweptBy.getAsLong(), draft, table);
                begin(round, "a longer round of expiry begins, while a backup is awaited", draft);
            });
        }
    }

    /** For a round that has been swept. */
    private void releaseIfDue(CommitDraft draft, Table table) {
        boolean hasOldCopies = swept.hasKeptRecords(table)
                || keptNote.stands(table)
                || earlier.anyWaits(table)
                || table.retention().keepsEveryTopic(table.rounds().earlyAgeMs());
        // Until a grain has passed, snapshots of the store and earlier backups can still be restored with their
        // records.
        boolean isDue = !hasOldCopies
                || time.since(unsweptAt) >= table.logRetention().grain().toMillis()
                || planner.isSpaceShort(table);
        awaitsBackup = hasOldCopies && !backups.isOver(draft, table);
        if (isDue && awaitsBackup) {
            useTheWait(draft, table);
            return;
        }
        contentAt = time.now();
        if (isDue) {
            draft.add(new Change.ReleaseRound(table.rounds().number()));
            draft.because("round " + table.rounds().number() + " of expiry is released");
            keptNote.roundIsReleased(draft, table);
            planner.foundDead(swept.unneededOf(reports.wished(ExpiryWish::endedPacks)));
        }
    }

    private void begin(Change.BeginRound round, String why, CommitDraft draft) {
        draft.add(round);
        draft.because(why);
        begunAt = time.now();
        unsweptAt = time.now();
    }

    private List<String> causesOfWait(Table table, long waitedMs) {
        List<String> causes = new ArrayList<>();
        planner.nodesWithoutRoom(table.rounds())
                .forEach(node -> causes.add("node " + node
                        + " has no room to rewrite the records that must live on; add space, or delete such topics"));
        reports.all().stream()
                .filter(report -> !report.sweep().heldBy().isEmpty())
                .forEach(report -> causes.add(OwnerReports.describeHold(report)));
        HashRanges done = swept.of(table);
        boolean slow = waitedMs
                >= Math.max(WORRYING_SWEEP_MS, table.logRetention().grain().toMillis());
        for (Partition partition : table.partitions()) {
            if (causes.size() >= Overview.WAITS_NAMED || done.covers(partition.range())) {
                continue;
            }
            if (!partition.isSettled() || !table.isLive(partition.owner())) {
                causes.add("partition " + partition.id() + " has no settled owner to say which records it needs");
            } else if (slow) {
                causes.add("node %d hasn't finished rewriting the records of partition %d that must live on"
                        .formatted(partition.owner().node(), partition.id()));
            }
        }
        return causes;
    }
}
