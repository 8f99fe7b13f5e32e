package io.cleave.server.kafka.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RingWaitsTest {
    private final RingWaits waits = new RingWaits(Duration.ofHours(1));

    @Test
    void aQuestionIsHeldUntilTheRingIsNewerThanItsOwn() {
        waits.tableChanged(known -> known < 5);
        var level = waits.newerThan(5);
        var ahead = waits.newerThan(6);
        assertThat(waits.newerThan(4)).isDone();
        assertThat(level).isNotDone();

        waits.tableChanged(known -> known < 6);
        assertThat(level).isDone();
        assertThat(ahead).isNotDone();
    }

    @Test
    void aQuestionIsLetGoWithoutNews() {
        assertThat(new RingWaits(Duration.ofMillis(1)).newerThan(0)).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void onlySoManyAreHeldAtOnce() {
        assertThat(Stream.generate(() -> waits.newerThan(0)).limit(RingWaits.MAX_HELD))
                .noneMatch(wait -> wait.isDone());
        assertThat(waits.newerThan(0)).isDone();

        waits.tableChanged(known -> known < 1);
        assertThat(waits.newerThan(1)).isNotDone();
    }
}
