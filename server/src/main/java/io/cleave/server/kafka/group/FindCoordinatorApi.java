package io.cleave.server.kafka.group;

import io.cleave.core.access.Permission;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.TransactionalIds;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Tells clients which broker coordinates a group or a transactional id. */
public final class FindCoordinatorApi {
    private static final short FIRST_BATCHED = 4;
    private static final byte GROUP = 0;
    private static final byte TRANSACTION = 1;

    public record Location(int node, Address address) {}

    private FindCoordinatorApi() {}

    /** The owner of the group's hash, unless that has been evicted. */
    public static Optional<Location> ownerIn(Table table, String group) {
        return ownerOf(table, GroupIds.hash(group));
    }

    /** Only a node knows whether such a request is to be refused. */
    public static boolean isForTransactions(KafkaRequest request) {
        return request.parse(new FindCoordinatorRequestData()).keyType() == TRANSACTION;
    }

    /** Whether it asks for one group, and would be refused for want of an owner. */
    static boolean findsNoOwner(KafkaRequest request, Table table) {
        FindCoordinatorRequestData asked = request.parse(new FindCoordinatorRequestData());
        return asked.keyType() == GROUP
                && request.version() < FIRST_BATCHED
                && request.home().isEmpty()
                && ownerIn(table, asked.key()).isEmpty();
    }

    static void handleAtNode(KafkaRequest request, Table table) {
        if (isForTransactions(request)) {
            handleTransactional(request, table);
        } else {
            handle(
                    request,
                    group -> request.home()
                            .map(home -> new Location(home.id(), home.kafka()))
                            .or(() -> ownerIn(table, group)));
        }
    }

    private static void handleTransactional(KafkaRequest request, Table table) {
        answer(request, (keyType, id) -> {
            if (!request.access().may(Permission.DESCRIBE_TRANSACTIONAL_ID, id)) {
                return refusal(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED, null);
            }
            // librdkafka retries in silence after any error but a refused authorization.
            return table.formatLevel() < FormatLevel.FOURTH && table.version() > 0
                    ? refusal(
                            Errors.CLUSTER_AUTHORIZATION_FAILED,
                            "transactions need format level 4: finish the cluster's upgrade")
                    : found(ownerOf(table, TransactionalIds.hash(id)));
        });
    }

    public static void handle(KafkaRequest request, Function<String, Optional<Location>> locate) {

        answer(
                request,
                (keyType, key) -> keyType == GROUP
                        ? found(locate.apply(key))
                        : refusal(Errors.UNSUPPORTED_VERSION, "Cleave has no share groups"));
    }

    /** Names one broker for every key, but for those that a node's response has refused for good. */
    public static void redirect(KafkaRequest request, FindCoordinatorResponseData ofNode, Location broker) {
        Map<String, Coordinator> byKey = new HashMap<>();
        ofNode.coordinators().forEach(each -> byKey.put(each.key(), each));
        Coordinator only = refusal(Errors.forCode(ofNode.errorCode()), ofNode.errorMessage());
        answer(request, (keyType, key) -> {
            Coordinator told = byKey.getOrDefault(key, only);
            boolean isRefused = told.errorCode() != Errors.NONE.code()
                    && told.errorCode() != Errors.COORDINATOR_NOT_AVAILABLE.code();
            return isRefused ? told : found(Optional.of(broker));
        });
    }

    private static Optional<Location> ownerOf(Table table, long hash) {
        return Optional.ofNullable(table.member(table.routeOf(hash).node()))
                .filter(Member::live)
                .map(owner -> new Location(owner.id(), owner.info().kafka()));
    }

    private static void answer(KafkaRequest request, BiFunction<Byte, String, Coordinator> find) {
        FindCoordinatorRequestData asked = request.parse(new FindCoordinatorRequestData());
        FindCoordinatorResponseData response = new FindCoordinatorResponseData();
        if (request.version() < FIRST_BATCHED) {
            Coordinator only = find.apply(asked.keyType(), asked.key());
            response.setErrorCode(only.errorCode())
                    .setErrorMessage(only.errorMessage())
                    .setNodeId(only.nodeId())
                    .setHost(only.host())
                    .setPort(only.port());
        }
        asked.coordinatorKeys()
                .forEach(key -> response.coordinators()
                        .add(find.apply(asked.keyType(), key).setKey(key)));
        request.answer(response);
    }

    private static Coordinator found(Optional<Location> location) {
        return location.map(at -> new Coordinator()
                        .setErrorMessage(null)
                        .setNodeId(at.node())
                        .setHost(at.address().host())
                        .setPort(at.address().port()))
                .orElseGet(() -> refusal(Errors.COORDINATOR_NOT_AVAILABLE, null));
    }

    private static Coordinator refusal(Errors error, @Nullable String message) {
        return new Coordinator()
                .setNodeId(-1)
                .setPort(-1)
                .setErrorCode(error.code())
                .setErrorMessage(message);
    }
}
