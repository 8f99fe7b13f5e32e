package io.cleave.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Member 1 has had two processes, and another member has heard of only one of them. */
class MemberStatusTest {
    private static final Address ADDRESS = new Address("127.0.0.1", 9620);
    private static final Successor EARLIER = new Successor(1, ADDRESS, 10, 111);
    private static final Successor LATER = new Successor(1, ADDRESS, 20, 222);

    @Test
    void aProcessThatHasClaimedItsIdSinceHasIt() {
        MemberStatus answer = answerOf(LATER);

        assertThat(answer.lacksItsIdIn(List.of(EARLIER))).isTrue();
        assertThat(answer.lacksItsIdIn(answer.withItsOwnClaim(List.of(EARLIER))))
                .isFalse();
    }

    @Test
    void aReplacedProcessDoesNotGetItsIdBackByItsOwnWord() {
        MemberStatus answer = answerOf(EARLIER);

        assertThat(answer.lacksItsIdIn(answer.withItsOwnClaim(List.of(LATER)))).isTrue();
    }

    private static MemberStatus answerOf(Successor process) {
        MemberStatus.Identity identity =
                new MemberStatus.Identity("store", true, List.of(ADDRESS), process.processId(), List.of(process), 0);
        return new MemberStatus(
                1, MemberStatus.Trust.CAUGHT_UP, 1, 1, 1, "cluster", MemberStatus.Progress.NONE, identity, "");
    }
}
