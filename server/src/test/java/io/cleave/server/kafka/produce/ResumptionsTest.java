package io.cleave.server.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.topic.Append;
import io.cleave.core.topic.Outcome;
import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResumptionsTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void aBatchThatATopicTakesForAForgottenProducersResumesOnceItHasComeBackTwice(int sequence) {
        Resumptions resumptions = new Resumptions();
        Append batch = new Append("t", 1, 7, 0, sequence, 1, 0, ByteBuffer.allocate(8));

        for (int round = 0; round < 2; round++) {
            assertThat(resumptions.mayResume(batch, round)).isFalse();
            assertThat(resumptions.sendsBack(batch, Outcome.UNKNOWN_PRODUCER, round))
                    .isTrue();
        }

        assertThat(resumptions.mayResume(batch, 2)).isTrue();
    }
}
