package io.cleave.client.read;

import java.util.List;
import java.util.function.Function;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** Deletes topics. */
public final class Deletions extends ErrandKind<Question<Boolean>> {
    private static final int TIMEOUT_MILLIS = 30_000;

    @Override
    ApiMessage request(List<Question<Boolean>> orders) {
        return new DeleteTopicsRequestData()
                .setTimeoutMs(TIMEOUT_MILLIS)
                .setTopicNames(orders.stream().map(order -> order.topic).toList());
    }

    @Override
    Function<Question<Boolean>, Errand.Next> outcomes(ApiMessage response, int node, long askedAtNanos) {
        return order -> {
            var answer = ((DeleteTopicsResponseData) response).responses().find(order.topic);
            Errors error = answer == null ? Errors.REQUEST_TIMED_OUT : Errors.forCode(answer.errorCode());
            return switch (error) {
                case NONE -> order.answer(true);
                case UNKNOWN_TOPIC_OR_PARTITION -> order.answer(false);
                default -> order.retryOrFail(error);
            };
        };
    }
}
