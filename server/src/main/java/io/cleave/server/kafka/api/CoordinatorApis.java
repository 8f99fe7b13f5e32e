package io.cleave.server.kafka.api;

import io.cleave.server.kafka.wire.Request;
import java.security.SecureRandom;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;

/** What Kafka's group and transaction coordinators would answer. Cleave has neither. */
public final class CoordinatorApis {
    private static final String NO_COORDINATORS = "Cleave has no consumer groups or transactions: "
            + "assign topics to a consumer yourself, and leave group.id and transactional.id unset";
    private static final SecureRandom RANDOM = new SecureRandom();

    private CoordinatorApis() {}

    /** Random ids need no store. Two that collide do harm only if they also write to the same topic. */
    public static void initProducerId(Request request) {
        InitProducerIdResponseData response = new InitProducerIdResponseData();
        if (request.parse(new InitProducerIdRequestData()).transactionalId() == null) {
            response.setProducerId(RANDOM.nextLong() >>> 1);
        } else {
            response.setErrorCode(Errors.UNSUPPORTED_VERSION.code())
                    .setProducerId(-1)
                    .setProducerEpoch((short) -1);
        }
        request.answer(response);
    }

    /** Not COORDINATOR_NOT_AVAILABLE, which clients retry in silence for ever. */
    public static void findCoordinator(Request request) {
        FindCoordinatorRequestData asked = request.parse(new FindCoordinatorRequestData());
        FindCoordinatorResponseData response = new FindCoordinatorResponseData();
        short error = Errors.UNSUPPORTED_VERSION.code();
        if (request.version() < 4) {
            response.setErrorCode(error)
                    .setErrorMessage(NO_COORDINATORS)
                    .setNodeId(-1)
                    .setPort(-1);
        }
        for (String key : asked.coordinatorKeys()) {
            response.coordinators()
                    .add(new FindCoordinatorResponseData.Coordinator()
                            .setKey(key)
                            .setErrorCode(error)
                            .setErrorMessage(NO_COORDINATORS)
                            .setNodeId(-1)
                            .setPort(-1));
        }
        request.answer(response);
    }
}
