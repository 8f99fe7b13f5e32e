package io.cleave.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.Address;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LongAnswersTest {
    private static final long SECOND = 1_000_000_000;
    private static final Address ASKER = new Address("asker", 1);

    private final LongAnswers answers = new LongAnswers();

    @Test
    void repeatsAnAnswerEverMoreRarelyButNeverStops() {
        assertThat(LongStream.range(0, 16).filter(second -> answers.maySend(ASKER, 5, second * SECOND)))
                .containsExactly(0L, 1L, 3L, 7L, 11L, 15L);
    }

    @Test
    void answersANewQuestionAtOnce() {
        assertThat(answers.maySend(ASKER, 5, 0)).isTrue();
        assertThat(answers.maySend(ASKER, 6, 0)).isTrue();
        assertThat(answers.maySend(new Address("other", 1), 6, 0)).isTrue();
    }
}
