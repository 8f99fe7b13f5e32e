package io.cleave.server.kafka.transaction;

import io.cleave.core.access.Permission;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.Participant;
import io.cleave.core.ring.TopicId;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.transaction.ProducerEpoch;
import io.cleave.core.transaction.TransactionBroker;
import io.cleave.core.transaction.TransactionError;
import io.cleave.core.transaction.TransactionRequest;
import io.cleave.core.transaction.TransactionRequest.Answer;
import io.cleave.server.kafka.api.CoordinatorApis;
import io.cleave.server.kafka.common.TopicDirectory;
import io.cleave.server.kafka.group.CurrentTopics;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** A node's side of what a producer asks of its transactions' coordinator. Any thread may call it. */
public final class TransactionApis {
    /** Earlier versions have the old protocol, in which a transaction's end leaves the epoch as it is. */
    public static final short FIRST_END_THAT_RAISES_THE_EPOCH = 5;

    private static final short FIRST_INIT_THAT_SAYS_FENCED = 4;
    private static final short FIRST_OTHER_THAT_SAYS_FENCED = 2;

    private final TransactionBroker broker;
    private final TopicDirectory directory;

    public TransactionApis(TransactionBroker broker, TopicDirectory directory) {
        this.broker = broker;
        this.directory = directory;
    }

    public void initProducerId(KafkaRequest request) {
        InitProducerIdRequestData asked = request.parse(new InitProducerIdRequestData());
        if (asked.transactionalId() == null) {
            CoordinatorApis.initProducerId(request);
        } else if ((asked.producerId() == -1) != (asked.producerEpoch() == -1)) {
            request.answer(initResponse(Errors.INVALID_REQUEST, ProducerEpoch.NONE));
        } else {
            ProducerEpoch producer = new ProducerEpoch(asked.producerId(), asked.producerEpoch());
            ask(
                    request,
                    new TransactionRequest.Init(asked.transactionalId(), producer, asked.transactionTimeoutMs()),
                    TransactionApis::initResponse);
        }
    }

    private static ApiMessage initResponse(Errors error, ProducerEpoch next) {
        return new InitProducerIdResponseData()
                .setErrorCode(error.code())
                .setProducerId(next.id())
                .setProducerEpoch((short) next.epoch());
    }

    /** As in Kafka, one partition that is forbidden or missing keeps all out. */
    public void addPartitions(KafkaRequest request) {
        AddPartitionsRequest asked = AddPartitionsRequest.parse(request);
        request.memory().holdEntries(asked.partitions().size());
        if (!request.access().may(Permission.USE_TRANSACTIONAL_ID, asked.transactionalId())) {
            request.answer(asked.response(partition -> Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED));
            return;
        }
        Set<String> forbidden = asked.partitions().stream()
                .map(OffsetKey::topic)
                .distinct()
                .filter(topic -> !request.access().may(Permission.WRITE, topic))
                .collect(Collectors.toSet());
        List<OffsetKey> sought = asked.partitions().stream()
                .filter(each -> !forbidden.contains(each.topic()) && TopicNames.isLegal(each.topic()))
                .toList();
        var unused = CurrentTopics.lookUp(directory, sought, request)
                .thenAccept(topics -> {
                    Function<OffsetKey, Errors> faultOf = partition -> {
                        if (forbidden.contains(partition.topic())) {
                            return Errors.TOPIC_AUTHORIZATION_FAILED;
                        }
                        boolean exists = partition.partition() >= 0 && topics.lifeOf(partition) != TopicId.NO_LIFE;
                        return exists ? Errors.OPERATION_NOT_ATTEMPTED : Errors.UNKNOWN_TOPIC_OR_PARTITION;
                    };
                    if (asked.partitions().stream().map(faultOf).allMatch(Errors.OPERATION_NOT_ATTEMPTED::equals)) {
                        ask(request, asked.forCoordinator(), (error, next) -> asked.response(partition -> error));
                    } else {
                        request.answer(asked.response(
                                topics.isComplete() ? faultOf : partition -> Errors.COORDINATOR_LOAD_IN_PROGRESS));
                    }
                })
                .exceptionally(request::fail);
    }

    public void addOffsets(KafkaRequest request) {
        AddOffsetsToTxnRequestData asked = request.parse(new AddOffsetsToTxnRequestData());
        BiFunction<Errors, ProducerEpoch, ApiMessage> response =
                (error, next) -> new AddOffsetsToTxnResponseData().setErrorCode(error.code());
        if (!request.access().may(Permission.USE_TRANSACTIONAL_ID, asked.transactionalId())) {
            request.answer(response.apply(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED, ProducerEpoch.NONE));
        } else if (!request.access().may(Permission.USE_GROUP, asked.groupId())) {
            request.answer(response.apply(Errors.GROUP_AUTHORIZATION_FAILED, ProducerEpoch.NONE));
        } else if (asked.groupId().length() > GroupIds.MAX_LENGTH) {
            request.answer(response.apply(Errors.INVALID_GROUP_ID, ProducerEpoch.NONE));
        } else {
            Participant group = Participant.group(asked.groupId(), GroupIds.hash(asked.groupId()));
            ProducerEpoch producer = new ProducerEpoch(asked.producerId(), asked.producerEpoch());
            ask(request, new TransactionRequest.Add(asked.transactionalId(), producer, List.of(group)), response);
        }
    }

    public void end(KafkaRequest request) {
        EndTxnRequestData asked = request.parse(new EndTxnRequestData());
        ProducerEpoch producer = new ProducerEpoch(asked.producerId(), asked.producerEpoch());
        ask(
                request,
                new TransactionRequest.End(
                        asked.transactionalId(),
                        producer,
                        asked.committed(),
                        request.version() >= FIRST_END_THAT_RAISES_THE_EPOCH),
                (error, next) -> new EndTxnResponseData()
                        .setErrorCode(errorOfEnd(request, asked, error).code())
                        .setProducerId(next.id())
                        .setProducerEpoch((short) next.epoch()));
    }

    /** What the client is told. The coordinator gives an abort that error only if nothing is open. */
    public static Errors errorOfEnd(KafkaRequest request, EndTxnRequestData asked, Errors error) {
        boolean isAborted = !asked.committed()
                && (error == Errors.NONE
                        || (error == Errors.INVALID_TXN_STATE
                                && request.client().abortsWhatNeverBegan()));
        if (!isAborted) {
            return error;
        }
        return request.version() < FIRST_END_THAT_RAISES_THE_EPOCH
                        && request.client().canBeSentForAnEpochAfterAnAbort()
                ? Errors.UNKNOWN_PRODUCER_ID
                : Errors.NONE;
    }

    /** Every request that may change a transactional id passes here. */
    private void ask(
            KafkaRequest request, TransactionRequest question, BiFunction<Errors, ProducerEpoch, ApiMessage> response) {
        if (!request.access().may(Permission.USE_TRANSACTIONAL_ID, question.transactionalId())) {
            request.answer(response.apply(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED, ProducerEpoch.NONE));
            return;
        }
        broker.transact(
                request.lateness().senderRing(),
                question,
                request.lateness().attempt(),
                request.access().principal()::chargeGroupWrite,
                answer -> request.onIoThread(() -> {
                    if (answer.error() == TransactionError.LATE) {
                        request.closeAfterAnswer();
                    }
                    request.answer(response.apply(errorOf(answer, request), answer.producer()));
                }));
    }

    private static Errors errorOf(Answer answer, KafkaRequest request) {
        short firstThatSaysFenced =
                request.api() == Api.INIT_PRODUCER_ID ? FIRST_INIT_THAT_SAYS_FENCED : FIRST_OTHER_THAT_SAYS_FENCED;
        return switch (answer.error()) {
            case LATE -> Errors.COORDINATOR_LOAD_IN_PROGRESS;
            case PRODUCER_FENCED ->
                request.version() < firstThatSaysFenced ? Errors.INVALID_PRODUCER_EPOCH : Errors.PRODUCER_FENCED;
            default -> Errors.valueOf(answer.error().name());
        };
    }
}
