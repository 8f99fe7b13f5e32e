package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.kafka.memory.MemoryPool;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A few bytes of a request may name something that takes hundreds on the heap. */
class ManyEntriesTest {
    private static final int MANY = 100;

    private final LoneNode node = new LoneNode();
    private final MemoryPool entries = node.budgets.entries();

    static List<Named<ApiMessage>> wide() {
        var creation = new CreateTopicsRequestData().setValidateOnly(true);
        creation.topics()
                .add(new CreateTopicsRequestData.CreatableTopic()
                        .setName("new")
                        .setNumPartitions(MANY)
                        .setReplicationFactor((short) -1));
        List<ApiMessage> requests = List.of(
                creation,
                produce(MemoryRecords.EMPTY),
                new MetadataRequestData().setTopics(many(new MetadataRequestData.MetadataRequestTopic())),
                new DescribeConfigsRequestData()
                        .setResources(many(new DescribeConfigsRequestData.DescribeConfigsResource())),
                new FetchRequestData()
                        .setTopics(List.of(new FetchRequestData.FetchTopic()
                                .setPartitions(many(new FetchRequestData.FetchPartition())))),
                new ListOffsetsRequestData()
                        .setTopics(List.of(new ListOffsetsRequestData.ListOffsetsTopic()
                                .setPartitions(many(new ListOffsetsRequestData.ListOffsetsPartition())))),
                new DeleteRecordsRequestData()
                        .setTopics(List.of(new DeleteRecordsRequestData.DeleteRecordsTopic()
                                .setPartitions(many(new DeleteRecordsRequestData.DeleteRecordsPartition())))));
        return requests.stream()
                .map(request -> Named.of(request.getClass().getSimpleName(), request))
                .toList();
    }

    @AfterEach
    void close() {
        node.channel.finishAndReleaseAll();
    }

    @ParameterizedTest
    @MethodSource("wide")
    void aRequestThatFindsNoRoomLosesItsConnection(ApiMessage request) {
        entries.charge(entries.left());

        send(request);

        assertThat(node.channel.isOpen()).isFalse();
    }

    @ParameterizedTest
    @MethodSource("wide")
    void theRoomIsGivenBackWithTheAnswer(ApiMessage request) {
        send(request);

        assertThat(node.channel.outboundMessages()).hasSize(1);
        assertThat(entries.used()).isZero();
    }

    @Test
    void soundAppendsAndNarrowRequestsNeedNoRoom() {
        entries.charge(entries.left());

        send(produce(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[0]))));
        send(new MetadataRequestData().setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName("t"))));

        assertThat(node.channel.outboundMessages()).hasSize(2);
    }

    private static ApiMessage produce(MemoryRecords batch) {
        var request = new ProduceRequestData().setAcks((short) -1);
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName("t")
                        .setPartitionData(IntStream.range(0, MANY)
                                .mapToObj(i -> new ProduceRequestData.PartitionProduceData().setRecords(batch))
                                .toList()));
        return request;
    }

    private static <T> List<T> many(T entry) {
        return Collections.nCopies(MANY, entry);
    }

    private void send(ApiMessage request) {
        ApiKeys key = ApiKeys.forId(request.apiKey());
        short version = (short) Math.min(4, key.latestVersion());
        RequestHeader header = new RequestHeader(key, version, "test", 0);
        ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), request, version);
        node.channel.writeInbound(Unpooled.buffer().writeInt(body.remaining()).writeBytes(body));
        for (int turn = 0; turn < 20; turn++) {
            node.pass(Duration.ofMillis(10));
        }
    }
}
