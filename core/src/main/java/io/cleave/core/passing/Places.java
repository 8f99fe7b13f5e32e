package io.cleave.core.passing;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Child;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.RecentMoves.Move;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** One version of the table and the moves that led to it, as one incarnation sees them. Thread-safe. */
final class Places {
    private static final Partition NOBODYS = new Partition(0, HashRange.ALL, Incarnation.NONE, 0, List.of());

    final Table table;
    final Incarnation self;
    final long madeAtNanos;

    /** The newest come first. */
    private final List<Move> moves;

    private final List<HashRange> expected;
    private final NavigableMap<Long, Place> byFirstHash = new ConcurrentSkipListMap<>();

    Places(Table table, Incarnation self, List<Move> moves, long nowNanos) {
        this.table = table;
        this.self = self;
        this.moves = table.isLive(self) && allNodesPassOn(table) ? moves : List.of();
        expected = table.openSplits().stream()
                .filter(split -> split.phase() == Phase.INTENT)
                .flatMap(split -> split.moving().stream())
                .filter(child -> child.destination().equals(self))
                .map(Child::range)
                .toList();
        madeAtNanos = nowNanos;
    }

    /** A node of an earlier build would neither take passed batches nor wait for them. */
    static boolean allNodesPassOn(Table table) {
        return table.members().stream()
                .filter(Member::live)
                .allMatch(member -> member.info().newestFormatLevel() >= FormatLevel.SEVENTH);
    }

    Place of(long hash) {
        Map.Entry<Long, Place> known = byFirstHash.floorEntry(hash);
        if (known != null && known.getValue().range().contains(hash)) {
            return known.getValue();
        }
        Place place = find(hash);
        byFirstHash.put(place.range().first(), place);
        return place;
    }

    private Place find(long hash) {
        Partition partition = table.version() == 0 ? NOBODYS : table.partitionOf(hash);
        HashRange range = partition.range();
        List<Move> history = new ArrayList<>();
        List<Incarnation> owners = new ArrayList<>(List.of(partition.owner()));
        for (Move move : moves) {
            range = narrowed(range, move.range(), hash);
            if (move.range().contains(hash)) {
                history.add(move);
                owners.add(move.from());
            }
        }
        boolean isExpected = false;
        for (HashRange coming : expected) {
            range = narrowed(range, coming, hash);
            isExpected |= coming.contains(hash);
        }
        int own = self.equals(Incarnation.NONE) ? -1 : owners.indexOf(self);
        if (own < 0) {
            return new Place(range, partition, false, isExpected, null, null, List.of());
        }
        return new Place(
                range,
                partition,
                own == 0,
                isExpected,
                own < history.size() ? history.get(own) : null,
                own > 0 ? history.get(own - 1) : null,
                owners.stream()
                        .skip(own)
                        .distinct()
                        .filter(node -> !node.equals(self) && table.isLive(node))
                        .toList());
    }

    /** The part of the range around the hash that lies wholly inside the other, or wholly outside. */
    private static HashRange narrowed(HashRange range, HashRange other, long hash) {
        if (other.contains(hash)) {
            return range.intersection(other);
        }
        return other.last() < hash
                ? new HashRange(Math.max(range.first(), other.last() + 1), range.last())
                : new HashRange(range.first(), Math.min(range.last(), other.first() - 1));
    }
}
