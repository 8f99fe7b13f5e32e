package io.cleave.server.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.server.kafka.common.Refusal;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class UnknownProducerErrorsTest {
    private static final List<Errors> UNTIL_TOLD =
            List.of(Errors.NOT_LEADER_OR_FOLLOWER, Errors.NOT_LEADER_OR_FOLLOWER, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);

    private final UnknownProducerErrors unknownProducers = new UnknownProducerErrors();
    private long nowNanos;

    @Test
    void aWriterToADeletedTopicHearsLibrdkafkasErrorAndThenJavas() {
        assertThat(answer(0, Outcome.NOT_OWNER)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(answer(0, Outcome.OK)).isEqualTo(Errors.NONE);

        assertThat(answer(1, Outcome.FIRST_BATCH_MISSING)).isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
        assertThat(answer(1, Outcome.FIRST_BATCH_MISSING)).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @Test
    void batchesRightBehindARefusedFirstOneAreSentBackUntilTheirProducerInsists() {
        answer(0, Outcome.NOT_OWNER);

        for (Errors expected : UNTIL_TOLD) {
            assertThat(answer(1, Outcome.FIRST_BATCH_MISSING)).isEqualTo(expected);
            assertThat(answer(2, Outcome.FIRST_BATCH_MISSING)).isEqualTo(expected);
        }

        nowNanos += Duration.ofMinutes(2).toNanos();
        assertThat(answer(9, Outcome.FIRST_BATCH_MISSING)).isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
    }

    /** The dead owner had stored batch 5. Its heir refuses 5 and 6 while it replays, and is ready when 7 comes. */
    @Test
    void batchesRightBehindARefusedOneAreNotCalledOutOfOrderUnlessTheGapStays() {
        answer(5, Outcome.NOT_OWNER);
        answer(6, Outcome.NOT_OWNER);

        for (Errors expected : UNTIL_TOLD) {
            for (int sequence = 7; sequence < 11; sequence++) {
                assertThat(answer(sequence, Outcome.OUT_OF_SEQUENCE)).isEqualTo(expected);
            }
        }
    }

    /** The batch before it went to the former owner, or this node has forgotten refusing it. */
    @Test
    void aGapThatThisNodeKnowsNothingOfIsNotCalledOutOfOrderAtOnce() {
        for (Errors expected : UNTIL_TOLD) {
            assertThat(answer(7, Outcome.OUT_OF_SEQUENCE)).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"DISK_FULL", "UNKNOWN", "TOO_MANY_PRODUCERS", "PENDING", "OK"})
    void aProducerThatKeepsTryingToFillTheGapIsNeverToldOfIt(Outcome ofEarlierBatch) {
        for (int round = 0; round < 10; round++) {
            answer(6, ofEarlierBatch);
            assertThat(answer(7, Outcome.OUT_OF_SEQUENCE)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        }
    }

    private Errors answer(int sequence, Outcome outcome) {
        Append append = new Append("t", 1, 7, 0, sequence, 1, 0, ByteBuffer.allocate(0));
        Refusal refusal = unknownProducers.answer(append, Appended.without(outcome), nowNanos);
        return refusal == null ? Errors.NONE : refusal.error();
    }
}
