package io.cleave.server.store.member;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.Address;
import io.cleave.server.store.MemberStatus;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ContinuityTest {
    @Test
    void aHistoryIsUnbrokenOnlyUnderALeaderThatCertainlyHasAllOfIt() {
        MemberStatus leading = status(2, 5, 5L << 32, 1);
        assertThat(sinceAfter(status(2, 4, 4L << 32 | 9, 1), leading)).isEqualTo(3);
        assertThat(sinceAfter(status(2, 4, 4L << 32 | 8, 1), leading)).isEqualTo(5);
        assertThat(sinceAfter(status(2, 4, 5L << 32, 1), leading)).isEqualTo(5);
        assertThat(sinceAfter(leading, leading)).isEqualTo(5);
        assertThat(sinceAfter(status(2, 4, 4L << 32 | 9, 1), status(2, 5, 5L << 32, 0)))
                .isEqualTo(5);
    }

    @Test
    void itTakesAMajorityInThePresentEpoch() {
        MemberStatus eldest = status(1, 5, 0, 1);
        assertThat(Continuity.unbrokenSince(5, List.of(eldest, status(2, 5, 0, 3), status(3, 5, 0, 5))))
                .isEqualTo(3);
        assertThat(Continuity.unbrokenSince(5, List.of(eldest, status(2, 4, 0, 1), status(3, 5, 0, 0))))
                .isEqualTo(5);
        assertThat(Continuity.unbrokenSince(5, List.of(eldest, eldest))).isEqualTo(5);
    }

    private static long sinceAfter(MemberStatus winner, MemberStatus leader) {
        Continuity continuity = new Continuity();
        continuity.servesIn(3);
        continuity.elected(winner, status(1, 4, 4L << 32 | 9, 3));
        continuity.follows(leader);
        continuity.servesIn(5);
        return continuity.sinceEpoch();
    }

    private static MemberStatus status(int id, long epoch, long zxid, long since) {
        var identity = new MemberStatus.Identity(
                "store", true, Collections.nCopies(3, new Address("127.0.0.1", 1)), id, List.of(), since);
        return new MemberStatus(
                id, MemberStatus.Trust.CAUGHT_UP, epoch, zxid, epoch, "", MemberStatus.Progress.NONE, identity, "");
    }
}
