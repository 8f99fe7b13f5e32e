package io.cleave.core.table;

import io.cleave.core.ring.HashRange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The ranges that one process has lately seen pass from one node to another. Thread-safe. */
public final class RecentMoves {
    /** By then Kafka's clients have refreshed their metadata of their own accord. */
    private static final Duration KEPT = Duration.ofMinutes(6);

    private static final int MOST = 8192;

    /** @param epoch the ring version that made it */
    public record Move(HashRange range, Incarnation from, long epoch, long atNanos) {}

    private final Deque<Move> moves = new ArrayDeque<>();
    private Table known = Table.UNSEEDED;

    public synchronized void note(Table table, long nowNanos) {
        if (table.version() < known.version()) {
            return;
        }
        if (known.version() != 0 && table.ringVersion() > known.ringVersion()) {
            for (Partition partition : table.partitions()) {
                if (partition.epoch() > known.ringVersion()) {
                    noteFormerOwners(partition, nowNanos);
                }
            }
        }
        known = table;
    }

    /** The newest come first. */
    public synchronized List<Move> at(long nowNanos) {
        while (!moves.isEmpty() && nowNanos - moves.getLast().atNanos() > KEPT.toNanos()) {
            moves.removeLast();
        }
        return List.copyOf(moves);
    }

    private void noteFormerOwners(Partition partition, long nowNanos) {
        List<Partition> all = known.partitions();
        HashRange range = partition.range();
        int first = HashRange.floorIndex(all, Partition::range, range.first());
        for (int i = first; i < all.size() && all.get(i).range().overlaps(range); i++) {
            Incarnation from = all.get(i).owner();
            if (from.node() >= 0 && from.node() != partition.owner().node()) {
                moves.addFirst(new Move(range.intersection(all.get(i).range()), from, partition.epoch(), nowNanos));
            }
            if (moves.size() > MOST) {
                moves.removeLast();
            }
        }
    }
}
