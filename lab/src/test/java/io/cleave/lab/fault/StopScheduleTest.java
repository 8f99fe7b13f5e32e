package io.cleave.lab.fault;

import static io.cleave.lab.history.LabClock.MILLISECOND;
import static io.cleave.lab.history.LabClock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StopScheduleTest {
    private static final long RUN = 60 * SECOND;

    private record Stop(long from, long length) {}

    /** @param late how long after each wish the lab wakes */
    private static List<Stop> play(LongToDoubleFunction shareAt, long late) {
        StopSchedule schedule = new StopSchedule(shareAt, new SplittableRandom(1), 0);
        List<Stop> stops = new ArrayList<>();
        long now = 0;
        while (now < RUN) {
            if (schedule.isDue(now)) {
                Stop stop = new Stop(now, schedule.length() + late);
                stops.add(stop);
                now += stop.length();
                schedule.stopped(stop.from(), now);
            } else {
                now = schedule.lookAgainAt() + late;
            }
        }
        return stops;
    }

    @ParameterizedTest
    @CsvSource({"0.5, 0", "0.1, 0", "0.95, 0", "0, 0", "1, 0", "0.5, 4", "0.9, 4"})
    void theMachineRunsForItsShareEvenIfTheLabWakesLate(double share, int lateMs) {
        long stopped = play(unused -> share, lateMs * MILLISECOND).stream()
                .mapToLong(Stop::length)
                .sum();

        assertThat(1 - (double) stopped / RUN).isCloseTo(share, within(0.005));
    }

    @Test
    void stopsAreIrregularAndNeverMerge() {
        List<Stop> stops = play(unused -> 0.5, 0);

        assertThat(stops).extracting(Stop::length).allMatch(length -> length >= 5_000 && length <= 50_000);
        assertThat(stops)
                .extracting(Stop::length)
                .anyMatch(length -> length < 6_000)
                .anyMatch(length -> length > 49_000);
        for (int i = 1; i < stops.size(); i++) {
            assertThat(stops.get(i).from() - stops.get(i - 1).from())
                    .isGreaterThan(stops.get(i - 1).length() + MILLISECOND);
        }
    }

    @Test
    void followsAShareThatChangesEverySecond() {
        List<Stop> stops = play(now -> now / SECOND % 2 == 0 ? 1 : 0.5, 0);

        assertThat(stops).allMatch(stop -> stop.from() / SECOND % 2 == 1);
        assertThat((double) stops.stream().mapToLong(Stop::length).sum() / RUN).isCloseTo(0.25, within(0.01));
    }
}
