package io.cleave.client.internal.read;

import io.cleave.core.topic.TopicInfo;
import java.util.List;
import java.util.function.Function;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** Asks for topics' lives and counts of partitions. Both are 0 for a topic that doesn't exist. */
public final class TopicLookups extends TopicRequestKind<TopicQuery<TopicInfo>> {
    /** Few enough that the widest topics stay under a node's limit on the partitions of one response. */
    private static final int MAX_TOPICS = 200;

    @Override
    int maxPerRequest() {
        return MAX_TOPICS;
    }

    @Override
    ApiMessage request(List<TopicQuery<TopicInfo>> questions) {
        return new MetadataRequestData()
                .setAllowAutoTopicCreation(false)
                .setTopics(questions.stream()
                        .map(question ->
                                new MetadataRequestData.MetadataRequestTopic().setName(question.partition.topic()))
                        .toList());
    }

    @Override
    Function<TopicQuery<TopicInfo>, TopicRequest.Next> outcomes(ApiMessage response, int node, long askedAtNanos) {
        return question -> {
            var answer = ((MetadataResponseData) response).topics().find(question.partition.topic());
            Errors error = answer == null ? Errors.REQUEST_TIMED_OUT : Errors.forCode(answer.errorCode());
            if (answer != null && (error == Errors.NONE || error == Errors.UNKNOWN_TOPIC_OR_PARTITION)) {
                return question.answer(new TopicInfo(
                        answer.name(),
                        answer.topicId().getLeastSignificantBits(),
                        answer.partitions().size()));
            }
            return question.retryOrFail(error);
        };
    }
}
