package io.cleave.client.internal.read;

import io.cleave.client.internal.transport.Transport;
import io.cleave.core.ring.TopicNames;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** Deletes topics through the controller, as stock clients do. */
public final class Deletions extends TopicRequestKind<TopicQuery<Boolean>> {
    private static final int TIMEOUT_MILLIS = 30_000;

    private static final long CONTROLLER = TopicNames.hash(TopicNames.CONTROLLER);

    private final Consumer<String> gone;

    /** @param gone told of each topic just before its deletion is confirmed */
    public Deletions(Consumer<String> gone) {
        this.gone = gone;
    }

    @Override
    boolean isChange(TopicQuery<Boolean> order) {
        return true;
    }

    @Override
    long destinationOf(TopicQuery<Boolean> order) {
        return CONTROLLER;
    }

    /** The controller takes a request to be younger than its connection, which is so only if we wait for an answer. */
    @Override
    boolean maySend(Transport transport, int node) {
        return transport.isReady(node) && transport.greet(node);
    }

    @Override
    ApiMessage request(List<TopicQuery<Boolean>> orders) {
        return new DeleteTopicsRequestData()
                .setTimeoutMs(TIMEOUT_MILLIS)
                .setTopicNames(
                        orders.stream().map(order -> order.partition.topic()).toList());
    }

    @Override
    Function<TopicQuery<Boolean>, TopicRequest.Next> outcomes(ApiMessage response, int node, long askedAtNanos) {
        return order -> {
            var answer = ((DeleteTopicsResponseData) response).responses().find(order.partition.topic());
            Errors error = answer == null ? Errors.REQUEST_TIMED_OUT : Errors.forCode(answer.errorCode());
            order.inDoubt |= error == Errors.REQUEST_TIMED_OUT;
            if (error != Errors.NONE && error != Errors.UNKNOWN_TOPIC_OR_PARTITION) {
                return order.retryOrFail(error);
            }
            gone.accept(order.partition.topic());
            return order.answer(error == Errors.NONE);
        };
    }
}
