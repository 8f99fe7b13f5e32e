package io.cleave.server.log.builtin.write;

import io.cleave.core.metrics.LatencyTotal;
import io.cleave.core.metrics.RecentWaits;
import io.cleave.core.metrics.RoundTrip;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** How long each bookie of one ledger has lately taken to store an entry. It belongs to the write connections' thread. */
final class CopyTimes {
    private static final Duration LASTS = Duration.ofSeconds(3);

    private final WriteQuorum quorum;
    private final LatencyTotal total;
    private final List<RecentWaits> byPlace;

    CopyTimes(WriteQuorum quorum, LatencyTotal total, long now) {
        this.quorum = quorum;
        this.total = total;
        byPlace = quorum.replicas().stream()
                .map(replica -> new RecentWaits(RecentWaits.USUAL_SPELL, LASTS, now))
                .toList();
    }

    void stored(int place, long tookNanos, long now) {
        total.record(tookNanos, 1);
        byPlace.get(place).add(tookNanos, now);
    }

    /** To be called at each of the writer's ticks, since a bookie that doesn't answer gives no other sign. */
    List<RoundTrip> measure(long now) {
        List<RoundTrip> trips = new ArrayList<>();
        for (int place = 0; place < byPlace.size(); place++) {
            long silence = quorum.replicas().get(place).silenceNanos(now);
            if (silence >= RecentWaits.USUAL_SPELL.toNanos() / 2) {
                byPlace.get(place).add(silence, now);
            }
            long micros = byPlace.get(place).micros(now);
            if (micros > 0) {
                trips.add(new RoundTrip(quorum.nodeAt(place), micros));
            }
        }
        return trips;
    }
}
