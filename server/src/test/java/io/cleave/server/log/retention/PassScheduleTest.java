package io.cleave.server.log.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Retention;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PassScheduleTest {
    private static final Retention LIMITED = new Retention(Retention.DEFAULT.ageMs(), 1600);

    private final PassSchedule schedule = new PassSchedule(0);

    @Test
    void passesSlowDownAndAChangeOrGrowthBeyondTheLimitBringsOneAtOnce() {
        assertThat(pauseAfterManyPasses(0)).hasMinutes(15);
        assertThat(pause(LIMITED, 1601)).hasSeconds(1);
        assertThat(pauseAfterManyPasses(1601)).as("while passes free nothing").hasMinutes(15);
        assertThat(pause(LIMITED, 1701)).hasSeconds(1);

        pauseAfterManyPasses(0);
        assertThat(pause(Retention.DEFAULT, 0)).hasSeconds(1);
    }

    @Test
    void aDiskThatBecomesFullBringsOnePassAtOnce() {
        pauseAfterManyPasses(1601);
        schedule.noteDisk(LIMITED, true);
        assertThat(pause(LIMITED, 1602)).hasSeconds(1);

        pauseAfterManyPasses(1602);
        schedule.noteDisk(LIMITED, true);
        assertThat(pause(LIMITED, 1602)).hasMinutes(15);
    }

    /** Ledgers age only between two passes of one process. */
    @Test
    void aProcessMakesItsSecondPassAfterThreeMinutes() {
        long first = schedule.nanosUntilDue(Retention.DEFAULT, 0, 0);
        schedule.passed(first);
        Duration second = Duration.ofNanos(first + schedule.nanosUntilDue(Retention.DEFAULT, 0, first));

        assertThat(second).hasMinutes(3);
    }

    private Duration pauseAfterManyPasses(long recordBytes) {
        for (int pass = 0; pass < 20; pass++) {
            pause(LIMITED, recordBytes);
            schedule.passed(0);
        }
        return pause(LIMITED, recordBytes);
    }

    private Duration pause(Retention retention, long recordBytes) {
        return Duration.ofNanos(schedule.nanosUntilDue(retention, recordBytes, 0));
    }
}
