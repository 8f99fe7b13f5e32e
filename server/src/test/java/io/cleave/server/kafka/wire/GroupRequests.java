package io.cleave.server.kafka.wire;

import io.cleave.server.kafka.group.GroupApis;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Stands in for the node's dispatcher, in tests that have only its groups. */
final class GroupRequests {
    private GroupRequests() {}

    static Consumer<KafkaRequest> servedBy(GroupApis groups, Executor thread) {
        return request -> request.on(thread, () -> dispatch(groups, request));
    }

    private static void dispatch(GroupApis groups, KafkaRequest request) {
        switch (request.api()) {
            case FIND_COORDINATOR -> groups.findCoordinator(request);
            case JOIN_GROUP -> groups.join(request);
            case SYNC_GROUP -> groups.sync(request);
            case HEARTBEAT -> groups.heartbeat(request);
            case CONSUMER_GROUP_HEARTBEAT -> groups.consumerHeartbeat(request);
            case CONSUMER_GROUP_DESCRIBE -> groups.describeConsumers(request);
            case LEAVE_GROUP -> groups.leave(request);
            case OFFSET_COMMIT -> groups.commit(request);
            case OFFSET_FETCH -> groups.fetchOffsets(request);
            case OFFSET_DELETE -> groups.deleteOffsets(request);
            case LIST_GROUPS -> groups.list(request);
            case DESCRIBE_GROUPS -> groups.describe(request);
            case DELETE_GROUPS -> groups.delete(request);
            default -> throw new IllegalArgumentException(request.api() + " isn't about groups");
        }
    }
}
