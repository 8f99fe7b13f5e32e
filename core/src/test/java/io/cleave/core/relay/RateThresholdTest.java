package io.cleave.core.relay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RateThresholdTest {
    private static final long PERIOD_NANOS = 50_000_000;

    private final RateThreshold threshold = new RateThreshold();

    @Test
    void theBurstAfterABriefStallIsTolerated() {
        assertThat(after(20, 5_000, false)).isFalse();
        assertThat(after(3, 0, false)).isFalse();
        assertThat(after(1, 20_000, false)).isFalse();
    }

    @Test
    void soIsOneThatOnlyMakesUpForALongStall() {
        assertThat(after(200, 6_000, false)).isFalse();
        assertThat(after(10, 0, false)).isFalse();
        assertThat(after(1, 36_000, false)).isFalse();
        assertThat(after(1, 36_000, false)).isFalse();
        assertThat(after(2, 36_000, false)).as("beyond what was missing").isTrue();
    }

    @Test
    void aSurgeCountsInItsFirstPeriod() {
        assertThat(after(1, 45_000, false)).isTrue();
    }

    @Test
    void aSmallExcessCountsOnceItHasLasted() {
        assertThat(after(1, 11_000, false)).isFalse();
        assertThat(after(20, 11_000, false)).isTrue();
    }

    @Test
    void itStaysExceededJustBelowTheLimitButNotWellBelow() {
        assertThat(after(1, 45_000, false)).isTrue();
        assertThat(after(100, 8_000, true)).isTrue();
        assertThat(after(20, 5_000, true)).isFalse();
        assertThat(after(1, 12_000, true)).isFalse();
    }

    private boolean after(int periods, int perSecond, boolean wasExceeded) {
        boolean exceeded = false;
        for (int i = 0; i < periods; i++) {
            exceeded = threshold.isExceededBy(10_000, perSecond / 20, PERIOD_NANOS, wasExceeded);
        }
        return exceeded;
    }
}
