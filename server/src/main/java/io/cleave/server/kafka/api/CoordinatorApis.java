package io.cleave.server.kafka.api;

import io.cleave.core.topic.ProducerIds;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.security.SecureRandom;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;

/** Gives ids to the producers that have no transactions, and so need no coordinator. */
public final class CoordinatorApis {
    private static final SecureRandom RANDOM = new SecureRandom();

    private CoordinatorApis() {}

    public static boolean needsCoordinator(KafkaRequest request) {
        return request.parse(new InitProducerIdRequestData()).transactionalId() != null;
    }

    /** Random ids need no store. Two that collide do harm only if they also write to the same topic. */
    public static void initProducerId(KafkaRequest request) {
        request.answer(new InitProducerIdResponseData()
                .setProducerId(ProducerIds.issuedAt(System.currentTimeMillis(), RANDOM.nextLong())));
    }
}
