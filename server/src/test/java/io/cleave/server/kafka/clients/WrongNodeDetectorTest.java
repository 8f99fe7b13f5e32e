package io.cleave.server.kafka.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class WrongNodeDetectorTest {
    private final WrongNodeDetector detector = new WrongNodeDetector();
    private long nowNanos;

    @Test
    void aClientThatIsOnlyEverRefusedIsDisconnectedWhateverElseItAsks() {
        assertThat(answer(Errors.NOT_COORDINATOR, 5, Duration.ofSeconds(1))).isFalse();
        assertThat(detector.isLastResponse(new FindCoordinatorResponseData(), nowNanos))
                .isFalse();
        assertThat(answer(Errors.NOT_COORDINATOR, 1, Duration.ofSeconds(1))).isTrue();
    }

    @Test
    void aBurstOfRefusalsOrAnOccasionalOneIsTolerated() {
        assertThat(answer(Errors.NOT_COORDINATOR, 100, Duration.ofMillis(10))).isFalse();
        assertThat(answer(Errors.NONE, 1, Duration.ofMinutes(1))).isFalse();
        assertThat(answer(Errors.NOT_COORDINATOR, 4, Duration.ofMinutes(1))).isFalse();
    }

    @Test
    void aClientThatHasNamedThisNodeStays() {
        detector.confirm();

        assertThat(answer(Errors.NOT_COORDINATOR, 100, Duration.ofSeconds(1))).isFalse();
    }

    @Test
    void aJavaProducerOrConsumerThatIsOnlyEverRefusedIsDisconnectedToo() {
        short elsewhere = Errors.NOT_LEADER_OR_FOLLOWER.code();
        ProduceResponseData produced = new ProduceResponseData();
        produced.responses()
                .add(new TopicProduceResponse()
                        .setPartitionResponses(List.of(new PartitionProduceResponse().setErrorCode(elsewhere))));
        FetchResponseData fetched = new FetchResponseData()
                .setResponses(List.of(new FetchableTopicResponse()
                        .setPartitions(List.of(new FetchResponseData.PartitionData().setErrorCode(elsewhere)))));

        for (ApiMessage refusal : List.of(produced, fetched)) {
            WrongNodeDetector ofJava = new WrongNodeDetector();
            ofJava.countAppendsAndFetches();
            for (int second = 0; second <= 5; second++) {
                long atNanos = Duration.ofSeconds(second).toNanos();
                assertThat(ofJava.isLastResponse(refusal, atNanos)).isEqualTo(second == 5);
                assertThat(detector.isLastResponse(refusal, atNanos))
                        .as("another client")
                        .isFalse();
            }
        }
    }

    /** Returns whether any of them was the last. */
    private boolean answer(Errors error, int times, Duration gap) {
        boolean closed = false;
        for (int i = 0; i < times; i++) {
            closed |= detector.isLastResponse(new OffsetFetchResponseData().setErrorCode(error.code()), nowNanos);
            nowNanos += gap.toNanos();
        }
        return closed;
    }
}
