package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.cleave.common.CheckTags;
import io.cleave.common.Tags;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.Test;

/** A gateway takes an owner's silence about a topic to mean that its end hasn't moved. */
class GatewayPollTest {
    private static final short VERSION = 12;

    private final LoneNode node = new LoneNode();
    private int session;
    private int epoch;
    private long offset;

    @Test
    void anOwnerSaysWhenItHasNotLookedAtEveryTopicThatIsDue() {
        assertThat(isPartial(poll(List.of("t")))).isFalse();

        FetchResponseData response =
                poll(IntStream.range(0, 2000).mapToObj(i -> "missing-" + i).toList());

        assertThat(response.responses()).hasSizeLessThan(2000);
        assertThat(isPartial(response)).isTrue();
        assertThat(isPartial(poll(List.of()))).isFalse();
    }

    @Test
    void anOwnerRepeatsTheEndOfATopicThatIsNamedAgain() {
        poll(List.of("t"));
        assertThat(poll(List.of()).responses()).isEmpty();

        assertThat(poll(List.of("t")).responses()).hasSize(1);
    }

    @Test
    void aCheckGivesTheTopicsLifeButNoRecords() {
        append();
        var read = poll(List.of("t")).responses().get(0).partitions().get(0);

        var checked = poll(List.of("t"), CheckTags.checkOnly())
                .responses()
                .get(0)
                .partitions()
                .get(0);

        assertThat(read.records().sizeInBytes()).isPositive();
        assertThat(checked.records().sizeInBytes()).isZero();
        assertThat(CheckTags.lifeIn(checked.unknownTaggedFields()))
                .isPresent()
                .isEqualTo(CheckTags.lifeIn(read.unknownTaggedFields()));
    }

    @Test
    void aLiveReaderIsToldTheLifeOfItsTopic() {
        append();
        var read = poll(List.of("t"), new RawTaggedField(Tags.LIVE, new byte[0]))
                .responses()
                .get(0)
                .partitions()
                .get(0);

        assertThat(CheckTags.lifeIn(read.unknownTaggedFields())).isPresent();
    }

    @Test
    void soIsOneThatStartsAtTheEndOfAQuietTopicButOnlyOnce() {
        append();
        offset = 1;
        var live = new RawTaggedField(Tags.LIVE, new byte[0]);

        assertThat(poll(List.of("t"), live).responses())
                .singleElement()
                .satisfies(topic -> assertThat(
                                CheckTags.lifeIn(topic.partitions().get(0).unknownTaggedFields()))
                        .isPresent());
        assertThat(poll(List.of("t"), live).responses()).isEmpty();
    }

    private void append() {
        ProduceRequestData append = new ProduceRequestData().setAcks((short) -1);
        append.topicData()
                .add(new TopicProduceData()
                        .setName("t")
                        .setPartitionData(List.of(new PartitionProduceData()
                                .setRecords(
                                        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]))))));
        call(append);
    }

    private static boolean isPartial(FetchResponseData response) {
        return response.unknownTaggedFields().stream().anyMatch(field -> field.tag() == Tags.PARTIAL_FETCH);
    }

    private FetchResponseData poll(List<String> topics, RawTaggedField... tags) {
        FetchRequestData request = new FetchRequestData().setSessionId(session).setSessionEpoch(epoch++);
        topics.forEach(topic -> request.topics()
                .add(new FetchTopic()
                        .setTopic(topic)
                        .setPartitions(List.of(new FetchPartition().setFetchOffset(offset)))));
        request.unknownTaggedFields().add(new RawTaggedField(Tags.RING_VERSION, Longs.toByteArray(2)));
        request.unknownTaggedFields().addAll(List.of(tags));
        FetchResponseData response = new FetchResponseData(call(request), VERSION);
        session = response.sessionId();
        return response;
    }

    private ByteBufferAccessor call(ApiMessage request) {
        ApiKeys key = ApiKeys.forId(request.apiKey());
        RequestHeaderData header =
                new RequestHeaderData().setRequestApiKey(key.id).setRequestApiVersion(VERSION);
        ByteBuffer body = RequestUtils.serialize(header, key.requestHeaderVersion(VERSION), request, VERSION);
        node.channel.writeInbound(Unpooled.buffer().writeInt(body.remaining()).writeBytes(body));
        node.pass(Duration.ZERO);
        node.pass(Duration.ZERO);

        ByteBuf frame = node.channel.readOutbound();
        ByteBufferAccessor in =
                new ByteBufferAccessor(ByteBuffer.wrap(ByteBufUtil.getBytes(frame.skipBytes(Integer.BYTES))));
        frame.release();
        new ResponseHeaderData(in, key.responseHeaderVersion(VERSION));
        return in;
    }
}
