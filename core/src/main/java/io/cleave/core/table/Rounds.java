package io.cleave.core.table;

import io.cleave.core.Invariant;
import java.util.Set;

/**
 * How far expiry may go in a cluster where some records outlive their logs. A round names a cut. Owners rewrite what they
 * still need of it, and once owners of the whole ring have said so, the cut is released.
 *
 * @param gated whether entries go only once they are released. It never becomes false again
 * @param number the version of the table from which the present cut and retention hold. Only reports that name it count
 * @param cut what no owner may come to need. It includes all that was ever released of the logs that still exist
 * @param released the part of the cut that a round has finished with
 * @param suspended whether the retention has changed since the last release, so that owners may need more than they said
 * @param allowanceBytes how much each owner may rewrite for this round while the disks are full
 * @param earlyAgeMs the age at which the lease holder has chosen to reclaim logs that are mostly dead, or 0
 * @param hadKeptRecords whether the newest backup may lead to kept records, even if their topics have been deleted since
 */
public record Rounds(
        boolean gated,
        long number,
        LogCut cut,
        LogCut released,
        boolean suspended,
        long allowanceBytes,
        long earlyAgeMs,
        boolean hadKeptRecords) {
    public static final Rounds UNGATED = new Rounds(false, 0, LogCut.NONE, LogCut.NONE, false, 0, 0, false);

    /** Whether the lease holder waits for owners' reports. */
    public boolean isOpen() {
        return suspended || !cut.equals(released);
    }

    /** No entry of this log from this one on may be dropped, whatever its age and however full the disks are. */
    public long droppableBelow(long logId) {
        if (!gated) {
            return Long.MAX_VALUE;
        }
        return suspended ? 0 : released.of(logId);
    }

    /** For a new epoch, whose lost history may have kept topics and have released anything. */
    public Rounds afterLoss(long version) {
        return new Rounds(true, version, LogCut.NONE, LogCut.NONE, false, 0, earlyAgeMs, hadKeptRecords);
    }

    Rounds gatedAt(long version) {
        return gated ? this : new Rounds(true, version, cut, released, false, 0, earlyAgeMs, hadKeptRecords);
    }

    Rounds begun(long version, Change.BeginRound begin) {
        Invariant.check(gated, "a round began without the gate");
        Set<Long> removed = Set.copyOf(begin.removedLogs());
        LogCut left = released.withoutLogs(removed::contains);
        return new Rounds(
                true,
                version,
                left.with(begin.more()),
                left,
                suspended,
                begin.allowanceBytes(),
                earlyAgeMs,
                hadKeptRecords);
    }

    Rounds finished(long round) {
        Invariant.check(gated && round == number, "another round than the present one was released");
        return new Rounds(true, number, cut, cut, false, allowanceBytes, earlyAgeMs, hadKeptRecords);
    }

    /** What owners have reported was true of another retention. */
    Rounds voidedAt(long version) {
        return gated
                ? new Rounds(
                        true,
                        version,
                        released,
                        released,
                        !released.isEmpty(),
                        allowanceBytes,
                        earlyAgeMs,
                        hadKeptRecords)
                : this;
    }

    Rounds withEarlyAge(long ageMs) {
        return new Rounds(gated, number, cut, released, suspended, allowanceBytes, ageMs, hadKeptRecords);
    }

    Rounds noting(boolean keptRecords) {
        return new Rounds(gated, number, cut, released, suspended, allowanceBytes, earlyAgeMs, keptRecords);
    }
}
