package io.cleave.gateway.group;

import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.TransactionalIds;
import io.cleave.gateway.forward.Forwarder;
import io.cleave.gateway.forward.RawMessage;
import io.cleave.gateway.forward.RetryPolicy;
import io.cleave.gateway.forward.VerbatimCall;
import io.cleave.server.kafka.transaction.AddPartitionsRequest;
import io.cleave.server.kafka.transaction.TransactionApis;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/**
 * Carries one client connection's requests about transactions to their coordinators. To the client the gateway coordinates every
 * transaction, so a move is no news.
 */
public final class TransactionRouter {
    /** A coordinator takes the requests of one client's connection to be in order, so none may be under way twice. */
    private static final RetryPolicy ONCE = RetryPolicy.atMostOnce(GroupRouter.PROMPT.hold());

    private final Forwarder forwarder;

    public TransactionRouter(Forwarder forwarder) {
        this.forwarder = forwarder;
    }

    public void initProducerId(KafkaRequest request) {
        String id = request.parse(new InitProducerIdRequestData()).transactionalId();
        forward(
                request,
                TransactionalIds.hash(id),
                ONCE,
                raw -> Stream.of(raw.parse(new InitProducerIdResponseData()).errorCode()));
    }

    public void addPartitions(KafkaRequest request) {
        String id = AddPartitionsRequest.parse(request).transactionalId();
        forward(
                request,
                TransactionalIds.hash(id),
                ONCE,
                raw -> AddPartitionsRequest.errorsIn(raw.body(), raw.version()));
    }

    public void addOffsets(KafkaRequest request) {
        String id = request.parse(new AddOffsetsToTxnRequestData()).transactionalId();
        forward(
                request,
                TransactionalIds.hash(id),
                ONCE,
                raw -> Stream.of(raw.parse(new AddOffsetsToTxnResponseData()).errorCode()));
    }

    /** One that raises the epoch makes any copy of itself harmless. */
    public void end(KafkaRequest request) {
        EndTxnRequestData asked = request.parse(new EndTxnRequestData());
        RetryPolicy policy =
                request.version() >= TransactionApis.FIRST_END_THAT_RAISES_THE_EPOCH ? GroupRouter.PROMPT : ONCE;
        forward(
                request,
                TransactionalIds.hash(asked.transactionalId()),
                policy,
                raw -> Stream.of(raw.parse(new EndTxnResponseData()).errorCode()),
                raw -> {
                    EndTxnResponseData response = raw.parse(new EndTxnResponseData());
                    return response.setErrorCode(
                            TransactionApis.errorOfEnd(request, asked, Errors.forCode(response.errorCode()))
                                    .code());
                });
    }

    public void commitOffsets(KafkaRequest request) {
        String group = request.parse(new TxnOffsetCommitRequestData()).groupId();
        forward(
                request,
                GroupIds.hash(group),
                ONCE,
                raw -> raw.parse(new TxnOffsetCommitResponseData()).topics().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .map(partition -> partition.errorCode()));
    }

    public void list(KafkaRequest request) {
        ListTransactionsRequestData asked = request.parse(new ListTransactionsRequestData());
        forwarder.inTurn(
                request,
                () -> forwarder.forward(
                        request,
                        new RingRefresh(() -> forwarder.forward(
                                request, new ListTransactionsCall(request, asked, forwarder.ring())))));
    }

    public void describe(KafkaRequest request) {
        forwarder.inTurn(request, () -> forwarder.forward(request, ManyGroupsCall.describeTransactions(request)));
    }

    private void forward(
            KafkaRequest request, long hash, RetryPolicy policy, Function<RawMessage, Stream<Short>> errorsOf) {
        forward(request, hash, policy, errorsOf, response -> response);
    }

    private void forward(
            KafkaRequest request,
            long hash,
            RetryPolicy policy,
            Function<RawMessage, Stream<Short>> errorsOf,
            Function<RawMessage, ApiMessage> answer) {
        // What a node says to a change that it refuses for the age of the client's connection, and would go on
        // refusing.
        Errors late = request.api() == Api.TXN_OFFSET_COMMIT
                ? Errors.COORDINATOR_NOT_AVAILABLE
                : Errors.COORDINATOR_LOAD_IN_PROGRESS;
        forwarder.forward(
                request,
                VerbatimCall.toOwnerOf(hash, request, policy)
                        .refusedIf(raw -> errorsOf.apply(raw).anyMatch(error -> error == Errors.NOT_COORDINATOR.code()))
                        .onAnswer(response -> {
                            if (errorsOf.apply(response).anyMatch(error -> error == late.code())) {
                                request.closeAfterAnswer();
                            }
                            request.answer(answer.apply(response));
                        }));
    }
}
