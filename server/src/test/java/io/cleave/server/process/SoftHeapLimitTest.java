package io.cleave.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SoftHeapLimitTest {
    private final SoftHeapLimit limit = new SoftHeapLimit();
    private long collectingMillis;

    @Test
    void aCollectorThatRunsHalfOfTheTimeIsBusyUntilItHasBeenCalmForLong() {
        assertThat(isBusyAfter(100, 150)).isFalse();
        assertThat(isBusyAfter(5, 500)).isTrue();
        assertThat(isBusyAfter(200, 80)).isTrue();
        assertThat(isBusyAfter(20, 10)).isTrue();
        assertThat(isBusyAfter(40, 10)).isFalse();
    }

    private boolean isBusyAfter(int looks, int millisPerLook) {
        boolean busy = false;
        for (int look = 0; look < looks; look++) {
            collectingMillis += millisPerLook;
            busy = limit.isBusy(collectingMillis);
        }
        return busy;
    }

    @ParameterizedTest
    @CsvSource({"256, 512, 4096, 512", "300, 512, 4096, 1200", "900, 512, 4096, 2048", "400, 512, 700, 512"})
    void followsWhatIsAliveBetweenTheGivenLimitAndHalfOfTheHeap(long alive, long given, long max, long expected) {
        assertThat(SoftHeapLimit.limitFor(alive, given, max)).isEqualTo(expected);
    }
}
