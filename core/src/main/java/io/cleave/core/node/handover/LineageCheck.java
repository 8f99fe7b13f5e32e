package io.cleave.core.node.handover;

import io.cleave.core.node.recovery.Replay;
import io.cleave.core.node.recovery.ReplayCache;
import io.cleave.core.node.state.Transfer;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.core.table.Tenure;

/**
 * Tells which closed logs in a partition's lineage hold its range.
 *
 * <p>Usually those are the first, and any with an adoption. But a store that has gone back cuts each log off at the last
 * ledger that it knows. An adoption may then have survived while the end of its source's log hasn't, and its topics would
 * point to records that are gone. Such an adoption is newer than the store's copy, so passing over it loses nothing older.
 */
record LineageCheck(Partition partition, Table table, ReplayCache replayCache) {
    enum Verdict {
        HOLDS,
        LACKS,
        /** Asking sets in motion the reads that will tell. */
        UNKNOWN
    }

    Verdict of(Tenure tenure) {
        return of(tenure, 0);
    }

    /** @param stampNeeded how far its log must reach */
    private Verdict of(Tenure tenure, long stampNeeded) {
        // A node of an earlier epoch has exited, but its log can't be closed until it has been evicted.
        Replay replay = table.isLive(tenure.holder()) ? null : replayCache.replayOf(tenure.holder(), partition.range());
        if (replay == null) {
            return Verdict.UNKNOWN;
        }
        if (replay.lastStamp() < stampNeeded) {
            // If it is lost, wholly or in part, an adoption is the best that there is.
            return replay.next() == 0 || replay.hasGaps() ? Verdict.HOLDS : Verdict.LACKS;
        }
        if (tenure.equals(partition.lineage().get(0))) {
            return Verdict.HOLDS;
        }
        if (!replay.hasAdopted(partition.id(), tenure.epoch())) {
            return Verdict.LACKS;
        }
        return replay.adoptionBefore(table.tableEpoch(), partition.id(), tenure.epoch())
                .map(this::ofSource)
                .orElse(Verdict.HOLDS);
    }

    private Verdict ofSource(Transfer.Adoption adoption) {
        return partition.lineage().stream()
                .filter(earlier -> earlier.epoch() == adoption.sourceEpoch())
                .findFirst()
                .map(source -> of(source, adoption.sourceStamp()))
                .orElse(Verdict.HOLDS);
    }
}
