package io.cleave.lab.fault;

import io.cleave.lab.history.LabClock;
import java.util.function.LongToDoubleFunction;
import java.util.random.RandomGenerator;

/**
 * When a starved machine stops, and for how long. It keeps account of the time that is owed to the host, so the share holds
 * even where the lab wakes late. Times are by the {@link LabClock}.
 */
final class StopSchedule {
    private static final long SHORTEST = 5 * LabClock.MILLISECOND;
    private static final long LONGEST = 50 * LabClock.MILLISECOND;

    /** A lab that stood still for long doesn't make all of that up. */
    private static final long MOST_OWED = 4 * LONGEST;

    private final LongToDoubleFunction shareAt;
    private final RandomGenerator random;
    private long countedUntil;
    private double owed;
    private long length;

    /** The next stop begins when so much is owed. It is drawn apart from the length, so the gaps are irregular too. */
    private double begins;

    StopSchedule(LongToDoubleFunction shareAt, RandomGenerator random, long now) {
        this.shareAt = shareAt;
        this.random = random;
        countedUntil = now;
        draw();
    }

    boolean isDue(long now) {
        count(now);
        return owed >= begins && withheld() > 0;
    }

    /** Soon enough to follow a share that changes. */
    long lookAgainAt() {
        return countedUntil + (withheld() > 0 ? (long) Math.min(LONGEST, 1 + (begins - owed) / withheld()) : LONGEST);
    }

    long length() {
        return length;
    }

    void stopped(long from, long until) {
        owed -= until - from;
        count(until);
        draw();
    }

    private void count(long now) {
        owed = Math.max(-MOST_OWED, Math.min(MOST_OWED, owed + withheld() * (now - countedUntil)));
        countedUntil = now;
    }

    private double withheld() {
        return 1 - shareAt.applyAsDouble(countedUntil);
    }

    /** After a stop the host owes the machine time. It may stop it again before all of that is run off. */
    private void draw() {
        length = random.nextLong(SHORTEST, LONGEST + 1);
        begins = Math.min(0, owed) * random.nextDouble(0.7);
    }
}
