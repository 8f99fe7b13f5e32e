package io.cleave.lab.kafka;

import java.util.List;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.protocol.ApiMessage;

/** Requests that change one thing. A topic's group is called after it, as {@code orders-readers}. */
final class Changes {
    private Changes() {}

    static ApiMessage creation(String topic) {
        var request = new CreateTopicsRequestData();
        request.topics()
                .add(new CreateTopicsRequestData.CreatableTopic()
                        .setName(topic)
                        .setNumPartitions(1)
                        .setReplicationFactor((short) -1));
        return request;
    }

    static ApiMessage growth(String topic) {
        var request = new CreatePartitionsRequestData();
        request.topics()
                .add(new CreatePartitionsRequestData.CreatePartitionsTopic()
                        .setName(topic)
                        .setCount(2)
                        .setAssignments(null));
        return request;
    }

    static ApiMessage deletion(String topic) {
        return new DeleteTopicsRequestData().setTopicNames(List.of(topic));
    }

    static ApiMessage retention(String topic, long millis) {
        var request = new IncrementalAlterConfigsRequestData();
        var resource = new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName(topic);
        resource.configs()
                .add(new IncrementalAlterConfigsRequestData.AlterableConfig()
                        .setName("retention.ms")
                        .setValue(Long.toString(millis)));
        request.resources().add(resource);
        return request;
    }

    static ApiMessage commit(String topic, long offset) {
        return new OffsetCommitRequestData()
                .setGroupId(topic + "-readers")
                .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic()
                        .setName(topic)
                        .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition()
                                .setCommittedOffset(offset)))));
    }

    static ApiMessage offsetDeletion(String topic) {
        var request = new OffsetDeleteRequestData().setGroupId(topic + "-readers");
        request.topics()
                .add(new OffsetDeleteRequestData.OffsetDeleteRequestTopic()
                        .setName(topic)
                        .setPartitions(List.of(new OffsetDeleteRequestData.OffsetDeleteRequestPartition())));
        return request;
    }

    static ApiMessage groupDeletion(String topic) {
        return new DeleteGroupsRequestData().setGroupsNames(List.of(topic + "-readers"));
    }

    static ApiMessage staticJoin(String topic) {
        var request = new JoinGroupRequestData()
                .setGroupId(topic + "-readers")
                .setGroupInstanceId("instance")
                .setProtocolType("other")
                .setSessionTimeoutMs(60_000)
                .setRebalanceTimeoutMs(1);
        request.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("any"));
        return request;
    }
}
