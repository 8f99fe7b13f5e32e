package io.cleave.server.log.builtin.write;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The flow of one ledger's entries to one bookie: in order, within a window, and again from the first unconfirmed entry
 * after a failure. A failing bookie gets one entry at a time until it takes one.
 */
final class ReplicaWriter {
    static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    static final long STUCK_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private static final int WAITS_AVERAGED = 32;

    private final int windowBytes;
    private final Set<Long> confirmedEarly = new HashSet<>();
    private final RecentPeak waits = new RecentPeak();
    private long confirmed;
    private long whole;
    private long next;
    private long bytesInFlight;
    private int inFlight;
    private boolean failing;
    private long failedAt;
    private boolean paused;
    private boolean waiting;
    private long waitingSince;
    private long usualWaitNanos;
    private boolean hasStored;
    private long storedAt;

    ReplicaWriter(long first, int windowBytes) {
        this.windowBytes = windowBytes;
        confirmed = first;
        whole = first;
        next = first;
    }

    /** The bookie has every entry below this, except those that were skipped. */
    long confirmed() {
        return confirmed;
    }

    /** The bookie has every entry of the ledger below this. */
    long whole() {
        return whole;
    }

    long next() {
        return next;
    }

    boolean hasHole() {
        return whole < confirmed;
    }

    boolean isStuck(long now) {
        return silenceNanos(now) >= STUCK_NANOS;
    }

    /** For how long it has had entries to store, and stored none. */
    long silenceNanos(long now) {
        return !paused && waiting ? now - waitingSince : 0;
    }

    long stuckForNanos(long now) {
        return isStuck(now) ? now - waitingSince : 0;
    }

    /** The longest that the bookie has lately taken to store something, or 0 if it has stored nothing. */
    long recentWaitNanos(long now) {
        return waits.nanosAt(now);
    }

    long usualWaitNanos() {
        return usualWaitNanos;
    }

    boolean hasStoredSince(long nanos) {
        return hasStored && storedAt - nanos >= 0;
    }

    boolean isSound() {
        return !paused && !failing;
    }

    boolean maySend(long now) {
        return !paused && (failing ? inFlight == 0 && now - failedAt >= RETRY_NANOS : bytesInFlight < windowBytes);
    }

    /** A paused replica is sent nothing, so it isn't stuck either. */
    void setPaused(boolean pause, long now) {
        if (paused && !pause) {
            waiting = inFlight > 0;
            waitingSince = now;
        }
        paused = pause;
    }

    void sent(int bytes, long now) {
        next++;
        inFlight++;
        bytesInFlight += bytes;
        if (!waiting) {
            waiting = true;
            waitingSince = now;
        }
    }

    void stored(long entry, int bytes, long now) {
        answered(bytes);
        waits.note(now - waitingSince, now);
        // One stall counts for little.
        usualWaitNanos += Math.min(now - waitingSince - usualWaitNanos, usualWaitNanos + ThirdCopy.PATIENCE_NANOS)
                / WAITS_AVERAGED;
        failing = false;
        hasStored = true;
        storedAt = now;
        waiting = inFlight > 0;
        waitingSince = now;
        if (entry == confirmed) {
            confirmNext();
            confirmEarly();
        } else if (entry > confirmed) {
            confirmedEarly.add(entry);
        }
    }

    void failed(int bytes, long now) {
        answered(bytes);
        failing = true;
        failedAt = now;
        next = confirmed;
        if (!waiting) {
            waiting = true;
            waitingSince = now;
        }
    }

    /** Gives up on the entries below one. They must be durable, or they would count as confirmed here. */
    void skipTo(long entry) {
        if (entry > confirmed) {
            confirmed = entry;
            confirmedEarly.removeIf(early -> early < entry);
            confirmEarly();
        }
    }

    private void answered(int bytes) {
        inFlight--;
        bytesInFlight -= bytes;
    }

    private void confirmNext() {
        if (whole == confirmed) {
            whole++;
        }
        confirmed++;
    }

    private void confirmEarly() {
        while (!confirmedEarly.isEmpty() && confirmedEarly.remove(confirmed)) {
            confirmNext();
        }
        next = Math.max(next, confirmed);
    }
}
