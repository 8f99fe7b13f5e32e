package io.cleave.server.process;

import io.cleave.core.Bugs;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Notices that this process was paused, so that the requests that lay in its sockets meanwhile aren't taken for new ones.
 * Their clients may have had them carried out by another process since, and a topic may have been deleted after that.
 * Thread-safe.
 */
public final class PauseDetector {
    public static final long MIN_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

    static final Duration TICK = Duration.ofMillis(100);

    /** For how long after a pause the sockets may still hold requests from before its end. */
    private static final long BACKLOG_NANOS = Duration.ofSeconds(2).toNanos();

    private long tickedAtNanos;
    private long pauseEndedAtNanos;
    private long pauseNanos;
    private long count;

    public PauseDetector(long nowNanos) {
        tickedAtNanos = nowNanos;
        pauseEndedAtNanos = nowNanos;
    }

    /** It watches until the executor is shut down. */
    public static PauseDetector startedOn(ScheduledExecutorService thread) {
        PauseDetector pauses = new PauseDetector(System.nanoTime());
        var unused = thread.scheduleWithFixedDelay(
                Bugs.guarded(() -> pauses.tick(System.nanoTime())), 0, TICK.toMillis(), TimeUnit.MILLISECONDS);
        return pauses;
    }

    /** Whether the requests that are handled now may be from before a pause. */
    public boolean hasJustResumed() {
        long now = System.nanoTime();
        return earliestArrival(now) != now;
    }

    /** How many pauses have ended by now. */
    public synchronized long count() {
        tick(System.nanoTime());
        return count;
    }

    /** Call it every {@link #TICK}. */
    synchronized void tick(long nowNanos) {
        long gap = nowNanos - tickedAtNanos;
        if (gap >= MIN_PAUSE_NANOS) {
            count++;
            long earlier = recentPauseNanos(tickedAtNanos);
            pauseNanos = earlier + gap;
            // A shorter pause doesn't start the backlog's time afresh, or a stuttering process would add them up for
            // ever.
            pauseEndedAtNanos = gap < earlier ? pauseEndedAtNanos + gap : nowNanos;
        }
        tickedAtNanos += Math.max(0, gap);
    }

    /** How early a request that is read now may have reached this machine. */
    public synchronized long earliestArrival(long readAtNanos) {
        // After a pause, the thread that reads may run before the one that ticks.
        tick(readAtNanos);
        return readAtNanos - recentPauseNanos(readAtNanos);
    }

    private long recentPauseNanos(long nowNanos) {
        return nowNanos - pauseEndedAtNanos < BACKLOG_NANOS ? pauseNanos : 0;
    }
}
