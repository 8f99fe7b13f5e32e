package io.cleave.core.coordinator.balance;

/** Where one partition's load has been, and where it is heading. */
final class LoadTrend {
    private static final double MEMORY_MS = 10_000;
    /** A load this many times its recent average has risen sharply. */
    private static final double SHARP = 1.3;

    /** A load is climbing while it is this many times what it was two readings ago. */
    private static final double CLIMBING = 1.04;

    /** Longer than a single jump can seem to climb, even if it falls in the middle of a report. */
    private static final long STEADY_CLIMB_MS = 1000;

    private static final long STEP_MS = 400;
    private static final double LOOKAHEAD_MS = 8000;
    private static final double MAX_GROWTH = 2.5;

    private double average;
    private double latest;
    private double previous;
    private long climbingMs;
    private double atLastStep;
    private long sinceStepMs;
    /** In appends a second for each millisecond, over the last two steps. */
    private double slope;

    private double earlierSlope;

    /** For a piece with that share of the load. What it was split for is no rise of its own. */
    LoadTrend ofPiece(double share) {
        LoadTrend piece = new LoadTrend();
        piece.average = share * latest;
        return piece;
    }

    void add(double appendsPerSecond, long passedMs) {
        climbingMs = appendsPerSecond > CLIMBING * previous ? climbingMs + Math.min(passedMs, STEP_MS) : 0;
        previous = latest;
        latest = appendsPerSecond;
        average += (latest - average) * Math.min(1, passedMs / MEMORY_MS);
        sinceStepMs += passedMs;
        if (sinceStepMs >= STEP_MS) {
            earlierSlope = slope;
            slope = (latest - atLastStep) / sinceStepMs;
            atLastStep = latest;
            sinceStepMs = 0;
        }
    }

    boolean hasRisenSharply() {
        return latest > SHARP * average;
    }

    boolean isClimbingSteadily() {
        return climbingMs >= STEADY_CLIMB_MS;
    }

    /** The load a few seconds from now. A single jump isn't taken to go on: both of the last steps must have risen. */
    double forecast() {
        return Math.min(MAX_GROWTH * latest, latest + LOOKAHEAD_MS * Math.max(0, Math.min(slope, earlierSlope)));
    }
}
