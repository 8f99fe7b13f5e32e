package io.cleave.client.read;

import java.util.List;
import java.util.function.Function;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** Creates topics. */
public final class Creations extends ErrandKind<Question<Boolean>> {
    @Override
    ApiMessage request(List<Question<Boolean>> orders) {
        CreateTopicsRequestData request = new CreateTopicsRequestData();
        orders.forEach(order -> request.topics()
                .add(new CreatableTopic()
                        .setName(order.topic)
                        .setNumPartitions(1)
                        .setReplicationFactor((short) -1)));
        return request;
    }

    @Override
    Function<Question<Boolean>, Errand.Next> outcomes(ApiMessage response, int node, long askedAtNanos) {
        return order -> {
            var answer = ((CreateTopicsResponseData) response).topics().find(order.topic);
            Errors error = answer == null ? Errors.REQUEST_TIMED_OUT : Errors.forCode(answer.errorCode());
            return switch (error) {
                case NONE -> order.answer(true);
                case TOPIC_ALREADY_EXISTS -> order.answer(false);
                default -> order.retryOrFail(error);
            };
        };
    }
}
