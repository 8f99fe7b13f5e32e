package io.cleave.core.node;

import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThat;

class RehearsalTest {
    @Test
    void goesAllTheWayThroughASplitAndAFailover() {
        assertThat(Rehearsal.play()).isTrue();
    }
}
