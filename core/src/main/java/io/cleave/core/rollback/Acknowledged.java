package io.cleave.core.rollback;

import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Table;
import java.util.OptionalLong;

/**
 * How far a writer knows its log to have been durable. No tolerated fault ends a log before that.
 *
 * @param atMs when the last of those entries was, by the writer's clock
 * @param tableVersion the writer's at that time, or 0 if an earlier build made the note
 * @param atStoreMs the same moment by the store's clock, as the writer had last read it, or 0 if it never had
 */
public record Acknowledged(long logId, long entries, long tableEpoch, long atMs, long tableVersion, long atStoreMs) {
    public Acknowledged(long logId, long entries, long tableEpoch, long atMs, long tableVersion) {
        this(logId, entries, tableEpoch, atMs, tableVersion, 0);
    }

    public enum Verdict {
        KEPT,
        /** Entries are gone, and an operator has said to go on without such entries. */
        GIVEN_UP,
        LOST
    }

    /**
     * A new epoch gives up what came before it, but not what a node that was cut off acknowledged once the cluster had
     * gone on. Only clocks can tell the two apart, so a wrong one can change which of them a loss is reported as.
     *
     * @param end of the closed log, or 0 if a later epoch doesn't know the log
     * @param epochWentOnAtMs when the first commit of the table's epoch was made, if the history still has it
     */
    public Verdict against(long end, Table table, OptionalLong epochWentOnAtMs) {
        if (end >= entries) {
            return Verdict.KEPT;
        }
        if (tableEpoch < table.tableEpoch()) {
            return atMs > epochWentOnAtMs.orElse(Long.MAX_VALUE) ? Verdict.LOST : Verdict.GIVEN_UP;
        }
        // Disks that had been replaced by then can't have held the last entries.
        long writtenAt = Math.max(tableVersion, Incarnation.ofLog(logId).joinedAt());
        return table.members().stream().anyMatch(member -> member.lossAcceptedAt() > writtenAt)
                ? Verdict.GIVEN_UP
                : Verdict.LOST;
    }
}
