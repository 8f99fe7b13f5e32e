package io.cleave.server.log.close;

import static io.cleave.server.log.wire.Answer.Kind.HAS;
import static io.cleave.server.log.wire.Answer.Kind.MAY_HAVE_LOST;
import static io.cleave.server.log.wire.Answer.Kind.NEVER_HAD;
import static io.cleave.server.log.wire.Answer.Kind.SILENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.log.wire.Answer;
import java.util.List;
import org.junit.jupiter.api.Test;

class VerdictTest {
    @Test
    void oneCopyIsEnoughToKeepAnEntry() {
        assertThat(Verdict.of(3, List.of(MAY_HAVE_LOST, HAS))).isEqualTo(Verdict.PRESENT);
    }

    @Test
    void twoTrustedBookiesOrAllThreeProveAnEntryAbsent() {
        assertThat(Verdict.of(3, List.of(NEVER_HAD, NEVER_HAD))).isEqualTo(Verdict.ABSENT);
        assertThat(Verdict.of(3, List.of(MAY_HAVE_LOST, MAY_HAVE_LOST, MAY_HAVE_LOST)))
                .isEqualTo(Verdict.ABSENT);
        assertThat(Verdict.of(2, List.of(NEVER_HAD))).isEqualTo(Verdict.ABSENT);
        assertThat(Verdict.of(1, List.of(MAY_HAVE_LOST))).isEqualTo(Verdict.ABSENT);
    }

    /** Bookies 0 and 1 acknowledged the entry, and at most one of them has lost it since. */
    @Test
    void anAcknowledgedEntryIsNeverJudgedAbsent() {
        for (Answer.Kind intact : List.of(HAS, SILENT)) {
            for (Answer.Kind unlucky : List.of(HAS, MAY_HAVE_LOST, SILENT)) {
                for (Answer.Kind third : Answer.Kind.values()) {
                    assertThat(Verdict.of(3, List.of(intact, unlucky, third))).isNotEqualTo(Verdict.ABSENT);
                }
            }
        }
    }
}
