package io.cleave.client.read;

import io.cleave.client.wire.Transport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.protocol.ApiMessage;

/** How errands of one kind are put to a node, and what its answer means for each. */
public abstract class ErrandKind<E extends Errand> {
    /** The errands are for different topics. */
    abstract ApiMessage request(List<E> errands);

    /** Reads a response. What it returns is applied to each errand that is still waiting for it. */
    abstract Function<E, Errand.Next> outcomes(ApiMessage response, int node, long askedAtNanos);

    /** The hash whose owner is asked. */
    long destinationOf(E errand) {
        return errand.hash;
    }

    boolean maySend(Transport transport, int node) {
        return transport.isReady(node);
    }

    static <T> Map<String, T> byTopic(Iterable<T> answers, Function<T, String> topicOf) {
        Map<String, T> byTopic = new HashMap<>();
        answers.forEach(answer -> byTopic.put(topicOf.apply(answer), answer));
        return byTopic;
    }
}
