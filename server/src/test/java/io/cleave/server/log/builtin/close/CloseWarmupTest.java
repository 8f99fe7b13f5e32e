package io.cleave.server.log.builtin.close;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.log.Members;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CloseWarmupTest {
    @Test
    void itReachesTheEndOfItsLog() {
        assertThat(CloseWarmup.play(Members.on("a", "b", "c", "d").table()))
                .succeedsWithin(Duration.ofMinutes(1))
                .isEqualTo(CloseWarmup.ENTRIES);
    }
}
