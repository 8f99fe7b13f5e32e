package io.cleave.server.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitPaceTest {
    private static final long SECOND = 1_000_000_000L;

    private final CommitPace pace = new CommitPace();

    @Test
    void aCommitWaitsForAShortDebtAndIsRefusedOnlyForALongOne() {
        assertThat(pace.holdFor(false, SECOND, 0)).hasValue(SECOND);
        assertThat(pace.holdFor(false, 60 * SECOND, 100 * SECOND)).hasValue(3 * SECOND);
        assertThat(pace.holdFor(false, 61 * SECOND, 200 * SECOND)).isEmpty();
    }

    @Test
    void allOfAMembersCommitsBetweenTwoHeartbeatsShareOneWait() {
        assertThat(pace.holdFor(true, 30 * SECOND, 0)).hasValue(3 * SECOND);
        assertThat(pace.holdFor(true, 30 * SECOND, 2 * SECOND)).hasValue(SECOND);
        assertThat(pace.holdFor(true, 30 * SECOND, 4 * SECOND)).hasValue(0);

        pace.heartbeat();
        assertThat(pace.holdFor(true, 30 * SECOND, 5 * SECOND)).hasValue(3 * SECOND);
    }
}
