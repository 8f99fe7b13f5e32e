package io.cleave.core.node.handover;

import io.cleave.core.table.Child;
import io.cleave.core.table.Split;
import java.time.Duration;

/**
 * How often a {@link MetadataCopy} pulls, and for how many topics, unless an operator has set the pace.
 *
 * <p>A busy source has little of its thread to spare, so its destinations together pull only about twice as fast as its writers
 * can change topics. Each pass is faster than the last, so that they shrink even if the load grows. See journal/worst-second.md.
 */
final class CopyPace {
    /** Later passes race the writers, so their chunks may be larger. */
    static final int LARGE_CHUNK_FACTOR = 4;

    /** Even at full speed, appends get their turn on both nodes' threads and disks. */
    static final long LEAST_GAP_NANOS = Duration.ofMillis(2).toNanos();

    private static final long LONGEST_GAP_NANOS = Duration.ofMillis(50).toNanos();

    /** In appends a second. */
    private static final double BUSY_LOAD = 10_000;

    private static final double LEAST_TOPICS_PER_SECOND = 40_000;
    private static final double TOPICS_PER_APPEND = 2;
    private static final double LONGEST_FIRST_PASS_SECONDS = 0.5;
    private static final double SPEED_UP_PER_PASS = 1.25;

    private final int chunkTopics;
    private double topicsPerSecond;

    private CopyPace(int chunkTopics, double topicsPerSecond) {
        this.chunkTopics = chunkTopics;
        this.topicsPerSecond = topicsPerSecond;
    }

    static CopyPace fullSpeed(int chunkTopics) {
        return new CopyPace(chunkTopics, Double.POSITIVE_INFINITY);
    }

    static CopyPace of(Split split, Child child, int chunkTopics) {
        double load = 0;
        for (Child each : split.children()) {
            load += each.load();
        }
        double gentle = (LEAST_TOPICS_PER_SECOND + TOPICS_PER_APPEND * load) * shareOf(split, child);
        return load >= BUSY_LOAD
                ? new CopyPace(chunkTopics, Math.max(gentle, child.topics() / LONGEST_FIRST_PASS_SECONDS))
                : fullSpeed(chunkTopics);
    }

    /** Of the topics that move. */
    static double shareOf(Split split, Child child) {
        long movingTopics = 0;
        for (Child each : split.children()) {
            movingTopics += each.moves() ? each.topics() + 1 : 0;
        }
        return (child.topics() + 1.0) / movingTopics;
    }

    long gapNanos() {
        long gap = (long) (CopyPass.TARGET_FILL * chunkTopics / topicsPerSecond * 1e9);
        return Math.max(LEAST_GAP_NANOS, Math.min(LONGEST_GAP_NANOS, gap));
    }

    int limit(boolean isFirstPass) {
        double needed = topicsPerSecond * LEAST_GAP_NANOS / 1e9 / CopyPass.TARGET_FILL;
        return isFirstPass
                ? chunkTopics
                : (int) Math.max(chunkTopics, Math.min(LARGE_CHUNK_FACTOR * chunkTopics, needed));
    }

    void passEnded() {
        topicsPerSecond *= SPEED_UP_PER_PASS;
    }
}
