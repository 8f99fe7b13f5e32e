package io.cleave.gateway.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a reader is told of a partition whose owner is late. */
class UnconfirmedTest extends TwoOwners {
    /** Owners answer, stall and take appends at random, and the reader often asks for the same offset again. */
    @ParameterizedTest
    @CsvSource({"4, -1", "11, -1", "12, -1", "12, 0"})
    void anAnswerWithoutAnErrorHasAnEndThatCoversAllEarlierAppends(short fetchVersion, int epoch) {
        version = fetchVersion;
        sessionEpoch = epoch;
        Random random = new Random(1);
        List<String> topics = List.of(QUICK, SLOW);
        long[] ends = {1, 1};
        Set<String> told = new HashSet<>();
        for (int i = 0; i < 300; i++) {
            ends[random.nextInt(2)]++;
            long[] confirmed = ends.clone();
            fetch(Map.of(QUICK, 0L, SLOW, 0L));
            Optional<FetchResponseData> response = response();
            for (; response.isEmpty(); response = response()) {
                int node = random.nextInt(3);
                if (polls.isOpen(node)) {
                    PartitionData data = inLife(1, polls.isCheck(node) ? atEnd(0) : withRecord(0));
                    answer(node, Map.of(topics.get(node), data.setHighWatermark(ends[node])));
                } else {
                    pass(Duration.ofMillis(random.nextInt(400)));
                }
            }
            for (var topic : response.get().responses()) {
                PartitionData data = topic.partitions().get(0);
                if (data.errorCode() == Errors.NONE.code()) {
                    told.add(topic.topic());
                    assertThat(data.highWatermark()).isGreaterThanOrEqualTo(confirmed[topics.indexOf(topic.topic())]);
                }
            }
        }
        assertThat(told).hasSameElementsAs(topics);
    }

    /** Any partition's error would make it drop the whole response and rejoin its group. */
    @Test
    void kafkajsIsToldNothingOfAStalledOwnersPartition() {
        version = 11;
        fetch(Map.of(QUICK, 0L, SLOW, 0L));
        answer(0, Map.of(QUICK, withRecord(0)));
        pass(Duration.ofMillis(310));

        assertThat(response().orElseThrow().responses())
                .extracting(topic -> topic.topic())
                .containsExactly(QUICK);
    }

    @Test
    void aHealthyOwnersPartitionIsNeverRefusedBecauseAnotherWasQuicker() {
        for (long offset = 0; offset < 3; offset++) {
            fetch(Map.of(QUICK, offset, SLOW, offset));
            answer(0, Map.of(QUICK, inLife(1, withRecord(offset))));
            pass(Duration.ofMillis(100));
            answer(1, Map.of(SLOW, inLife(1, withRecord(offset))));

            assertThat(answerAbout(SLOW).records().sizeInBytes()).isPositive();
        }
    }

    /** Sarama does so for 2 s. */
    @Test
    void aSlowOwnerIsReadByAReaderThatStopsAskingForARefusedPartition() {
        version = 4;
        fetch(Map.of(QUICK, 0L, SLOW, 0L));
        answer(0, Map.of(QUICK, withRecord(0)));
        pass(Duration.ofMillis(400));
        assertThat(answerAbout(SLOW).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
        fetch(Map.of(QUICK, 1L));
        answer(1, Map.of(SLOW, inLife(1, withRecord(0))));
        answer(0, Map.of(QUICK, withRecord(1)));
        assertThat(response()).isPresent();

        fetch(Map.of(QUICK, 2L, SLOW, 0L));
        if (polls.isOpen(0)) {
            answer(0, Map.of(QUICK, withRecord(2)));
        }
        pass(Duration.ofMillis(400));
        answer(1, Map.of(SLOW, inLife(1, withRecord(0))));
        pass(Duration.ofMillis(400));

        assertThat(answerAbout(SLOW).records().sizeInBytes()).isPositive();
    }

    @Test
    void aPartitionThatIsChangingHandsIsWaitedFor() {
        fetch(Map.of(QUICK, 0L, SLOW, 0L));
        answer(1, Map.of(SLOW, withError(Errors.NOT_LEADER_OR_FOLLOWER)));
        answer(0, Map.of(QUICK, withRecord(0)));
        pass(Duration.ofMillis(100));
        while (polls.isOpen(1)) {
            answer(1, Map.of(SLOW, atEnd(0)));
        }

        assertThat(answerAbout(SLOW).highWatermark()).isZero();
    }
}
