package io.cleave.lab.tenants;

import io.cleave.lab.kafka.RawClient;
import io.cleave.server.kafka.wire.Api;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** For each API that limited tokens may use, requests that touch somebody else's topic or group. */
record Trespasses(String topic, Uuid id, String group, String ownGroup) {
    private static final byte TOPIC = ConfigResource.Type.TOPIC.id();

    List<ApiMessage> of(Api api, int version) {
        if (api == Api.PRODUCE && version >= 13) {
            ProduceRequestData byId =
                    new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
            byId.topicData()
                    .add(produce(topic, 1)
                            .topicData()
                            .iterator()
                            .next()
                            .duplicate()
                            .setName("")
                            .setTopicId(id));
            return List.of(byId);
        }
        if (api == Api.FETCH && version >= 13) {
            FetchRequestData byId = fetch("");
            byId.topics().get(0).setTopicId(id);
            return List.of(byId, byId.duplicate().setSessionEpoch(0));
        }
        if (api == Api.DELETE_TOPICS && version >= 6) {
            return Stream.of(new DeleteTopicState().setName(topic), new DeleteTopicState().setTopicId(id))
                    .<ApiMessage>map(each -> new DeleteTopicsRequestData().setTopics(List.of(each)))
                    .toList();
        }
        if (api == Api.METADATA && version >= 12) {
            return Stream.of(
                            new MetadataRequestTopic().setName(topic),
                            new MetadataRequestTopic().setName(null).setTopicId(id))
                    .<ApiMessage>map(each -> new MetadataRequestData().setTopics(List.of(each)))
                    .toList();
        }
        return switch (api) {
            case PRODUCE -> List.of(produce(topic, 1));
            case FETCH -> List.of(fetch(topic), fetch(topic).setSessionEpoch(version >= 7 ? 0 : -1));
            case LIST_OFFSETS ->
                List.of(new ListOffsetsRequestData()
                        .setTopics(List.of(new ListOffsetsTopic()
                                .setName(topic)
                                .setPartitions(List.of(new ListOffsetsPartition().setTimestamp(-1))))));
            case METADATA ->
                List.of(new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(topic))));
            case CREATE_TOPICS -> List.of(create(topic + "-new"));
            case CREATE_PARTITIONS -> {
                CreatePartitionsRequestData request = new CreatePartitionsRequestData();
                request.topics()
                        .add(new CreatePartitionsTopic()
                                .setName(topic)
                                .setCount(2)
                                .setAssignments(null));
                yield List.of(request);
            }
            case DELETE_TOPICS -> List.of(new DeleteTopicsRequestData().setTopicNames(List.of(topic)));
            case DELETE_RECORDS ->
                List.of(new DeleteRecordsRequestData()
                        .setTopics(List.of(new DeleteRecordsTopic()
                                .setName(topic)
                                .setPartitions(List.of(new DeleteRecordsPartition().setOffset(-1))))));
            case DESCRIBE_CONFIGS ->
                List.of(new DescribeConfigsRequestData()
                        .setResources(List.of(new DescribeConfigsResource()
                                .setResourceType(TOPIC)
                                .setResourceName(topic))));
            case ALTER_CONFIGS -> {
                AlterConfigsRequestData request = new AlterConfigsRequestData();
                request.resources()
                        .add(new AlterConfigsRequestData.AlterConfigsResource()
                                .setResourceType(TOPIC)
                                .setResourceName(topic));
                yield List.of(request);
            }
            case INCREMENTAL_ALTER_CONFIGS -> {
                IncrementalAlterConfigsRequestData request = new IncrementalAlterConfigsRequestData();
                request.resources()
                        .add(new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                                .setResourceType(TOPIC)
                                .setResourceName(topic));
                yield List.of(request);
            }
            case JOIN_GROUP ->
                List.of(new JoinGroupRequestData()
                        .setGroupId(group)
                        .setSessionTimeoutMs(10_000)
                        .setProtocolType("consumer"));
            case SYNC_GROUP -> List.of(new SyncGroupRequestData().setGroupId(group));
            case HEARTBEAT -> List.of(new HeartbeatRequestData().setGroupId(group));
            case CONSUMER_GROUP_HEARTBEAT -> List.of(consumerJoin(group, ownGroup), consumerJoin(ownGroup, topic));
            case CONSUMER_GROUP_DESCRIBE -> List.of(new ConsumerGroupDescribeRequestData().setGroupIds(List.of(group)));
            case LEAVE_GROUP -> List.of(new LeaveGroupRequestData().setGroupId(group));
            case OFFSET_COMMIT -> List.of(commit(group, ownGroup), commit(ownGroup, topic));
            case OFFSET_FETCH -> List.of(committed(group, ownGroup), committed(ownGroup, topic));
            case OFFSET_DELETE -> List.of(deleteOffset(group, ownGroup), deleteOffset(ownGroup, topic));
            case DESCRIBE_GROUPS -> List.of(new DescribeGroupsRequestData().setGroups(List.of(group)));
            case DELETE_GROUPS -> List.of(new DeleteGroupsRequestData().setGroupsNames(List.of(group)));
            case INIT_PRODUCER_ID ->
                List.of(new InitProducerIdRequestData()
                        .setTransactionalId(group)
                        .setTransactionTimeoutMs(1000));
            case ADD_PARTITIONS_TO_TXN -> List.of(addPartition(group, ownGroup), addPartition(ownGroup, topic));
            case ADD_OFFSETS_TO_TXN ->
                List.of(
                        new AddOffsetsToTxnRequestData()
                                .setTransactionalId(group)
                                .setGroupId(ownGroup),
                        new AddOffsetsToTxnRequestData()
                                .setTransactionalId(ownGroup)
                                .setGroupId(group));
            case DESCRIBE_PRODUCERS -> {
                var request = new DescribeProducersRequestData();
                request.topics()
                        .add(new DescribeProducersRequestData.TopicRequest()
                                .setName(topic)
                                .setPartitionIndexes(List.of(0)));
                yield List.of(request);
            }
            case END_TXN -> List.of(new EndTxnRequestData().setTransactionalId(group));
            case TXN_OFFSET_COMMIT ->
                List.of(
                        commitIn(group, ownGroup, ownGroup),
                        commitIn(ownGroup, group, ownGroup),
                        commitIn(ownGroup, ownGroup, topic));
            case DESCRIBE_TRANSACTIONS ->
                List.of(new DescribeTransactionsRequestData().setTransactionalIds(List.of(group)));
            // They name nothing, and their answers are filtered.
            case LIST_GROUPS, LIST_TRANSACTIONS -> List.of();
            default -> throw new AssertionError(api + " is open to limited tokens, so add a case for it here");
        };
    }

    private static ApiMessage consumerJoin(String group, String topic) {
        return new ConsumerGroupHeartbeatRequestData()
                .setGroupId(group)
                .setMemberId("member")
                .setRebalanceTimeoutMs(1000)
                .setSubscribedTopicNames(List.of(topic));
    }

    static ProduceRequestData produce(String topic, int bytes) {
        return RawClient.produceRequest(
                        topic, MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[bytes])))
                .setTimeoutMs(30_000);
    }

    static FetchRequestData fetch(String topic) {
        return new FetchRequestData()
                .setMaxWaitMs(10_000)
                .setMinBytes(1)
                .setTopics(List.of(new FetchTopic()
                        .setTopic(topic)
                        .setPartitions(List.of(new FetchPartition().setPartitionMaxBytes(1 << 20)))));
    }

    private static ApiMessage create(String name) {
        CreateTopicsRequestData request = new CreateTopicsRequestData();
        request.topics()
                .add(new CreatableTopic().setName(name).setNumPartitions(1).setReplicationFactor((short) 3));
        return request;
    }

    private static ApiMessage commit(String group, String topic) {
        return new OffsetCommitRequestData()
                .setGroupId(group)
                .setTopics(List.of(new OffsetCommitRequestTopic()
                        .setName(topic)
                        .setPartitions(List.of(new OffsetCommitRequestPartition()))));
    }

    private static ApiMessage addPartition(String transactionalId, String topic) {
        var request = new AddPartitionsToTxnRequestData().setV3AndBelowTransactionalId(transactionalId);
        request.v3AndBelowTopics()
                .add(new AddPartitionsToTxnTopic().setName(topic).setPartitions(List.of(0)));
        return request;
    }

    private static ApiMessage commitIn(String transactionalId, String group, String topic) {
        return new TxnOffsetCommitRequestData()
                .setTransactionalId(transactionalId)
                .setGroupId(group)
                .setTopics(List.of(new TxnOffsetCommitRequestTopic()
                        .setName(topic)
                        .setPartitions(List.of(new TxnOffsetCommitRequestPartition()))));
    }

    private static ApiMessage committed(String group, String topic) {
        return new OffsetFetchRequestData()
                .setGroupId(group)
                .setTopics(List.of(new OffsetFetchRequestTopic().setName(topic).setPartitionIndexes(List.of(0))));
    }

    private static ApiMessage deleteOffset(String group, String topic) {
        OffsetDeleteRequestData request = new OffsetDeleteRequestData().setGroupId(group);
        request.topics()
                .add(new OffsetDeleteRequestTopic()
                        .setName(topic)
                        .setPartitions(List.of(new OffsetDeleteRequestPartition())));
        return request;
    }
}
