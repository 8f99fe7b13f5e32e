package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.Test;

/** What clients hear from an owner whose log has been closed behind its back. */
class DeposedOwnerTest {
    private static final short VERSION = 12;
    private static final Duration POLL = Duration.ofSeconds(10);

    private final LoneNode node = new LoneNode();

    /** An entry in flight at a close may be in the log. A client that was told otherwise could store the batch twice. */
    @Test
    void anAppendInFlightIsReportedAsUnknownAndOnlyLaterOnesAsRefused() {
        assertThat(append()).isEqualTo(Errors.NONE);

        node.closeItsLog();

        assertThat(append()).isEqualTo(Errors.REQUEST_TIMED_OUT);
        assertThat(append()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    /** An empty answer says that nothing has been appended, while the heir may have taken any number of records. */
    @Test
    void aLongPollEndsInSilenceOnlyWhileTheNodeCanProveThatItIsTheOwner() {
        FetchTopic topic = new FetchTopic().setTopic("t").setPartitions(List.of(new FetchPartition()));
        int session = call(new FetchRequestData().setSessionEpoch(0).setTopics(List.of(topic)), new FetchResponseData())
                .sessionId();
        assertThat(poll(session, 1).responses()).isEmpty();

        node.closeItsLog();

        assertThat(poll(session, 2).responses())
                .extracting(answer -> Errors.forCode(answer.partitions().get(0).errorCode()))
                .containsExactly(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void theLogsOwnWritesAreProofEnoughButOnlyThoseAfterThePollBegan() {
        FetchTopic topic = new FetchTopic().setTopic("t").setPartitions(List.of(new FetchPartition()));
        int session = call(new FetchRequestData().setSessionEpoch(0).setTopics(List.of(topic)), new FetchResponseData())
                .sessionId();
        node.create("written-before", 1);
        node.pass(Duration.ZERO);
        node.looks = 0;

        assertThat(poll(session, 1).responses()).isEmpty();
        assertThat(node.looks).isEqualTo(1);

        node.isAlwaysWriting = true;
        assertThat(poll(session, 2).responses()).isEmpty();
        assertThat(node.looks).isEqualTo(1);
    }

    private Errors append() {
        MemoryRecords records = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
        ProduceRequestData request = new ProduceRequestData().setAcks((short) -1);
        request.topicData()
                .add(new TopicProduceData()
                        .setName("t")
                        .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
        ProduceResponseData response = call(request, new ProduceResponseData());
        return Errors.forCode(response.responses()
                .iterator()
                .next()
                .partitionResponses()
                .get(0)
                .errorCode());
    }

    private FetchResponseData poll(int session, int epoch) {
        FetchRequestData request = new FetchRequestData()
                .setSessionId(session)
                .setSessionEpoch(epoch)
                .setMinBytes(1)
                .setMaxWaitMs((int) POLL.toMillis());
        return call(request, new FetchResponseData());
    }

    private <M extends ApiMessage> M call(ApiMessage request, M response) {
        ApiKeys key = ApiKeys.forId(request.apiKey());
        RequestHeaderData header =
                new RequestHeaderData().setRequestApiKey(key.id).setRequestApiVersion(VERSION);
        ByteBuffer body = RequestUtils.serialize(header, key.requestHeaderVersion(VERSION), request, VERSION);
        node.channel.writeInbound(Unpooled.buffer().writeInt(body.remaining()).writeBytes(body));
        node.pass(Duration.ZERO);
        // Only the timers move on. A node whose clock ran ahead would take an earlier write for a later one.
        node.channel.advanceTimeBy(POLL.toMillis(), TimeUnit.MILLISECONDS);
        node.pass(Duration.ZERO);

        ByteBuf frame = node.channel.readOutbound();
        ByteBufferAccessor in =
                new ByteBufferAccessor(ByteBuffer.wrap(ByteBufUtil.getBytes(frame.skipBytes(Integer.BYTES))));
        frame.release();
        new ResponseHeaderData(in, key.responseHeaderVersion(VERSION));
        response.read(in, VERSION);
        return response;
    }
}
