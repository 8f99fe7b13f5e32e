package io.cleave.core.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RecentWaitsTest {
    private static final long MS = 1_000_000;

    private final RecentWaits waits = new RecentWaits(Duration.ofMillis(100), Duration.ofSeconds(3), 0);
    private long now;

    @Test
    void oneHiccupCountsForNothing() {
        take(1, 1000);
        take(500, 100);
        take(1, 100);

        assertThat(waits.micros(now)).isEqualTo(1000);
    }

    @Test
    void troubleShowsAfterTwoSpellsAndIsGoneWithinASecondOfItsEnd() {
        take(1, 1000);
        take(100, 200);
        assertThat(waits.micros(now)).isGreaterThan(10_000);

        take(1, 800);
        assertThat(waits.micros(now)).isEqualTo(1000);
    }

    @Test
    void oldWaitsAreForgottenAndOneNewSpellIsTooLittle() {
        take(100, 1000);
        now += 4000 * MS;
        assertThat(waits.micros(now)).isZero();

        take(1, 10);
        assertThat(waits.micros(now)).isZero();
        take(1, 100);
        assertThat(waits.micros(now)).isEqualTo(1000);
    }

    private void take(long waitMs, long forMs) {
        for (long passed = 0; passed < forMs; passed += 10) {
            now += 10 * MS;
            waits.add(waitMs * MS, now);
        }
    }
}
