package io.cleave.core.node.warmup;

import org.junit.jupiter.params.provider.ValueSource;
import org.junit.jupiter.params.ParameterizedTest;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JitWarmupTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void goesAllTheWayThroughASplitAndAFailover(boolean continuesLogs) {
        assertThat(JitWarmup.play(continuesLogs)).isTrue();
    }
}
