package io.cleave.core.coordinator.balance;

import io.cleave.core.coordinator.state.Crowding;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Mends a ring on which a topic's partitions are {@linkplain Crowding crowded}. It goes round the ring, and gives each range to the
 * node where it has the fewest companions, until a whole lap has moved nothing. Every move lowers their number, so that ends.
 */
final class TopicSpreader {
    private static final long CHECK_EVERY_MS = 300_000;
    private static final long REST_AFTER_MOVE_MS = 1000;
    private static final double LEAST_GAIN_IN_COMPANIONS = 0.1;

    private final TermClock time;
    private long dueAt = CHECK_EVERY_MS;
    private long nextHash = Long.MIN_VALUE;
    private int rangesLeft;

    TopicSpreader(TermClock time) {
        this.time = time;
    }

    boolean isDue() {
        return time.now() >= dueAt;
    }

    /**
     * Looks at one range.
     *
     * @param harmlessMoves those of a range that leave the nodes even
     */
    Optional<Move> next(Table table, int nodes, Function<Partition, Stream<Move>> harmlessMoves) {
        Crowding crowding = new Crowding(table, Partition::owner);
        if (rangesLeft == 0 && crowding.isWorseThanChance(nodes)) {
            rangesLeft = table.partitions().size() + 1;
        }
        if (rangesLeft <= 1) {
            rangesLeft = 0;
            dueAt = time.now() + CHECK_EVERY_MS;
            return Optional.empty();
        }
        rangesLeft--;
        Partition range = table.partitionOf(nextHash);
        nextHash = range.range().last() + 1;
        Map<Incarnation, Double> companions = crowding.companionsOf(range);
        Function<Move, Double> afterwards =
                move -> companions.getOrDefault(move.to().incarnation(), 0.0);
        double most = companions.getOrDefault(range.owner(), 0.0) - LEAST_GAIN_IN_COMPANIONS;
        Optional<Move> best = harmlessMoves
                .apply(range)
                .filter(move -> afterwards.apply(move) <= most)
                .min(Comparator.comparing(afterwards));
        if (best.isPresent()) {
            rangesLeft = table.partitions().size() + 1;
            dueAt = time.now() + REST_AFTER_MOVE_MS;
        }
        return best;
    }
}
