package io.cleave.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RehearsalTest {
    @Test
    void goesAllTheWayThroughASplitAndAFailover() {
        assertThat(Rehearsal.play()).isTrue();
    }
}
