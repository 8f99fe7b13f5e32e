package io.cleave.server.log.builtin.write;

import io.cleave.core.metrics.RoundTrip;
import io.cleave.core.metrics.Slowness;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Decides which of a ledger's bookies answer, but too slowly to keep. One does no harm by itself, since the two others make each entry
 * durable. It is left as a precaution, so that a second doesn't hold the log up. Two are left at once.
 *
 * <p>A quiet log keeps half of its rolls for when it may be given a hot partition. A writer that is listed itself
 * leaves only listed bookies, since the copy on its own machine is the quickest when that machine's link is slow.
 *
 * <p>A bookie is slow if two of three signs say so: it is slower than another that keeps its pace, it is slower than it has been, and the
 * lease holder lists it. A far zone shows only the first, and a log that has become busy or a writer that is slow itself only the second.
 */
final class SlowCopies {
    /** A chain has room for only so many ledgers, so slowness may end this many in a row, and then only one in each interval. */
    private static final int ROLLS_IN_A_ROW = 8;

    private static final long ROLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long BUSY_BYTES_PER_SECOND = 1 << 20;
    private static final long BUSY_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long QUIET_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** For so long a bookie that was left isn't chosen again, whatever the lease holder says. */
    private static final long SHUN_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Map<Integer, Long> bestMicros = new HashMap<>();
    private final Map<Integer, Long> slowSince = new HashMap<>();
    private final Map<Integer, Long> leftAt = new HashMap<>();
    private final int writer;
    private volatile List<Integer> listed = List.of();
    private double rollsLeft = ROLLS_IN_A_ROW;
    private long measuredAt;
    private boolean hasMeasured;

    SlowCopies(int writer) {
        this.writer = writer;
    }

    /** Unlike the rest, any thread may call this. */
    void avoid(List<Integer> slowNodes) {
        listed = slowNodes;
    }

    /** To be called at each of the writer's ticks. */
    void measured(List<RoundTrip> trips, int ledgersInChain, long now) {
        long factor = LedgerLimits.factorFor(ledgersInChain);
        double earned = hasMeasured ? (double) (now - measuredAt) / (ROLL_INTERVAL_NANOS * factor * factor) : 0;
        rollsLeft = Math.min(ROLLS_IN_A_ROW, rollsLeft + earned);
        measuredAt = now;
        hasMeasured = true;
        leftAt.values().removeIf(then -> now - then > SHUN_NANOS);

        trips.forEach(trip -> bestMicros.merge(trip.node(), trip.micros(), Math::min));
        // Connections share a full link unevenly, so a copy that has slowed down too is no yardstick.
        OptionalLong quickest = trips.stream()
                .filter(trip -> !hasSlowed(trip))
                .mapToLong(RoundTrip::micros)
                .min();
        Set<Integer> slow = new TreeSet<>();
        for (RoundTrip trip : trips) {
            int signs = (quickest.isPresent() && Slowness.isSlow(trip.micros(), quickest.getAsLong()) ? 1 : 0)
                    + (hasSlowed(trip) ? 1 : 0)
                    + (listed.contains(trip.node()) ? 1 : 0);
            if (signs >= 2 && (listed.contains(trip.node()) || !listed.contains(writer))) {
                slow.add(trip.node());
                slowSince.putIfAbsent(trip.node(), now);
            }
        }
        slowSince.keySet().retainAll(slow);
    }

    private boolean hasSlowed(RoundTrip trip) {
        return Slowness.isSlow(trip.micros(), bestMicros.getOrDefault(trip.node(), trip.micros()));
    }

    /** The present ledger's bookies that should be left now, if there are better ones. */
    Set<Integer> toLeave(long ledgerBytes, long ledgerAgeNanos, long now) {
        boolean isBusy = ledgerBytes >= BUSY_BYTES_PER_SECOND * (ledgerAgeNanos / 1e9);
        long patience = isBusy ? BUSY_PATIENCE_NANOS : QUIET_PATIENCE_NANOS;
        boolean isDue = slowSince.size() > 1
                ? rollsLeft >= (isBusy ? 1 : ROLLS_IN_A_ROW / 2.0)
                : rollsLeft > ROLLS_IN_A_ROW / 2.0
                        && slowSince.values().stream().anyMatch(since -> now - since >= patience);
        return isDue ? new TreeSet<>(slowSince.keySet()) : Set.of();
    }

    /** Whether others should be chosen first. */
    boolean isShunned(int node) {
        return slowSince.containsKey(node) || leftAt.containsKey(node) || listed.contains(node);
    }

    /** @param forSlowness whether that is why the ledger ends */
    void rolled(boolean forSlowness) {
        rollsLeft -= forSlowness ? 1 : 0;
        slowSince.keySet().forEach(node -> leftAt.put(node, measuredAt));
    }

    void ledgerBegan() {
        slowSince.clear();
        bestMicros.clear();
    }
}
