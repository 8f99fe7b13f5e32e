package io.cleave.core.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JitWarmupTest {
    @Test
    void goesAllTheWayThroughASplitAndAFailover() {
        assertThat(JitWarmup.play()).isTrue();
    }
}
