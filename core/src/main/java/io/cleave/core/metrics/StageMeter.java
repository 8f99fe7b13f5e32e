package io.cleave.core.metrics;

import io.cleave.core.Clock;
import java.time.Duration;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Makes a node's {@link Timings} from the totals that it keeps anyway. It belongs to the node's thread. */
public final class StageMeter {
    private static final Duration LASTS = Duration.ofSeconds(3);

    /** Writers leave a slow disk, which then has nothing to sync. It mustn't look mended for that. */
    private static final Duration SYNCS_LAST = Duration.ofSeconds(30);

    /** A sync that has been under way for so long counts before it has ended. */
    private static final long HANGING_MICROS = 200_000;

    /** What a total has lately grown by. */
    private final class Growth {
        private final LatencyTotal total;
        private final RecentWaits recent;
        private long count;
        private long sumMicros;

        Growth(LatencyTotal total, Duration lasts) {
            this.total = total;
            recent = new RecentWaits(RecentWaits.USUAL_SPELL, lasts, clock.nanos());
        }

        long micros(long nowNanos) {
            long newCount = total.count();
            long newSumMicros = total.sumMicros();
            recent.addAll(1000 * (newSumMicros - sumMicros), newCount - count, nowNanos);
            count = newCount;
            sumMicros = newSumMicros;
            return recent.micros(nowNanos);
        }
    }

    private final Clock clock;
    private final StallMeter stalls;
    private final Growth relayWaits;
    private final Growth queue;
    private final Growth logWrites;
    private Growth syncs;
    private Supplier<Duration> syncingFor = () -> Duration.ZERO;
    private IntSupplier busyPercent = () -> 0;
    private volatile Stages reported = Stages.UNKNOWN;

    public StageMeter(NodeLatencies totals, Clock clock) {
        this.clock = clock;
        stalls = new StallMeter(clock.nanos());
        relayWaits = new Growth(totals.relayWaits(), LASTS);
        queue = new Growth(totals.queue(), LASTS);
        logWrites = new Growth(totals.logWrites(), LASTS);
        syncs = new Growth(new LatencyTotal(), SYNCS_LAST);
    }

    /** @param syncingFor how long the sync that is under way has taken, or zero */
    public void watchDisk(LatencyTotal total, Supplier<Duration> syncingFor) {
        syncs = new Growth(total, SYNCS_LAST);
        this.syncingFor = syncingFor;
    }

    /** @param busyPercent as in {@link Strain}; it is asked once for each report */
    public void watchCpu(IntSupplier busyPercent) {
        this.busyPercent = busyPercent;
    }

    /** Call it in each turn, with the next moment that the thread has fixed in advance. It returns when to be called again. */
    public long running(long nowNanos, long nextWakeNanos) {
        return stalls.running(nowNanos, nextWakeNanos);
    }

    public Timings report(List<RoundTrip> copies, List<RoundTrip> relays) {
        long now = clock.nanos();
        long syncing = syncingFor.get().toNanos() / 1000;
        Stages stages = new Stages(
                relayWaits.micros(now),
                queue.micros(now),
                logWrites.micros(now),
                Math.max(syncs.micros(now), syncing >= HANGING_MICROS ? syncing : 0),
                stalls.micros(now));
        reported = stages;
        Strain strain =
                new Strain(busyPercent.getAsInt(), queue.recent.lastingMicros(2, now), stalls.lastingMicros(now));
        return new Timings(stages, copies, relays, strain);
    }

    /** Unlike the rest, any thread may call this. */
    public Stages lastReported() {
        return reported;
    }
}
