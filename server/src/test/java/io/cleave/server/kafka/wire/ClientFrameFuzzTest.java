package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.FuzzTarget;
import io.cleave.server.kafka.memory.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestUtils;

/** Whatever a client sends, the node lives on, answers or hangs up in time, and gets all of its memory back. */
class ClientFrameFuzzTest extends FuzzTarget {
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(61);

    @Override
    protected Stream<byte[]> seeds() {
        return Arrays.stream(Api.values())
                .flatMap(api -> IntStream.rangeClosed(0, api.key().latestVersion())
                        .filter(version -> api.speaks((short) version))
                        .mapToObj(version -> {
                            byte[] first = frame(Api.PRODUCE, 12);
                            byte[] second = frame(api, version);
                            return ByteBuffer.allocate(first.length + second.length)
                                    .put(first)
                                    .put(second)
                                    .array();
                        }));
    }

    @Override
    protected void check(byte[] sent) {
        LoneNode node = new LoneNode();
        node.channel.writeInbound(Unpooled.wrappedBuffer(sent));
        node.pass(Duration.ZERO);
        for (int waits = 0; waits <= node.started.size() && !allAnswered(node); waits++) {
            node.pass(LONGEST_WAIT);
        }
        assertThat(allAnswered(node)).as("every request is answered").isTrue();

        node.channel.close();
        node.pass(Duration.ZERO);
        node.channel.outboundMessages().forEach(response -> ((ByteBuf) response).release());
        assertThat(node.budgets.arriving().left()).isEqualTo(Limits.SMALL.requestBytes() / 2);
        assertThat(node.budgets.responses().left()).isEqualTo(Limits.SMALL.responseBytes());
    }

    /** An answer gives its request's memory back, even if the connection has gone. */
    private static boolean allAnswered(LoneNode node) {
        return node.budgets.arrived().left() == Limits.SMALL.requestBytes() / 2;
    }

    private static byte[] frame(Api api, int version) {
        RequestHeaderData header =
                new RequestHeaderData().setRequestApiKey(api.key().id).setRequestApiVersion((short) version);
        ByteBuffer body = RequestUtils.serialize(
                header, api.key().requestHeaderVersion((short) version), example(api), (short) version);
        return ByteBuffer.allocate(Integer.BYTES + body.remaining())
                .putInt(body.remaining())
                .put(body)
                .array();
    }

    private static ApiMessage example(Api api) {
        return switch (api) {
            case PRODUCE -> {
                ProduceRequestData produce = new ProduceRequestData().setAcks((short) -1);
                MemoryRecords records = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(5, new byte[3]));
                produce.topicData()
                        .add(new ProduceRequestData.TopicProduceData()
                                .setName("t")
                                .setPartitionData(
                                        List.of(new ProduceRequestData.PartitionProduceData().setRecords(records))));
                yield produce;
            }
            case FETCH ->
                new FetchRequestData()
                        .setMinBytes(1)
                        .setMaxWaitMs(100)
                        .setTopics(List.of(new FetchRequestData.FetchTopic()
                                .setTopic("t")
                                .setPartitions(List.of(new FetchRequestData.FetchPartition()))));
            case LIST_OFFSETS ->
                new ListOffsetsRequestData()
                        .setTopics(List.of(new ListOffsetsRequestData.ListOffsetsTopic()
                                .setName("t")
                                .setPartitions(List.of(new ListOffsetsRequestData.ListOffsetsPartition()))));
            case METADATA ->
                new MetadataRequestData()
                        .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName("t")));
            case CREATE_PARTITIONS -> {
                CreatePartitionsRequestData grow = new CreatePartitionsRequestData();
                grow.topics()
                        .add(new CreatePartitionsRequestData.CreatePartitionsTopic()
                                .setName("t")
                                .setCount(3));
                yield grow;
            }
            case CREATE_TOPICS -> {
                CreateTopicsRequestData create = new CreateTopicsRequestData();
                create.topics()
                        .add(new CreateTopicsRequestData.CreatableTopic()
                                .setName("u")
                                .setNumPartitions(1)
                                .setReplicationFactor((short) -1));
                yield create;
            }
            case DELETE_TOPICS -> new DeleteTopicsRequestData().setTopicNames(List.of("t"));
            case DELETE_RECORDS ->
                new DeleteRecordsRequestData()
                        .setTopics(List.of(new DeleteRecordsRequestData.DeleteRecordsTopic()
                                .setName("t")
                                .setPartitions(
                                        List.of(new DeleteRecordsRequestData.DeleteRecordsPartition().setOffset(1)))));
            case DESCRIBE_CONFIGS ->
                new DescribeConfigsRequestData()
                        .setResources(List.of(new DescribeConfigsRequestData.DescribeConfigsResource()
                                .setResourceType((byte) 2)
                                .setResourceName("t")));
            case INCREMENTAL_ALTER_CONFIGS -> {
                var resource = new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                        .setResourceType((byte) 2)
                        .setResourceName("t");
                resource.configs()
                        .add(new IncrementalAlterConfigsRequestData.AlterableConfig()
                                .setName("retention.ms")
                                .setValue("1000"));
                IncrementalAlterConfigsRequestData alter = new IncrementalAlterConfigsRequestData();
                alter.resources().add(resource);
                yield alter;
            }
            case DESCRIBE_LOG_DIRS -> new DescribeLogDirsRequestData().setTopics(null);
            default -> ApiMessageType.fromApiKey(api.key().id).newRequest();
        };
    }
}
