package io.cleave.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.protocol.Directory;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class OwnerCallsTest {
    private static final Address THERE = new Address("there", 1);
    private static final Member OWNER =
            new Member(new NodeInfo(1, "m", THERE, THERE, THERE), 0, Incarnation.NONE, true, false);

    private final AtomicInteger asked = new AtomicInteger();
    private final OwnerCalls<Integer> calls =
            new OwnerCalls<>((to, question) -> answer((Directory.PassedLeave) question));

    @Test
    void aRefusedQuestionIsAskedAgain() {
        assertThat(askUntil(answer -> answer == 3, Duration.ofMinutes(1))).contains(3);
    }

    @Test
    void butNotForEver() {
        assertThat(askUntil(answer -> false, Duration.ofMillis(250))).isEmpty();
    }

    private Optional<Integer> askUntil(Predicate<Integer> isServed, Duration timeout) {
        return calls.askUntilServed(() -> OWNER, id -> new Directory.PassedLeave(id, "g", "m"), isServed, timeout)
                .join();
    }

    private void answer(Directory.PassedLeave question) {
        calls.answered(question.id(), asked.incrementAndGet());
    }
}
