package io.cleave.server.health;

import io.cleave.core.metrics.LatencyTotal;

/** Finds a log whose writes are slow second after second, as behind a bad link or disk. One stall doesn't count. */
final class SlowWriteDetector {
    /** Five times the longest linger that the lab uses, and more than a round trip across a continent. */
    private static final long SLOW_MS = 200;

    private static final int SLOW_SAMPLES_IN_A_ROW = 3;

    private long count;
    private double sumSeconds;
    private long meanMs;
    private int slowSamples;

    /** Call it every second. */
    void sample(LatencyTotal writes) {
        long newCount = writes.count();
        double newSumSeconds = writes.sumSeconds();
        meanMs = newCount == count ? 0 : Math.round(1e3 * (newSumSeconds - sumSeconds) / (double) (newCount - count));
        slowSamples = meanMs >= SLOW_MS ? slowSamples + 1 : 0;
        count = newCount;
        sumSeconds = newSumSeconds;
    }

    /** The mean of the last second, or 0 unless writes are slow. */
    long slowWriteMs() {
        return slowSamples >= SLOW_SAMPLES_IN_A_ROW ? meanMs : 0;
    }
}
