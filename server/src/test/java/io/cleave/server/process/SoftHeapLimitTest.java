package io.cleave.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SoftHeapLimitTest {
    @ParameterizedTest
    @CsvSource({"256, 512, 4096, 512", "300, 512, 4096, 1200", "900, 512, 4096, 2048", "400, 512, 700, 512"})
    void followsWhatIsAliveBetweenTheGivenLimitAndHalfOfTheHeap(long alive, long given, long max, long expected) {
        assertThat(SoftHeapLimit.limitFor(alive, given, max)).isEqualTo(expected);
    }
}
