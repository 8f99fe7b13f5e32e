package io.cleave.client.read;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** Deletes topics. */
public final class Deletions extends ErrandKind<Question<Boolean>> {
    private static final int TIMEOUT_MILLIS = 30_000;

    private final Consumer<String> gone;

    /** @param gone told of each topic just before its deletion is confirmed */
    public Deletions(Consumer<String> gone) {
        this.gone = gone;
    }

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
            if (error != Errors.NONE && error != Errors.UNKNOWN_TOPIC_OR_PARTITION) {
                return order.retryOrFail(error);
            }
            gone.accept(order.topic);
            return order.answer(error == Errors.NONE);
        };
    }
}
