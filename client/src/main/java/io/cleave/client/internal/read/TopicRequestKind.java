package io.cleave.client.internal.read;

import io.cleave.client.internal.transport.Transport;
import io.cleave.core.ring.PartitionRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/** How requests of one kind are put to a node, and what its answer means for each. */
public abstract class TopicRequestKind<E extends TopicRequest> {
    private static final int MAX_REQUEST_TOPICS = 500;

    /** The requests are for different partitions. */
    abstract ApiMessage request(List<E> requests);

    /** Reads a response. What it returns is applied to each request that is still waiting for it. */
    abstract Function<E, TopicRequest.Next> outcomes(ApiMessage response, int node, long askedAtNanos);

    boolean isChange(E request) {
        return false;
    }

    int maxPerRequest() {
        return MAX_REQUEST_TOPICS;
    }

    /** The hash whose owner is asked. */
    long destinationOf(E request) {
        return request.partition.hash();
    }

    boolean maySend(Transport transport, int node) {
        return transport.isReady(node);
    }

    /** Finds each partition's answer in a response, in which a topic may have one entry or several. */
    static <T, P> Function<PartitionRef, @Nullable P> byPartition(
            List<T> topics, Function<T, String> nameOf, Function<T, List<P>> partitionsOf, ToIntFunction<P> indexOf) {
        Map<String, P> byLabel = new HashMap<>();
        for (T topic : topics) {
            partitionsOf
                    .apply(topic)
                    .forEach(answer ->
                            byLabel.put(PartitionRef.label(nameOf.apply(topic), indexOf.applyAsInt(answer)), answer));
        }
        return partition -> byLabel.get(partition.label());
    }
}
