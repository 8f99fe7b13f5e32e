package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Whatever makes librdkafka raise its epoch makes it renumber its unanswered batches for every topic, stored or not. */
class LibrdkafkaProducerTest {
    private static final Errors SENT_BACK = Errors.NOT_LEADER_OR_FOLLOWER;

    private final StockCalls calls = new StockCalls(new LoneNode());

    @BeforeEach
    void greet() {
        calls.call(
                new ApiVersionsRequestData().setClientSoftwareName("librdkafka").setClientSoftwareVersion("2"), 3);
    }

    /** It is the same if the topic has just failed over, or if the batch's first attempt was lost with a connection. */
    @Test
    void aProducerOfAnEarlierTopicNumbersOnOnceItHasShownThatNoEarlierBatchIsLeft() {
        assertThat(send(5, 6)).containsOnly(SENT_BACK);
        assertThat(send(5, 6)).containsOnly(SENT_BACK);

        assertThat(send(5, 6, 7, 6)).containsOnly(Errors.NONE);

        assertThat(calls.produce(batch(8)).baseOffset()).isEqualTo(3);
        assertThat(send(4)).doesNotContain(Errors.NONE, Errors.DUPLICATE_SEQUENCE_NUMBER);
    }

    @Test
    void soDoesOneUnderABindingsName() {
        calls.call(new ApiVersionsRequestData().setClientSoftwareName("karafka").setClientSoftwareVersion("2"), 3);

        aProducerOfAnEarlierTopicNumbersOnOnceItHasShownThatNoEarlierBatchIsLeft();
    }

    /** A topic of several partitions refuses appends while they are being deleted. That refusal isn't one of the two. */
    @Test
    void soDoesOneWhoseBatchWasSentBackDuringItsTopicsDeletion() {
        calls.node().grow("t", 2);
        assertThat(send(0, 1)).containsOnly(Errors.NONE);

        calls.node().beginDeleting("t");
        assertThat(send(2)).containsOnly(SENT_BACK);
        calls.node().pass(Duration.ofSeconds(1));
        calls.node().create("t", 1);

        assertThat(send(2, 2)).containsOnly(SENT_BACK);
        assertThat(calls.produce(batch(2)).baseOffset()).isZero();
        assertThat(calls.produce(batch(3)).baseOffset()).isEqualTo(1);
    }

    @Test
    void aBatchThatOvertookTheFirstIsStoredBehindIt() {
        assertThat(send(1)).containsOnly(SENT_BACK);

        assertThat(calls.produce(batch(0)).baseOffset()).isZero();
        assertThat(calls.produce(batch(1)).baseOffset()).isEqualTo(1);
    }

    @Test
    void aBatchThatOvertookAnEarlierOneNeverResumesAheadOfIt() {
        assertThat(send(6, 6, 5, 6, 6, 6, 5, 6)).containsOnly(SENT_BACK);

        assertThat(calls.produce(batch(5)).baseOffset()).isZero();
        assertThat(calls.produce(batch(6)).baseOffset()).isEqualTo(1);
    }

    /** Metadata can wait for seconds for another topic's heir, and an append that times out raises the epoch. */
    @Test
    void answersToAppendsPassAWaitingMetadataRequestAndKeepTheirOwnOrder() {
        OpenRequests open = new OpenRequests(1 << 20);
        var metadata = start(open, Api.METADATA);
        var first = start(open, Api.PRODUCE);
        var second = start(open, Api.PRODUCE);

        second.response = Unpooled.EMPTY_BUFFER;
        assertThat(open.takeAnswered(true)).isNull();
        first.response = Unpooled.EMPTY_BUFFER;
        assertThat(open.takeAnswered(false)).isNull();
        assertThat(open.takeAnswered(true)).isSameAs(first);
        assertThat(open.takeAnswered(true)).isSameAs(second);
        assertThat(open.takeAnswered(true)).isNull();
        metadata.response = Unpooled.EMPTY_BUFFER;
        assertThat(open.takeAnswered(true)).isSameAs(metadata);
        assertThat(open.isEmpty()).isTrue();
    }

    private OpenRequests.Slot start(OpenRequests open, Api api) {
        var slot = new OpenRequests.Slot(calls.node().budgets.arrived(), 0);
        open.admit(slot);
        open.start(slot, api);
        return slot;
    }

    private List<Errors> send(int... sequences) {
        List<Errors> answers = new ArrayList<>();
        for (int sequence : sequences) {
            answers.add(Errors.forCode(calls.produce(batch(sequence)).errorCode()));
        }
        return answers;
    }

    private static MemoryRecords batch(int sequence) {
        SimpleRecord record = new SimpleRecord(0, new byte[] {(byte) sequence});
        return MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, sequence, record);
    }
}
