package io.cleave.core.node.keep;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SweepPaceTest {
    @Test
    void aFewTopicsBeginAtOnceAndManyAreSpreadOverTwoGrainsAtMost() {
        assertThat(timeToBegin(10, Duration.ofHours(1))).isZero();
        assertThat(timeToBegin(40_000, Duration.ofHours(1))).isBetween(Duration.ofSeconds(9), Duration.ofSeconds(10));
        assertThat(timeToBegin(40_000, Duration.ofSeconds(1))).isBetween(Duration.ofSeconds(1), Duration.ofSeconds(2));
    }

    private static Duration timeToBegin(int topics, Duration grain) {
        SweepPace pace = new SweepPace();
        pace.roundBegins(grain, topics);
        long now = 0;
        for (int begun = 0; begun < topics; begun++) {
            while (!pace.admits(now)) {
                now = pace.nextNanos();
            }
        }
        return Duration.ofNanos(now);
    }
}
