package io.cleave.lab.interop;

import static org.awaitility.Awaitility.await;

import io.cleave.core.ring.Address;
import io.cleave.core.transaction.ProducerEpoch;
import io.cleave.lab.kafka.RawClient;
import io.cleave.lab.kafka.Stock;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.awaitility.core.ConditionFactory;

/** A connection to a transactional id's coordinator, for single requests. It repeats those that a client would repeat. */
record TransactionWire(String id, RawClient client) implements AutoCloseable {
    static final int OLD_END = 3;
    static final int NEW_END = 5;

    /** The longest that Kafka allows by default. */
    static final int LONG_TIMEOUT_MS = 15 * 60_000;

    private static final List<Errors> NOT_READY =
            List.of(Errors.NOT_COORDINATOR, Errors.COORDINATOR_NOT_AVAILABLE, Errors.COORDINATOR_LOAD_IN_PROGRESS);

    record Told(Errors error, ProducerEpoch producer) {}

    static TransactionWire connect(String servers, String id) {
        return soon().ignoreExceptions().until(() -> tryToConnect(servers, id), wire -> true);
    }

    static ConditionFactory soon() {
        return await().pollInSameThread()
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(20))
                .atMost(Stock.TIMEOUT);
    }

    private static TransactionWire tryToConnect(String servers, String id) throws IOException {
        try (RawClient any = TopicWire.toAny(servers)) {
            var request = new FindCoordinatorRequestData().setKeyType((byte) 1).setKey(id);
            var found = any.call(request, new FindCoordinatorResponseData(), 3);
            Address coordinator = new Address(found.host(), found.port());
            try (TransactionWire probe = new TransactionWire(id, new RawClient(coordinator))) {
                if (NOT_READY.contains(Errors.forCode(probe.describe().errorCode()))) {
                    throw new IOException("the coordinator isn't ready");
                }
            }
            return new TransactionWire(id, new RawClient(coordinator));
        }
    }

    Told init(ProducerEpoch producer, int timeoutMs) {
        var request = new InitProducerIdRequestData()
                .setTransactionalId(id)
                .setTransactionTimeoutMs(timeoutMs)
                .setProducerId(producer.id())
                .setProducerEpoch((short) producer.epoch());
        return settled(() -> {
            var response = client.call(request, new InitProducerIdResponseData(), 4);
            return new Told(
                    Errors.forCode(response.errorCode()),
                    new ProducerEpoch(response.producerId(), response.producerEpoch()));
        });
    }

    /** The first topic's error. */
    Errors addPartitions(ProducerEpoch producer, int partition, String... topics) {
        var request = addition(producer, partition, topics);
        return errorOf(() -> client.call(request, new AddPartitionsToTxnResponseData(), 3)
                .resultsByTopicV3AndBelow()
                .find(topics[0])
                .resultsByPartition()
                .find(partition)
                .partitionErrorCode());
    }

    /** Sends both before either is answered, as librdkafka does, and returns the abort's error. */
    Errors addAndAbort(ProducerEpoch producer, String topic) throws IOException {
        client.send(RawClient.frame(addition(producer, 0, topic), (short) 3));
        client.send(RawClient.frame(ending(producer, false), (short) OLD_END));
        client.receiveFrame();
        return Errors.forCode(
                client.receive(new EndTxnResponseData(), (short) OLD_END).errorCode());
    }

    private AddPartitionsToTxnRequestData addition(ProducerEpoch producer, int partition, String... topics) {
        var request = new AddPartitionsToTxnRequestData()
                .setV3AndBelowTransactionalId(id)
                .setV3AndBelowProducerId(producer.id())
                .setV3AndBelowProducerEpoch((short) producer.epoch());
        for (String topic : topics) {
            request.v3AndBelowTopics()
                    .add(new AddPartitionsToTxnTopic().setName(topic).setPartitions(List.of(partition)));
        }
        return request;
    }

    Errors addOffsets(ProducerEpoch producer, String group) {
        var request = new AddOffsetsToTxnRequestData()
                .setTransactionalId(id)
                .setProducerId(producer.id())
                .setProducerEpoch((short) producer.epoch())
                .setGroupId(group);
        return errorOf(
                () -> client.call(request, new AddOffsetsToTxnResponseData(), 3).errorCode());
    }

    Told end(ProducerEpoch producer, boolean commits, int version) {
        var request = ending(producer, commits);
        return settled(() -> {
            var response = client.call(request, new EndTxnResponseData(), version);
            return new Told(
                    Errors.forCode(response.errorCode()),
                    new ProducerEpoch(response.producerId(), response.producerEpoch()));
        });
    }

    /** @param adds whether it uses a version that adds the partition to the transaction */
    Errors produce(TopicWire to, ProducerEpoch producer, int sequence, String value, boolean adds) {
        MemoryRecords batch = MemoryRecords.withTransactionalRecords(
                Compression.NONE,
                producer.id(),
                (short) producer.epoch(),
                sequence,
                new SimpleRecord(System.currentTimeMillis(), Utils.utf8(value)));
        var request = RawClient.produceRequest(to.topic(), batch)
                .setTransactionalId(id)
                .setTimeoutMs(30_000);
        return errorOfWrite(
                Errors.NOT_LEADER_OR_FOLLOWER,
                () -> RawClient.onlyAnswer(to.client().call(request, new ProduceResponseData(), adds ? 12 : 9))
                        .errorCode());
    }

    /** @param adds whether it uses a version that adds the group to the transaction */
    Errors commitOffset(GroupWire to, ProducerEpoch producer, String topic, boolean adds) {
        var request = new TxnOffsetCommitRequestData()
                .setTransactionalId(id)
                .setGroupId(to.group())
                .setProducerId(producer.id())
                .setProducerEpoch((short) producer.epoch())
                .setTopics(List.of(new TxnOffsetCommitRequestTopic()
                        .setName(topic)
                        .setPartitions(List.of(new TxnOffsetCommitRequestPartition()))));
        return errorOfWrite(
                Errors.NOT_COORDINATOR,
                () -> to.client()
                        .call(request, new TxnOffsetCommitResponseData(), adds ? 5 : 3)
                        .topics()
                        .get(0)
                        .partitions()
                        .get(0)
                        .errorCode());
    }

    DescribeTransactionsResponseData.TransactionState describe() throws IOException {
        return client.call(
                        new DescribeTransactionsRequestData().setTransactionalIds(List.of(id)),
                        new DescribeTransactionsResponseData(),
                        0)
                .transactionStates()
                .get(0);
    }

    /** Returns the producer as it then stands. */
    ProducerEpoch awaitState(String state) {
        var found = soon().until(
                        this::describe,
                        described -> described.transactionState().equals(state));
        return new ProducerEpoch(found.producerId(), found.producerEpoch());
    }

    @Override
    public void close() throws IOException {
        client.close();
    }

    private EndTxnRequestData ending(ProducerEpoch producer, boolean commits) {
        return new EndTxnRequestData()
                .setTransactionalId(id)
                .setProducerId(producer.id())
                .setProducerEpoch((short) producer.epoch())
                .setCommitted(commits);
    }

    /** A node sends a transaction's first write back if its coordinator takes over 250 ms. A third refusal is the answer. */
    private static Errors errorOfWrite(Errors sentBack, Callable<Short> call) {
        Errors error = errorOf(call);
        for (int retry = 0; retry < 2 && error == sentBack; retry++) {
            error = errorOf(call);
        }
        return error;
    }

    private static Errors errorOf(Callable<Short> call) {
        Errors error = settled(() -> new Told(Errors.forCode(call.call()), ProducerEpoch.NONE))
                .error();
        // Kafka gives an old request either, depending on which other requests it checks at the same time.
        return error == Errors.TRANSACTION_ABORTABLE ? Errors.INVALID_TXN_STATE : error;
    }

    private static Told settled(Callable<Told> call) {
        return soon().until(
                        call,
                        told -> told.error() != Errors.CONCURRENT_TRANSACTIONS
                                && told.error() != Errors.REQUEST_TIMED_OUT);
    }
}
