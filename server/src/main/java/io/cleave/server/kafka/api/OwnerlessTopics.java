package io.cleave.server.kafka.api;

import io.cleave.server.kafka.wire.KafkaRequest;

/**
 * Who may be told that a topic's owner is away. Only the owner knows the topic's partitions, so the answer lists none. A consumer
 * takes that for a topic that has gone: its group rebalances, and it loses the positions that it hasn't committed. It keeps what it
 * knew if its connection is closed instead. A producer is told, so that its other topics aren't held up.
 */
public final class OwnerlessTopics {
    public static final String REASON = "a topic that it asked about has no owner just now";

    /** Cleave's client knows what the answer means, and a gateway asks this class again for its own client. */
    private static final String CLEAVES_CLIENT_ID = "cleave";

    private OwnerlessTopics() {}

    public static boolean mayBeShownTo(KafkaRequest request) {
        return request.isFromProducer() || request.clientId().equals(CLEAVES_CLIENT_ID);
    }
}
