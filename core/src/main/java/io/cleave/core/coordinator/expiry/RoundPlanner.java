package io.cleave.core.coordinator.expiry;

import io.cleave.core.log.DiskUsage;
import io.cleave.core.log.ExpiryWish;
import io.cleave.core.table.Change;
import io.cleave.core.table.LogCut;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Rounds;
import io.cleave.core.table.Table;
import java.util.List;
import java.util.Optional;

/** Chooses how much a round takes, and how much room its owners get. Any choice is safe. */
final class RoundPlanner {
    /** Keeps a commit far below the store's limit. The oldest logs go first, and the rest wait for the next round. */
    private static final int MAX_LOGS_ADDED = 4096;

    /** A disk holds three logs on average, and some of its room must be left for a shorter round. */
    private static final int ALLOWANCES_IN_ROOM = 8;

    private static final int SHORTENED_BY = 8;

    private final OwnerReports reports;

    /** The part of the wishes that a round on full disks takes. */
    private double share = 1;

    private LogCut deadPacks = LogCut.NONE;

    RoundPlanner(OwnerReports reports) {
        this.reports = reports;
    }

    /** They are asked for before their stay is over, which frees them soon after a shorter retention or a deletion. */
    void foundDead(LogCut packs) {
        deadPacks = packs;
    }

    Optional<Change.BeginRound> next(Table table) {
        Rounds rounds = table.rounds();
        LogCut more = oldestOf(wished(table));
        if (more.isEmpty()) {
            return Optional.empty();
        }
        share = anyDiskIsFilling() ? Math.min(1, 2 * share) : 1;
        List<Long> removed = reports.all().stream()
                .flatMap(report -> report.wish().removedLogs().stream())
                .filter(logId -> rounds.released().of(logId) > 0)
                .distinct()
                .toList();
        return Optional.of(new Change.BeginRound(part(more, share, rounds), removed, allowanceBytes()));
    }

    /** A round in place of the open one that leaves those logs alone, unless it would have nothing to do. */
    Optional<Change.BeginRound> without(SparedLogs spared, Table table) {
        LogCut more = oldestOf(spared.leaveOutOf(wished(table)));
        return more.isEmpty() && !table.rounds().suspended()
                ? Optional.empty()
                : Optional.of(new Change.BeginRound(part(more, share, table.rounds()), List.of(), allowanceBytes()));
    }

    /** A round that includes the open one, if the size limit has come to want more and the disks have room for its copies. */
    Optional<Change.BeginRound> longer(SparedLogs spared, Table table) {
        Rounds rounds = table.rounds();
        LogCut further = spared.leaveOutOf(reports.wished(ExpiryWish::forSize)).beyond(rounds.cut());
        LogCut more = rounds.cut().with(further).beyond(rounds.released());
        return further.isEmpty()
                        || more.fronts().size() > MAX_LOGS_ADDED
                        || anyDiskIsFilling()
                        || keptRecordsCrowdTheLimit(table.retention())
                ? Optional.empty()
                : Optional.of(new Change.BeginRound(more, List.of(), allowanceBytes()));
    }

    private LogCut wished(Table table) {
        // One that its keeper no longer names may have left the store, and would then stay in the table for good.
        LogCut ended = reports.wished(ExpiryWish::endedPacks);
        LogCut wished = reports.wished(ExpiryWish::forAge).with(deadPacks.withoutLogs(logId -> ended.of(logId) == 0));
        if (!keptRecordsCrowdTheLimit(table.retention())) {
            wished = wished.with(reports.wished(ExpiryWish::forSize));
        }
        return wished.beyond(table.rounds().released());
    }

    private static LogCut oldestOf(LogCut cut) {
        return new LogCut(cut.fronts().stream().limit(MAX_LOGS_ADDED).toList());
    }

    /** A round in place of the open one, if an owner has run out of room and a shorter cut may need less. */
    Optional<Change.BeginRound> shorter(Table table) {
        Rounds rounds = table.rounds();
        if (!table.logEngine().supportsSizeLimit() || nodesWithoutRoom(rounds).isEmpty()) {
            return Optional.empty();
        }
        LogCut open = rounds.cut().beyond(rounds.released());
        LogCut less = part(open, 1.0 / SHORTENED_BY, rounds);
        long allowance = allowanceBytes();
        if (less.equals(open) && allowance <= 2 * rounds.allowanceBytes()) {
            return Optional.empty();
        }
        share = Math.max(1.0 / (SHORTENED_BY * SHORTENED_BY * SHORTENED_BY), share / SHORTENED_BY);
        return Optional.of(new Change.BeginRound(less, List.of(), allowance));
    }

    List<Integer> nodesWithoutRoom(Rounds rounds) {
        return reports.all().stream()
                .filter(report -> report.sweep().lacksRoom() && report.sweep().round() == rounds.number())
                .map(report -> report.from().node())
                .toList();
    }

    boolean isSpaceShort(Table table) {
        return reports.disks().stream().anyMatch(disk -> disk.level() == DiskUsage.Level.FULL)
                || (waitsForSize(table) && !keptRecordsCrowdTheLimit(table.retention()));
    }

    boolean waitsForSize(Table table) {
        LogCut released = table.rounds().released();
        return reports.all().stream()
                .anyMatch(report -> !report.wish().forSize().beyond(released).isEmpty());
    }

    /** Rounds for the limit's sake would then copy them over and over, and leave other records no time at all. */
    boolean keptRecordsCrowdTheLimit(Retention retention) {
        long perDisk = OwnerReports.COPIES
                * reports.keptBytes()
                / Math.max(OwnerReports.COPIES, reports.all().size());
        return retention.isExceededBy(2 * perDisk);
    }

    boolean anyDiskIsFilling() {
        return reports.disks().stream().anyMatch(disk -> disk.level() != DiskUsage.Level.OK);
    }

    /** It leaves half of the reserve to checkpoints and failovers. */
    private long allowanceBytes() {
        double room = reports.disks().stream()
                .mapToLong(
                        disk -> Math.max(0, Math.min(disk.freeBytes(), disk.reserveBytes()) - disk.reserveBytes() / 2))
                .average()
                .orElse(Long.MAX_VALUE);
        return (long) (room / ALLOWANCES_IN_ROOM);
    }

    private static LogCut part(LogCut more, double share, Rounds rounds) {
        return new LogCut(more.fronts().stream()
                .map(front -> {
                    long from = rounds.released().of(front.logId());
                    return new LogCut.Front(front.logId(), from + (long) Math.ceil((front.below() - from) * share));
                })
                .toList());
    }
}
