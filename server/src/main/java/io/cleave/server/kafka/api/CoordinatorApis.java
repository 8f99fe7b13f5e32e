package io.cleave.server.kafka.api;

import io.cleave.core.topic.ProducerIds;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.security.SecureRandom;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Gives ids to the producers that have no transactions, and so need no coordinator. */
public final class CoordinatorApis {
    private static final SecureRandom RANDOM = new SecureRandom();

    private CoordinatorApis() {}

    public static boolean needsCoordinator(KafkaRequest request) {
        return Api.HAS_TRANSACTIONS
                && request.parse(new InitProducerIdRequestData()).transactionalId() != null;
    }

    /** Random ids need no store. Two that collide do harm only if they also write to the same topic. */
    public static void initProducerId(KafkaRequest request) {
        if (request.parse(new InitProducerIdRequestData()).transactionalId() != null) {
            request.answer(refusal(Errors.UNSUPPORTED_VERSION));
        } else {
            request.answer(new InitProducerIdResponseData()
                    .setProducerId(ProducerIds.issuedAt(System.currentTimeMillis(), RANDOM.nextLong())));
        }
    }

    public static InitProducerIdResponseData refusal(Errors error) {
        return new InitProducerIdResponseData()
                .setErrorCode(error.code())
                .setProducerId(-1)
                .setProducerEpoch((short) -1);
    }
}
