package io.cleave.server.kafka.topic;

import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicId;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.common.TopicIds;
import io.cleave.server.kafka.common.Unkeyed;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.jspecify.annotations.Nullable;

/** @param topics their partitions 0, without repeats. From version 6 on, each may be given by its name or its id. */
public record DeleteTopicsRequest(Set<PartitionRef> topics, int timeoutMs) {
    public static DeleteTopicsRequest parse(KafkaRequest request) {
        DeleteTopicsRequestData asked = request.parse(new DeleteTopicsRequestData());
        request.memory()
                .holdEntries((long) asked.topicNames().size() + asked.topics().size());
        Set<PartitionRef> topics = new LinkedHashSet<>();
        asked.topicNames().forEach(name -> topics.add(PartitionRef.named(name)));
        asked.topics().forEach(topic -> topics.add(TopicIds.partition(topic.name(), topic.topicId(), 0)));
        return new DeleteTopicsRequest(topics, asked.timeoutMs());
    }

    /** @param refusals gives null for a topic that was deleted */
    public DeleteTopicsResponseData response(Function<PartitionRef, @Nullable Refusal> refusals) {
        DeleteTopicsResponseData response = new DeleteTopicsResponseData();
        for (PartitionRef topic : topics) {
            DeletableTopicResult result = Unkeyed.deleted(response.responses().size())
                    .setName(topic.life() == TopicId.ANY_LIFE ? topic.topic() : null)
                    .setTopicId(TopicIds.uuidOf(topic));
            Refusal refusal = refusals.apply(topic);
            if (refusal != null) {
                result.setErrorCode(refusal.wordedFor(topic).error().code()).setErrorMessage(refusal.message());
            }
            response.responses().add(result);
        }
        return response;
    }
}
