package io.cleave.server.log.builtin.disk;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SyncScheduleTest {
    private static final long BUSY = 1;
    private static final long QUIET = 2;
    private static final long MS = 1_000_000;

    private final SyncSchedule schedule = new SyncSchedule(0);
    private long now;

    @Test
    void aQuietLogWaitsOnlyWhileABusyOneIsAboutToWrite() {
        writeBoth();

        assertThat(schedule.patienceNanos(QUIET, now + MS)).isEqualTo(SyncSchedule.BUSY_GAP_NANOS - MS);
        assertThat(schedule.patienceNanos(QUIET, now + 6 * MS)).isZero();
    }

    @Test
    void aQuietLogThatSuddenlyWritesAgainDoesNotWait() {
        writeBoth();
        schedule.patienceNanos(QUIET, now);

        assertThat(schedule.patienceNanos(QUIET, now + MS)).isZero();
    }

    @Test
    void quietLogsDoNotWaitForEachOther() {
        for (int entry = 0; entry < 1000; entry++) {
            assertThat(schedule.patienceNanos(entry % 5, entry * MS)).isZero();
        }
    }

    private void writeBoth() {
        for (int entry = 0; entry < 500; entry++) {
            now += MS;
            assertThat(schedule.patienceNanos(BUSY, now)).isZero();
            if (entry % 5 == 0) {
                schedule.patienceNanos(QUIET, now);
            }
        }
    }
}
