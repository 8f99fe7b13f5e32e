package io.cleave.server.kafka.order;

import com.google.common.collect.DiscreteDomain;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Notices when a node gets a range back. A client with old routes may have sent it a change while the range was away, and
 * repeated that at the owner. No client has a reason to send a node changes for a range that it has never had. For one thread.
 */
public final class Returns {
    private final int self;
    private RangeSet<Long> owned = TreeRangeSet.create();
    private Set<Incarnation> owners = Set.of();
    private long ringVersion = -1;
    private boolean hasHadATable;
    private boolean hasRunBefore;
    private boolean hasOwned;

    public Returns(int self) {
        this.self = self;
    }

    /** After a restart, a node's first range counts as the return of all. */
    public List<HashRange> in(Table table) {
        if (!hasHadATable && table.version() > 0) {
            hasHadATable = true;
            hasRunBefore = table.members().stream().anyMatch(member -> member.id() == self);
        }
        if (table.ringVersion() == ringVersion) {
            return List.of();
        }
        boolean hasSkipped = table.ringVersion() != ringVersion + 1;
        ringVersion = table.ringVersion();
        List<Partition> own = table.partitions().stream()
                .filter(partition -> partition.owner().node() == self)
                .toList();
        RangeSet<Long> now = TreeRangeSet.create();
        for (Partition partition : own) {
            now.add(setOf(partition.range()));
            // Between two of this node's incarnations, another node may have had it unseen.
            if (hasSkipped && !owners.contains(partition.owner())) {
                owned.remove(setOf(partition.range()));
            }
        }
        owners = own.stream().map(Partition::owner).collect(Collectors.toSet());
        RangeSet<Long> back = TreeRangeSet.create(now);
        back.removeAll(owned);
        if (!back.isEmpty()) {
            RangeSet<Long> former = TreeRangeSet.create();
            table.formerRanges().possiblyOf(self).forEach(range -> former.add(setOf(range)));
            back.removeAll(former.complement());
        }
        boolean isFirstSinceRestart = hasRunBefore && !hasOwned && !now.isEmpty();
        owned = now;
        hasOwned |= !now.isEmpty();
        return isFirstSinceRestart
                ? List.of(HashRange.ALL)
                : back.asRanges().stream().map(Returns::rangeOf).toList();
    }

    /** What the table has given to another node, while this one may still serve it. */
    public List<HashRange> leavingIn(Table table) {
        return table.partitionsConcerning(self).stream()
                .filter(partition -> partition.owner().node() != self
                        && partition.lineage().get(0).holder().node() == self)
                .map(Partition::range)
                .toList();
    }

    private static HashRange rangeOf(Range<Long> set) {
        return new HashRange(set.lowerEndpoint(), set.hasUpperBound() ? set.upperEndpoint() - 1 : Long.MAX_VALUE);
    }

    /** Half open, so that neighbours join up. */
    private static Range<Long> setOf(HashRange range) {
        return Range.closed(range.first(), range.last()).canonical(DiscreteDomain.longs());
    }
}
