package io.cleave.core.coordinator.balance;

/**
 * Whether a node's or a partition's load has reached a new height in report after report. A single jump shows in two reports at most, and is no climb.
 * One low report doesn't end a climb, since a node that is held up reports little and then much.
 */
final class Climb {
    private static final double RISE = 1.04;
    private static final int STEADY_RISES = 3;

    /** A node reports once a second at least, so a load that hasn't changed for longer has stopped rising. */
    private static final long STILL_MS = 1300;

    private double latest;
    private long changedAtMs;
    private double peak;
    private long peakAtMs;
    private int rises;
    private boolean hasPaused;

    /** In load for each millisecond, between the last three heights. */
    private double slope;

    private double earlierSlope;

    void add(double load, long nowMs) {
        if (load == latest && nowMs - changedAtMs < STILL_MS) {
            return;
        }
        latest = load;
        changedAtMs = nowMs;
        boolean isHigher = peak > 0 && load > RISE * peak;
        if (isHigher || hasPaused || rises == 0) {
            rises = isHigher ? rises + 1 : 0;
            earlierSlope = slope;
            slope = (load - peak) / (double) Math.max(1, nowMs - peakAtMs);
            peak = load;
            peakAtMs = nowMs;
        }
        hasPaused = !isHigher;
    }

    boolean isSteady() {
        return rises >= STEADY_RISES && !hasPaused;
    }

    /** What each millisecond adds to the load, if it goes on like this. */
    double slope() {
        return isSteady() ? Math.min(slope, earlierSlope) : 0;
    }
}
