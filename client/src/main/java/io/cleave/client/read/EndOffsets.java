package io.cleave.client.read;

import io.cleave.client.ClientListener;
import java.util.List;
import java.util.function.Function;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Asks where topics end. */
public final class EndOffsets extends ErrandKind<Question<Long>> {
    private final ClientListener listener;

    public EndOffsets(ClientListener listener) {
        this.listener = listener;
    }

    @Override
    ApiMessage request(List<Question<Long>> questions) {
        var latest = List.of(new ListOffsetsPartition().setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP));
        return new ListOffsetsRequestData()
                .setReplicaId(ListOffsetsRequest.CONSUMER_REPLICA_ID)
                .setTopics(questions.stream()
                        .map(question ->
                                new ListOffsetsTopic().setName(question.topic).setPartitions(latest))
                        .toList());
    }

    @Override
    Function<Question<Long>, Errand.Next> outcomes(ApiMessage response, int node, long askedAtNanos) {
        var answers = byTopic(((ListOffsetsResponseData) response).topics(), ListOffsetsTopicResponse::name);
        return question -> {
            var answer = answers.get(question.topic);
            if (answer == null || answer.partitions().isEmpty()) {
                return Errand.Next.RETRY;
            }
            Errors error = Errors.forCode(answer.partitions().get(0).errorCode());
            if (error != Errors.NONE && error != Errors.UNKNOWN_TOPIC_OR_PARTITION) {
                return question.retryOrFail(error);
            }
            long end = error == Errors.NONE ? answer.partitions().get(0).offset() : 0;
            listener.endReported(question.topic, end, node, askedAtNanos);
            return question.answer(end);
        };
    }
}
