package io.cleave.core.node.state;

import io.cleave.core.log.RecordKind;
import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.ChangeRecord;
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
    private record Arrival(long namedAtNanos, long adoptedAtNanos, HashRanges former, long unrecordedUntilNanos) {}

    private final DroppedRecords dropped = new DroppedRecords();
    private final OwnerState state;

    /** By the first hash that each is about. */
    private final TreeMap<Long, Arrival> arrivals = new TreeMap<>(
            Map.of(Long.MIN_VALUE, new Arrival(Tenure.NEVER, Tenure.NEVER, new HashRanges(List.of()), Tenure.NEVER)));

    private long stampOfLastDrop = -1;

    /** When a change was last noted only in memory, or {@link Tenure#NEVER}. */
    private long unloggedUntilNanos = Tenure.NEVER;

    /** Whether a replay would now doubt every change up to the log's end. */
    private boolean isLogInDoubt;

    Tenures(OwnerState state) {
        this.state = state;
    }

    /** @param unrecordedUntilNanos changes up to then may be missing from its items' records */
    public void adopted(LocalPartition local, long unrecordedUntilNanos, long nowNanos) {
        HashRange range = local.partition().range();
        List<HashRange> former = state.table().formerRanges().possiblyOf(state.self.node()).stream()
                .filter(range::overlaps)
                .toList();
        // After the last hash this wraps to the first, which is always there.
        arrivals.put(range.last() + 1, arrivalOf(range.last() + 1));
        arrivals.subMap(range.first(), true, range.last(), true).clear();
        arrivals.put(
                range.first(),
                new Arrival(local.epochBeganAtNanos(), nowNanos, new HashRanges(former), unrecordedUntilNanos));
        if (unrecordedUntilNanos != Tenure.NEVER) {
            logWhatIsUnrecorded(nowNanos);
        }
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
                Math.max(arrival.unrecordedUntilNanos, dropped.untilNanosFor(attempt.connection())));
    }

    /** Up to when a deletion may be missing from the hash's record, or {@link Tenure#NEVER}. */
    public long unrecordedDeletionsUntilNanos(long hash) {
        return Math.max(arrivalOf(hash).unrecordedUntilNanos, dropped.endedUntilNanos());
    }

    /**
     * For how long every record in the range has been whole, or {@code Long.MAX_VALUE} for always. A next owner isn't told
     * whose changes are missing, so it doubts every client's older connections.
     */
    public long recordedForNanos(HashRange range, long nowNanos) {
        long until = arrivals.subMap(arrivals.floorKey(range.first()), true, range.last(), true).values().stream()
                .mapToLong(Arrival::unrecordedUntilNanos)
                .reduce(dropped.untilNanos(), Math::max);
        return ageOf(until, nowNanos);
    }

    private static long ageOf(long untilNanos, long nowNanos) {
        return untilNanos == Tenure.NEVER || nowNanos - untilNanos > ChangeRecord.MEMORY.toNanos()
                ? Long.MAX_VALUE
                : Math.max(0, nowNanos - untilNanos);
    }

    /** For a record that the log still has. The next checkpoint tells of its loss. */
    public void dropLogged(ChangeRecord record) {
        dropped.add(record);
    }

    /** For one that there is no room to store. */
    public void dropUnlogged(ChangeRecord record, long nowNanos) {
        dropped.add(record);
        if (state.log.isOutOfSpace()) {
            keepUnlogged(nowNanos);
        } else if (stampOfLastDrop != state.log.stamp()) {
            stampOfLastDrop = state.log.stamp();
            logWhatIsUnrecorded(nowNanos);
        }
    }

    /**
     * For a note that stays in memory, because clients that keep asking would use up full disks' reserve. An heir must know that it
     * lacks such notes. It counts from its own replay, so one record tells it of all until the next checkpoint.
     */
    public void keepUnlogged(long nowNanos) {
        unloggedUntilNanos = nowNanos;
        if (!isLogInDoubt) {
            logWhatIsUnrecorded(nowNanos);
            isLogInDoubt = true;
        }
    }

    /** Every checkpoint begins with it. */
    public void logWhatIsUnrecorded(long nowNanos) {
        long recordedFor = Math.min(recordedForNanos(HashRange.ALL, nowNanos), ageOf(unloggedUntilNanos, nowNanos));
        isLogInDoubt = false;
        if (recordedFor != Long.MAX_VALUE && state.log.formatLevel() >= FormatLevel.SECOND) {
            state.log.begin(RecordKind.UNRECORDED).varint(recordedFor);
            state.log.end();
        }
    }

    public long adoptedAtNanos(long hash) {
        return arrivalOf(hash).adoptedAtNanos;
    }

    /** Before a held item is written for a checkpoint or a copy, so that its next owner knows how old its changes are. */
    public void advanceChanges(RingItem item, long nowNanos) {
        if (item.hasChanges()) {
            item.advanceChanges(adoptedAtNanos(item.hash()), nowNanos);
            state.topics.put(item, state.topics.stampOf(item.hash()));
        }
    }

    private Arrival arrivalOf(long hash) {
        return arrivals.floorEntry(hash).getValue();
    }
}
