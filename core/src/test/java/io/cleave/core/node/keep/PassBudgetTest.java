package io.cleave.core.node.keep;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.log.DiskUsage;
import io.cleave.core.table.Retention;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A disk of a terabyte that is half full, whose logs are reclaimed after a day. A pass is due every 5 s. */
class PassBudgetTest {
    private static final long TIB = 1L << 40;
    private static final DiskUsage DISK = new DiskUsage(TIB, TIB / 2, TIB / 2, DiskUsage.Level.OK);
    private static final Retention A_DAY = Retention.of(Duration.ofDays(1));
    private static final long PASSES = Duration.ofDays(1).toSeconds() / 5;

    @Test
    void noPassIsLateWhileTheDisksCanSpareItsCopies() {
        assertThat(passesInADay(2 << 20, A_DAY)).isEqualTo(PASSES);
    }

    @Test
    void passesLeaveHalfOfTheSpareRoom() {
        assertThat(3 * (passesInADay(100 << 20, A_DAY) - 1) * (100 << 20)).isLessThan(DISK.spareBytes() / 2);
    }

    @Test
    void underASizeLimitNothingIsSpare() {
        assertThat(passesInADay(2 << 20, new Retention(A_DAY.ageMs(), TIB / 2))).isLessThan(PASSES);
    }

    private static long passesInADay(long bytesEach, Retention retention) {
        PassBudget budget = new PassBudget();
        budget.fitTo(DISK, retention);
        long made = 0;
        for (long pass = 0; pass < PASSES; pass++) {
            long now = Duration.ofSeconds(5 * pass).toNanos();
            if (budget.isLeft(now)) {
                budget.charge(bytesEach, now);
                made++;
            }
        }
        return made;
    }
}
