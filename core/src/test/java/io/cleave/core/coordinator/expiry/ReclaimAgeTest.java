package io.cleave.core.coordinator.expiry;

import static io.cleave.core.rollback.Tables.SEEDED;
import static io.cleave.core.rollback.Tables.after;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Change;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.PackTiers;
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
        assertThat(ReclaimAge.chooseWithPacks(WEEKLY, usage(1000, 360, 36), true, false, 0))
                .isEqualTo(HOUR_MS);
        assertThat(ReclaimAge.chooseWithPacks(WEEKLY, usage(400, 360, 36), true, false, 0))
                .isZero();
        assertThat(ReclaimAge.chooseWithPacks(WEEKLY, usage(400, 360, 36), true, true, 0))
                .isEqualTo(HOUR_MS);
        assertThat(ReclaimAge.chooseWithPacks(WEEKLY, usage(0.2, 0, 36), true, true, 0))
                .isZero();
        assertThat(ReclaimAge.chooseWithPacks(WEEKLY, usage(1000, 360, 36), false, true, 0))
                .isZero();
    }

    @Test
    void compactedTopicsAreNotCopiedFasterThanClientsAppend() {
        Table hourly = after(WEEKLY, new Change.ReclaimEarly(HOUR_MS));
        long compacted = (long) (360 * GB);

        assertThat(ReclaimAge.chooseWithPacks(WEEKLY, usage(1000, 360, 36), true, false, compacted))
                .isBetween(9 * HOUR_MS, 11 * HOUR_MS);
        assertThat(ReclaimAge.chooseWithPacks(hourly, usage(1000, 360, 36), true, false, compacted))
                .isEqualTo(4 * HOUR_MS);
        assertThat(ReclaimAge.chooseWithPacks(hourly, usage(1000, 360, 0), true, false, 1 << 20))
                .isEqualTo(HOUR_MS);
    }

    @Test
    void deletedRecordsLeavePacksWithinTwiceTheRetentionUnlessALongerTimeIsSet() {
        long weekMs = Retention.DEFAULT.ageMs();
        long pack = PackTiers.logId(new Incarnation(1, 1), PackTiers.lasting(13.0 * weekMs, 1));
        Retention never = new Retention(weekMs, Retention.UNLIMITED, Retention.LONGEST.ageMs());
        Retention patient = new Retention(weekMs, Retention.UNLIMITED, 20 * weekMs);

        assertThat(WEEKLY.reclaimAgeMsOf(pack)).isBetween(weekMs, weekMs * 3 / 2);
        assertThat(after(WEEKLY, new Change.PutRetention(patient)).reclaimAgeMsOf(pack))
                .isGreaterThanOrEqualTo(13 * weekMs);
        assertThat(never.mayPackEveryTopic() || never.leavesTimeForPacks(weekMs))
                .isFalse();
    }

    private static ReclaimAge.Usage usage(double storedGb, double liveGb, double gbPerHour) {
        return new ReclaimAge.Usage(storedGb * GB, liveGb * GB, 0, 3, gbPerHour * GB / HOUR_MS);
    }
}
