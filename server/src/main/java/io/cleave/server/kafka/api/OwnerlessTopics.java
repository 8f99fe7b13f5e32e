package io.cleave.server.kafka.api;

import io.cleave.server.kafka.wire.KafkaRequest;

/**
 * Who may be told that a topic's owner is away. Only the owner knows the topic's partitions, so the answer lists none. Kafka's Java
 * consumer and librdkafka's take that for a topic that has gone: the group rebalances, and loses the positions that it hasn't committed.
 * They keep what they knew if the connection is closed instead. Other clients are told, so that their other topics aren't held up.
 */
public final class OwnerlessTopics {
    public static final String REASON = "a topic that it asked about has no owner just now";

    /** A producer without idempotence sends nothing but Metadata until it knows a leader. */
    private static final String DEFAULT_PRODUCER_ID = "producer-";

    private OwnerlessTopics() {}

    public static boolean mayBeShownTo(KafkaRequest request, boolean wantsTopicsCreated) {
        if (request.client().seemsLibrdkafkaConsumer(wantsTopicsCreated)) {
            return false;
        }
        return !request.client().mayBeJavaConsumer() || request.clientId().startsWith(DEFAULT_PRODUCER_ID);
    }

    /**
     * A Java producer asks for its id on its bootstrap connection, which it then gives up. If it is told to try again, it does
     * so on the connection that it goes on to use for metadata, which is then known to be a producer's.
     */
    static boolean mustAskForItsIdAgain(KafkaRequest request) {
        return request.revealsJavaProducer() && !request.clientId().startsWith(DEFAULT_PRODUCER_ID);
    }
}
