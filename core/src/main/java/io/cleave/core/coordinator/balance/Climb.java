package io.cleave.core.coordinator.balance;

/** Whether one node's load has risen in report after report. A single jump shows in two reports at most, and is no climb. */
final class Climb {
    private static final double RISE = 1.04;
    private static final int STEADY_RISES = 3;

    /** A node reports once a second at least, so a load that hasn't changed for longer has stopped rising. */
    private static final long STILL_MS = 1300;

    private double latest;
    private long changedAtMs;
    private int rises;

    /** In load for each millisecond, over the last two reports. */
    private double slope;

    private double earlierSlope;

    void add(double load, long nowMs) {
        if (load == latest && nowMs - changedAtMs < STILL_MS) {
            return;
        }
        rises = latest > 0 && load > RISE * latest ? rises + 1 : 0;
        earlierSlope = slope;
        slope = (load - latest) / (double) Math.max(1, nowMs - changedAtMs);
        latest = load;
        changedAtMs = nowMs;
    }

    boolean isSteady() {
        return rises >= STEADY_RISES;
    }

    /** By what the load will have been multiplied by then, if it goes on like this. */
    double factorAfter(long millis) {
        return isSteady() ? 1 + (double) millis * Math.min(slope, earlierSlope) / latest : 1;
    }
}
