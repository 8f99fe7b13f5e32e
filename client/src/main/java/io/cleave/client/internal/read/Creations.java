package io.cleave.client.internal.read;

import io.cleave.client.internal.transport.Transport;
import io.cleave.core.ring.PartitionRef;
import java.util.List;
import java.util.function.Function;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** Creates topics. */
public final class Creations extends TopicRequestKind<Creations.Creation> {
    public static final class Creation extends TopicQuery<Boolean> {
        private final int partitions;

        public Creation(PartitionRef first, int partitions) {
            super(first);
            this.partitions = partitions;
        }
    }

    /** Few enough that they stay under a node's limit on the partitions of one request. */
    private static final int MAX_WIDE_TOPICS = 9;

    private final boolean wide;

    /** @param wide whether it is for topics of several partitions */
    public Creations(boolean wide) {
        this.wide = wide;
    }

    @Override
    boolean isChange(Creation order) {
        return true;
    }

    @Override
    int maxPerRequest() {
        return wide ? MAX_WIDE_TOPICS : super.maxPerRequest();
    }

    /** A node that has just been paused trusts only the requests that follow its first answer. */
    @Override
    boolean maySend(Transport transport, int node) {
        return transport.isReady(node) && transport.greet(node);
    }

    @Override
    ApiMessage request(List<Creation> orders) {
        CreateTopicsRequestData request = new CreateTopicsRequestData();
        orders.forEach(order -> request.topics()
                .add(new CreatableTopic()
                        .setName(order.partition.topic())
                        .setNumPartitions(order.partitions)
                        .setReplicationFactor((short) -1)));
        return request;
    }

    @Override
    Function<Creation, TopicRequest.Next> outcomes(ApiMessage response, int node, long askedAtNanos) {
        return order -> {
            var answer = ((CreateTopicsResponseData) response).topics().find(order.partition.topic());
            Errors error = answer == null ? Errors.REQUEST_TIMED_OUT : Errors.forCode(answer.errorCode());
            order.inDoubt |= error == Errors.REQUEST_TIMED_OUT;
            return switch (error) {
                case NONE -> order.answer(true);
                case TOPIC_ALREADY_EXISTS -> order.answer(false);
                default -> order.retryOrFail(error);
            };
        };
    }
}
