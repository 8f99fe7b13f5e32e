package io.cleave.server.kafka.group;

import io.cleave.core.group.GroupIds;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.Optional;
import java.util.function.Function;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.protocol.Errors;

/** Tells clients which broker coordinates a group, and that none coordinates transactions. */
public final class FindCoordinatorApi {
    private static final short FIRST_BATCHED = 4;
    private static final byte GROUP = 0;
    private static final byte TRANSACTION = 1;

    public record Location(int node, Address address) {}

    private FindCoordinatorApi() {}

    /** The owner of the group's hash, unless that has been evicted. */
    public static Optional<Location> ownerIn(Table table, String group) {
        return Optional.ofNullable(
                        table.member(table.routeOf(GroupIds.hash(group)).node()))
                .filter(Member::live)
                .map(owner -> new Location(owner.id(), owner.info().kafka()));
    }

    public static void handle(KafkaRequest request, Function<String, Optional<Location>> locate) {
        FindCoordinatorRequestData asked = request.parse(new FindCoordinatorRequestData());
        FindCoordinatorResponseData response = new FindCoordinatorResponseData();
        if (request.version() < FIRST_BATCHED) {
            Coordinator only = find(asked.keyType(), asked.key(), locate);
            response.setErrorCode(only.errorCode())
                    .setErrorMessage(only.errorMessage())
                    .setNodeId(only.nodeId())
                    .setHost(only.host())
                    .setPort(only.port());
        }
        asked.coordinatorKeys().forEach(key -> response.coordinators().add(find(asked.keyType(), key, locate)));
        request.answer(response);
    }

    private static Coordinator find(byte keyType, String key, Function<String, Optional<Location>> locate) {
        Coordinator found =
                new Coordinator().setKey(key).setNodeId(-1).setPort(-1).setErrorMessage(null);
        if (keyType != GROUP) {
            // For a transaction, librdkafka retries in silence after any error but a refused authorization.
            Errors error = keyType == TRANSACTION ? Errors.CLUSTER_AUTHORIZATION_FAILED : Errors.UNSUPPORTED_VERSION;
            return found.setErrorCode(error.code())
                    .setErrorMessage("Cleave has no transactions or share groups: leave transactional.id unset");
        }
        return locate.apply(key)
                .map(at -> found.setNodeId(at.node())
                        .setHost(at.address().host())
                        .setPort(at.address().port()))
                .orElseGet(() -> found.setErrorCode(Errors.COORDINATOR_NOT_AVAILABLE.code()));
    }
}
