package io.cleave.core.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JitWarmupTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void goesAllTheWayThroughASplitAndAFailover(boolean continuesLogs) {
        assertThat(JitWarmup.play(continuesLogs)).isTrue();
    }
}
