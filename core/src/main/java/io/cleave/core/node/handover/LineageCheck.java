package io.cleave.core.node.handover;

import io.cleave.core.log.RecordPosition;
import io.cleave.core.node.recovery.Replay;
import io.cleave.core.node.recovery.ReplayCache;
import io.cleave.core.node.state.Continuation;
import io.cleave.core.node.state.Transfer;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.core.table.Tenure;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Tells which closed logs in a partition's lineage hold its range.
 *
 * <p>Usually those are the first, and any with an adoption. One whose writer served without having got so far continues an earlier one. But a store that has gone back cuts each log off at the last
 * ledger that it knows. An adoption may then have survived while the end of its source's log hasn't, and its topics would
 * point to records that are gone. Such an adoption is newer than the store's copy, so passing over it loses nothing older.
 */
record LineageCheck(Partition partition, Table table, ReplayCache replayCache) {
    enum Verdict {
        HOLDS,
        /** It has changes, which apply to what an earlier log holds. */
        CONTINUES,
        LACKS,
        /** Asking sets in motion the reads that will tell. */
        UNKNOWN
    }

    /**
     * A log that continues the one before it.
     *
     * @param lostAt if that one is lost, a place in it
     */
    record Link(
            Tenure tenure,
            Replay replay,
            Continuation continuation,
            @Nullable RecordPosition lostAt) {}

    /**
     * The logs that make up the range's newest state.
     *
     * @param root holds it whole. If its writer is live, it is the source
     * @param links oldest first
     */
    record Descent(Tenure root, List<Link> links) {}

    /** Empty while that is unknown. */
    Optional<Descent> descent() {
        List<Link> links = new ArrayList<>();
        long newestEpoch = Long.MAX_VALUE;
        for (int i = partition.lineage().size() - 1; ; i--) {
            Tenure tenure = partition.lineage().get(i);
            if (i > 0 && tenure.epoch() > newestEpoch) {
                continue;
            }
            Verdict verdict = i == 0 && table.isLive(tenure.holder()) ? Verdict.HOLDS : of(tenure, 0);
            if (verdict == Verdict.UNKNOWN) {
                return Optional.empty();
            } else if (verdict == Verdict.HOLDS) {
                return Optional.of(new Descent(tenure, links));
            }
            Replay replay = Objects.requireNonNull(replayCache.replayOf(tenure.holder(), partition.range()));
            if (verdict == Verdict.LACKS && tenure.epoch() == newestEpoch) {
                Link next = links.get(0);
                links.set(0, new Link(next.tenure(), next.replay(), next.continuation(), replay.lostAt()));
            } else if (verdict == Verdict.CONTINUES) {
                Continuation continuation =
                        replay.continuationOf(partition.id(), tenure.epoch()).orElseThrow();
                links.add(0, new Link(tenure, replay, continuation, null));
                newestEpoch = continuation.sourceEpoch();
            }
        }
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
            return replay.continuationOf(partition.id(), tenure.epoch())
                    .map(this::ofContinuation)
                    .orElse(Verdict.LACKS);
        }
        return replay.adoptionBefore(table.tableEpoch(), partition.id(), tenure.epoch())
                .map(this::ofSource)
                .orElse(Verdict.HOLDS);
    }

    private Verdict ofContinuation(Continuation continuation) {
        Verdict source =
                continuation.tableEpoch() < table.tableEpoch() ? ofSource(continuation.adoption()) : Verdict.HOLDS;
        return source == Verdict.HOLDS ? Verdict.CONTINUES : source;
    }

    private Verdict ofSource(Transfer.Adoption adoption) {
        return partition.lineage().stream()
                .filter(earlier -> earlier.epoch() == adoption.sourceEpoch())
                .findFirst()
                .map(source -> of(source, adoption.sourceStamp()))
                .filter(verdict -> verdict != Verdict.CONTINUES)
                .orElse(Verdict.HOLDS);
    }
}
