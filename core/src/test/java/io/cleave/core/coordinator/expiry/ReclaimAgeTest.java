package io.cleave.core.coordinator.expiry;

import static io.cleave.core.rollback.Tables.SEEDED;
import static io.cleave.core.rollback.Tables.after;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Change;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Table;
import org.junit.jupiter.api.Test;

class ReclaimAgeTest {
    private static final long HOUR_MS = 3_600_000;
    private static final double GB = 1e9;
    private static final Table WEEKLY =
            after(SEEDED, new Change.RaiseFormatLevel(FormatLevel.THIRD), new Change.GateExpiry());
    private static final ReclaimAge.Usage BUSY_CHANGELOG = usage(50, 0.1, 36);

    @Test
    void aBusyChangelogKeepsAnHourOfOldValues() {
        assertThat(ReclaimAge.choose(WEEKLY, BUSY_CHANGELOG, true)).isEqualTo(HOUR_MS);
    }

    @Test
    void copyingTheLiveBytesAtMostDoublesTheWrites() {
        assertThat(ReclaimAge.choose(WEEKLY, usage(2000, 360, 36), true)).isEqualTo(10 * HOUR_MS);
    }

    @Test
    void logsThatAreMostlyLiveOrSmallAreLeftAlone() {
        assertThat(ReclaimAge.choose(WEEKLY, usage(1000, 360, 36), true)).isZero();
        assertThat(ReclaimAge.choose(WEEKLY, usage(0.2, 0, 36), true)).isZero();
    }

    @Test
    void nothingIsReclaimedEarlyWithoutMemoryOrAgainstAnOperatorsSettings() {
        long weekMs = Retention.DEFAULT.ageMs();
        Table limited = after(WEEKLY, new Change.PutRetention(new Retention(weekMs, 1L << 40)));
        Table fixed = after(WEEKLY, new Change.PutRetention(new Retention(weekMs, Retention.UNLIMITED, weekMs)));

        assertThat(ReclaimAge.choose(WEEKLY, BUSY_CHANGELOG, false)).isZero();
        assertThat(ReclaimAge.choose(limited, BUSY_CHANGELOG, true)).isZero();
        assertThat(ReclaimAge.choose(fixed, BUSY_CHANGELOG, true)).isZero();
    }

    @Test
    void theAgeStaysWhileItIsNearlyRightAndGoesBackInSteps() {
        Table hourly = after(WEEKLY, new Change.ReclaimEarly(HOUR_MS));
        Table slow = after(WEEKLY, new Change.ReclaimEarly(64 * HOUR_MS));

        assertThat(ReclaimAge.choose(hourly, usage(150, 100, 36), true)).isEqualTo(HOUR_MS);
        assertThat(ReclaimAge.choose(hourly, usage(150, 100, 0), true)).isEqualTo(4 * HOUR_MS);
        assertThat(ReclaimAge.choose(slow, usage(150, 100, 0), true)).isZero();
    }

    @Test
    void withPacksTheLogsAreShortOnceTheyHaveDeadBytesOrAnObjectStore() {
        assertThat(ReclaimAge.chooseWithPacks(WEEKLY, usage(1000, 360, 36), true, false))
                .isEqualTo(HOUR_MS);
        assertThat(ReclaimAge.chooseWithPacks(WEEKLY, usage(400, 360, 36), true, false))
                .isZero();
        assertThat(ReclaimAge.chooseWithPacks(WEEKLY, usage(400, 360, 36), true, true))
                .isEqualTo(HOUR_MS);
        assertThat(ReclaimAge.chooseWithPacks(WEEKLY, usage(0.2, 0, 36), true, true))
                .isZero();
        assertThat(ReclaimAge.chooseWithPacks(WEEKLY, usage(1000, 360, 36), false, true))
                .isZero();
    }

    @Test
    void aTimeForReclaimingOfAtLeastTheRetentionKeepsOrdinaryTopicsUnpacked() {
        long weekMs = Retention.DEFAULT.ageMs();
        Table never = after(WEEKLY, new Change.PutRetention(new Retention(weekMs, Retention.UNLIMITED, weekMs)));

        assertThat(ReclaimAge.chooseWithPacks(never, usage(1000, 360, 36), true, true))
                .isZero();
    }

    private static ReclaimAge.Usage usage(double storedGb, double liveGb, double gbPerHour) {
        return new ReclaimAge.Usage(storedGb * GB, liveGb * GB, 0, 3, gbPerHour * GB / HOUR_MS);
    }
}
