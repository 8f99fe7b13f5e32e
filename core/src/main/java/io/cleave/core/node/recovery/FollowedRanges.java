package io.cleave.core.node.recovery;

import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** What a follower should have of its writer's log, by the table. Its replay is begun again only if it lacks a needed range. */
final class FollowedRanges {
    /** The replay takes a new range on by itself when it meets the continuation, and is given this long to get there. */
    private static final long PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

    private final Incarnation writer;
    private final List<HashRange> givenAway = new ArrayList<>();

    private List<Partition> asOf = List.of();

    /** With what the writer is giving away, for which its log may yet be needed. */
    private HashRanges held = new HashRanges(List.of());

    private List<HashRange> settled = List.of();
    private List<HashRange> needed = List.of();
    private long allNeededAtNanos;

    FollowedRanges(Incarnation writer, long nowNanos) {
        this.writer = writer;
        allNeededAtNanos = nowNanos;
    }

    @SuppressWarnings("ReferenceEquality") // Most commits leave the list of partitions as it is.
    List<HashRange> needed(Table table, long nowNanos) {
        if (table.partitions() != asOf && table.isLive(writer)) {
            boolean isFirst = asOf.isEmpty();
            asOf = table.partitions();
            List<HashRange> heldNow = rangesOf(each -> each.owner().equals(writer) || each.isGivenBy(writer));
            givenAway.addAll(held.without(heldNow).toList());
            held = new HashRanges(heldNow);

            HashRanges settledBefore = new HashRanges(settled);
            settled = rangesOf(each -> each.owner().equals(writer) && (isFirst || each.isSettled()));
            needed = settled.stream().filter(new HashRanges(needed)::covers).toList();
            if (!isFirst && !settled.stream().allMatch(settledBefore::covers)) {
                allNeededAtNanos = nowNanos + PATIENCE_NANOS;
            }
        }
        needed = nowNanos >= allNeededAtNanos ? settled : needed;
        return needed;
    }

    /** The caller clears the list once the replay has dropped them. */
    List<HashRange> givenAway() {
        return givenAway;
    }

    private List<HashRange> rangesOf(Predicate<Partition> wanted) {
        return asOf.stream().filter(wanted).map(Partition::range).toList();
    }
}
