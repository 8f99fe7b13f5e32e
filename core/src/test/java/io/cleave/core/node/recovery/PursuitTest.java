package io.cleave.core.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PursuitTest {
    @Test
    void shortReadsStayCaughtUpHoweverTheyVary() {
        assertThat(caughtUpAfterReadsOf(900, 200, 60, 58, 30, 70, 40))
                .containsExactly(false, false, false, true, true, true, true);
    }

    @Test
    void aLongReadIsNotCaughtUpJustBecauseTheOneBeforeWasNoLonger() {
        assertThat(caughtUpAfterReadsOf(10, 400, 600, 600, 20)).containsExactly(true, false, false, false, true);
    }

    @Test
    void readsThatNeverGetShortAreAcceptedInTheEnd() {
        assertThat(caughtUpAfterReadsOf(800, 800, 800, 800, 600)).containsExactly(false, false, false, true, true);
    }

    private static List<Boolean> caughtUpAfterReadsOf(int... millis) {
        Pursuit pursuit = new Pursuit();
        List<Boolean> verdicts = new ArrayList<>();
        long now = 0;
        for (int each : millis) {
            pursuit.began(now);
            now += Duration.ofMillis(each).toNanos();
            pursuit.ended(true, now);
            verdicts.add(pursuit.isCaughtUp(now));
        }
        return verdicts;
    }
}
