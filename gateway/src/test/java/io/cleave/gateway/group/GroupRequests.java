package io.cleave.gateway.group;

import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.function.Consumer;

/** Stands in for a client's session, in tests that have only its router for groups. */
final class GroupRequests {
    private GroupRequests() {}

    static Consumer<KafkaRequest> routedBy(GroupRouter groups) {
        return request -> dispatch(groups, request);
    }

    private static void dispatch(GroupRouter groups, KafkaRequest request) {
        switch (request.api()) {
            case FIND_COORDINATOR -> groups.findCoordinator(request, 0);
            case JOIN_GROUP -> groups.join(request);
            case SYNC_GROUP -> groups.sync(request);
            case HEARTBEAT -> groups.heartbeat(request);
            case CONSUMER_GROUP_HEARTBEAT -> groups.consumerHeartbeat(request);
            case CONSUMER_GROUP_DESCRIBE -> groups.describeConsumers(request);
            case LEAVE_GROUP -> groups.leave(request);
            case OFFSET_COMMIT -> groups.commit(request);
            case OFFSET_FETCH -> groups.fetchOffsets(request);
            case OFFSET_DELETE -> groups.deleteOffsets(request);
            case LIST_GROUPS -> groups.listAll(request);
            case DESCRIBE_GROUPS -> groups.describe(request);
            case DELETE_GROUPS -> groups.delete(request);
            default -> throw new IllegalArgumentException(request.api() + " isn't about groups");
        }
    }
}
