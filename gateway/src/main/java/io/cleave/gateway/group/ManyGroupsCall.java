package io.cleave.gateway.group;

import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.TransactionalIds;
import io.cleave.gateway.forward.Call;
import io.cleave.gateway.forward.RawMessage;
import io.cleave.gateway.forward.RetryPolicy;
import io.cleave.server.kafka.common.SchemaReader;
import io.cleave.server.kafka.common.Unkeyed;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TransactionState;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.Struct;

/**
 * A request that names several groups or transactional ids, each of which goes to its own owner.
 *
 * @param <R> the part of a response that is about one group
 */
final class ManyGroupsCall<R> implements Call<String> {
    /** @param results come in the order asked */
    private record Shape<R>(
            Function<List<String>, ApiMessage> request,
            Function<RawMessage, List<R>> results,
            Function<R, Short> error,
            Function<String, R> unanswered,
            Function<List<R>, ApiMessage> response) {}

    private static final short NOT_AVAILABLE = Errors.COORDINATOR_NOT_AVAILABLE.code();

    private final KafkaRequest request;
    private final RetryPolicy policy;
    private final Shape<R> shape;
    private final Map<String, R> results = new LinkedHashMap<>();

    private ManyGroupsCall(KafkaRequest request, List<String> ids, RetryPolicy policy, Shape<R> shape) {
        this.request = request;
        this.policy = policy;
        this.shape = shape;
        request.memory().holdEntries(ids.size());
        ids.forEach(id -> results.put(id, shape.unanswered().apply(id)));
    }

    static Call<String> describe(KafkaRequest request) {
        return new ManyGroupsCall<>(
                request,
                request.parse(new DescribeGroupsRequestData()).groups(),
                GroupRouter.PROMPT,
                new Shape<DescribedGroup>(
                        ids -> new DescribeGroupsRequestData().setGroups(ids),
                        raw -> raw.parse(new DescribeGroupsResponseData()).groups(),
                        DescribedGroup::errorCode,
                        id -> new DescribedGroup().setGroupId(id).setErrorCode(NOT_AVAILABLE),
                        groups -> new DescribeGroupsResponseData().setGroups(groups)));
    }

    static Call<String> describeConsumers(KafkaRequest request) {
        return new ManyGroupsCall<>(
                request,
                request.parse(new ConsumerGroupDescribeRequestData()).groupIds(),
                GroupRouter.PROMPT,
                new Shape<ConsumerGroupDescribeResponseData.DescribedGroup>(
                        ids -> new ConsumerGroupDescribeRequestData().setGroupIds(ids),
                        raw -> raw.parse(new ConsumerGroupDescribeResponseData())
                                .groups(),
                        group -> group.errorCode(),
                        id -> new ConsumerGroupDescribeResponseData.DescribedGroup()
                                .setGroupId(id)
                                .setErrorCode(NOT_AVAILABLE),
                        groups -> new ConsumerGroupDescribeResponseData().setGroups(groups)));
    }

    static Call<String> delete(KafkaRequest request) {
        return new ManyGroupsCall<>(
                request,
                request.parse(new DeleteGroupsRequestData()).groupsNames(),
                RetryPolicy.atMostOnce(GroupRouter.PROMPT.hold()),
                new Shape<DeletableGroupResult>(
                        ids -> new DeleteGroupsRequestData().setGroupsNames(ids),
                        ManyGroupsCall::deletionsIn,
                        DeletableGroupResult::errorCode,
                        id -> new DeletableGroupResult().setGroupId(id).setErrorCode(NOT_AVAILABLE),
                        groups -> {
                            DeleteGroupsResponseData response = new DeleteGroupsResponseData();
                            groups.forEach(group -> response.results()
                                    .add(Unkeyed.deletedGroup(response.results().size())
                                            .setGroupId(group.groupId())
                                            .setErrorCode(group.errorCode())));
                            return response;
                        }));
    }

    static Call<String> describeTransactions(KafkaRequest request) {
        return new ManyGroupsCall<>(
                request,
                request.parse(new DescribeTransactionsRequestData()).transactionalIds(),
                GroupRouter.PROMPT,
                new Shape<TransactionState>(
                        ids -> new DescribeTransactionsRequestData().setTransactionalIds(ids),
                        ManyGroupsCall::transactionsIn,
                        TransactionState::errorCode,
                        id -> new TransactionState().setTransactionalId(id).setErrorCode(NOT_AVAILABLE),
                        states -> new DescribeTransactionsResponseData().setTransactionStates(states)));
    }

    private static List<TransactionState> transactionsIn(RawMessage raw) {
        Struct response = DescribeTransactionsResponseData.SCHEMAS[raw.version()].read(raw.body());
        return SchemaReader.structs(response, "transaction_states").stream()
                .map(ManyGroupsCall::transactionIn)
                .toList();
    }

    private static TransactionState transactionIn(Struct read) {
        var state = new TransactionState()
                .setErrorCode(read.getShort("error_code"))
                .setTransactionalId(read.getString("transactional_id"))
                .setTransactionState(read.getString("transaction_state"))
                .setTransactionTimeoutMs(read.getInt("transaction_timeout_ms"))
                .setTransactionStartTimeMs(read.getLong("transaction_start_time_ms"))
                .setProducerId(read.getLong("producer_id"))
                .setProducerEpoch(read.getShort("producer_epoch"));
        for (Struct topic : SchemaReader.structs(read, "topics")) {
            state.topics()
                    .add(Unkeyed.transactionsTopic(state.topics().size())
                            .setTopic(topic.getString("topic"))
                            .setPartitions(SchemaReader.integers(topic, "partitions")));
        }
        return state;
    }

    private static List<DeletableGroupResult> deletionsIn(RawMessage raw) {
        return SchemaReader.structs(DeleteGroupsResponseData.SCHEMAS[raw.version()].read(raw.body()), "results")
                .stream()
                .map(result -> new DeletableGroupResult()
                        .setGroupId(result.getString("group_id"))
                        .setErrorCode(result.getShort("error_code")))
                .toList();
    }

    @Override
    public List<String> items() {
        return List.copyOf(results.keySet());
    }

    @Override
    public OptionalLong hashOf(String id) {
        return OptionalLong.of(
                request.api().target() == Api.Target.GROUP_OWNER ? GroupIds.hash(id) : TransactionalIds.hash(id));
    }

    @Override
    public RetryPolicy policy() {
        return policy;
    }

    /** In the client's version, since versions differ in what they call an error. */
    @Override
    public ApiMessage request(List<String> ids) {
        return new RawMessage(
                request.api().key().id,
                request.version(),
                MessageUtil.toByteBufferAccessor(shape.request().apply(ids), request.version())
                        .buffer());
    }

    @Override
    public List<String> answered(List<String> ids, ApiMessage response) {
        if (request.api() != Api.DELETE_GROUPS) {
            request.memory().keepPartOfResponse(((RawMessage) response).body().remaining());
        }
        Iterator<R> answers = shape.results().apply((RawMessage) response).iterator();
        List<String> refused = new ArrayList<>();
        for (String id : ids) {
            R answer = answers.next();
            if (shape.error().apply(answer) == Errors.NOT_COORDINATOR.code()) {
                refused.add(id);
            } else {
                results.put(id, answer);
            }
        }
        return refused;
    }

    /** Clients then ask for the classic description. */
    @Override
    public boolean settleWithoutOwner(List<String> ids) {
        if (request.api() != Api.CONSUMER_GROUP_DESCRIBE) {
            return false;
        }
        var response = new ConsumerGroupDescribeResponseData();
        ids.forEach(id -> response.groups()
                .add(new ConsumerGroupDescribeResponseData.DescribedGroup()
                        .setGroupId(id)
                        .setErrorCode(Errors.UNSUPPORTED_VERSION.code())));
        return answered(ids, RawMessage.of(response, request.version())).isEmpty();
    }

    @Override
    public void failed(List<String> ids, boolean inDoubt) {
        // Their results have said so from the start.
    }

    @Override
    public void finish() {
        // A node may have refused a deletion for the age of the client's connection, and would go on refusing.
        if (request.api() == Api.DELETE_GROUPS
                && results.values().stream().anyMatch(result -> shape.error().apply(result) == NOT_AVAILABLE)) {
            request.closeAfterAnswer();
        }
        request.answer(shape.response().apply(List.copyOf(results.values())));
    }
}
