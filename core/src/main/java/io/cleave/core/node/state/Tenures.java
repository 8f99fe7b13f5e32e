package io.cleave.core.node.state;

import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.DroppedRecords;
import io.cleave.core.ordering.Tenure;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.ring.RingItem;
import io.cleave.core.table.FormatLevel;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** When and how an incarnation came by each of its hashes, which dates the records of changes that came with them. */
public final class Tenures {
    /** @param former what this node had had before */
    private record Arrival(long namedAtNanos, long adoptedAtNanos, HashRanges former, boolean mayLackChanges) {}

    public final DroppedRecords dropped = new DroppedRecords();

    private final OwnerState state;

    /** By the first hash that each is about. */
    private final TreeMap<Long, Arrival> arrivals = new TreeMap<>(
            Map.of(Long.MIN_VALUE, new Arrival(Tenure.NEVER, Tenure.NEVER, new HashRanges(List.of()), false)));

    /** Until then the format level kept owners from storing their records. */
    private long unstoredUntilNanos = Tenure.NEVER;

    Tenures(OwnerState state) {
        this.state = state;
    }

    void levelIs(int formatLevel, long nowNanos) {
        if (formatLevel < FormatLevel.SECOND) {
            unstoredUntilNanos = Long.MAX_VALUE;
        } else {
            unstoredUntilNanos = Math.min(unstoredUntilNanos, nowNanos);
        }
    }

    public void adopted(LocalPartition local, Stage stage, long nowNanos) {
        HashRange range = local.partition().range();
        List<HashRange> former = state.table().formerRanges().possiblyOf(state.self.node()).stream()
                .filter(range::overlaps)
                .toList();
        // After the last hash this wraps to the first, which is always there.
        arrivals.put(range.last() + 1, arrivalOf(range.last() + 1));
        arrivals.subMap(range.first(), true, range.last(), true).clear();
        arrivals.put(
                range.first(),
                new Arrival(local.epochBeganAtNanos(), nowNanos, new HashRanges(former), stage.mayLackChanges));
    }

    /** For a hash that is served here. */
    public Tenure of(long hash, Attempt attempt, long nowNanos) {
        Arrival arrival = arrivalOf(hash);
        return new Tenure(
                nowNanos,
                arrival.namedAtNanos,
                arrival.adoptedAtNanos,
                arrival.former.contains(hash),
                state.mayBeCopying(hash),
                Math.max(unstoredUntilNanos(hash), dropped.untilNanosFor(attempt.connection())));
    }

    /** Up to when the format level may have kept changes and deletions out of the hash's record, or {@link Tenure#NEVER}. */
    public long unstoredUntilNanos(long hash) {
        Arrival arrival = arrivalOf(hash);
        return arrival.mayLackChanges ? arrival.adoptedAtNanos : Math.min(arrival.adoptedAtNanos, unstoredUntilNanos);
    }

    public long adoptedAtNanos(long hash) {
        return arrivalOf(hash).adoptedAtNanos;
    }

    /** Before a held item is written for a checkpoint or a copy, so that its next owner knows how old its changes are. */
    public void advanceChanges(RingItem item, long stamp, long nowNanos) {
        if (item.hasChanges()) {
            item.advanceChanges(adoptedAtNanos(item.hash()), nowNanos);
            state.topics.put(item, stamp);
        }
    }

    private Arrival arrivalOf(long hash) {
        return arrivals.floorEntry(hash).getValue();
    }
}
