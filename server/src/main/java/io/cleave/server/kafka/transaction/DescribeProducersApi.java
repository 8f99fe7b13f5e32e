package io.cleave.server.kafka.transaction;

import io.cleave.core.node.state.Broker;
import io.cleave.core.topic.ProducerSummary;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.transaction.ProducerQuestions.Question;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.List;
import java.util.concurrent.Executor;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;

/** Which producers this node's partitions remember, and where their open transactions begin. */
public record DescribeProducersApi(Broker broker) {
    /** Each may have thousands of producers. */
    private static final int PARTITIONS_PER_STEP = 16;

    public void handle(KafkaRequest request, Executor thread) {
        ProducerQuestions questions = ProducerQuestions.of(request);
        request.after(request.memory().awaitTurn(), thread, () -> describeFrom(0, questions, request, thread));
    }

    private void describeFrom(int first, ProducerQuestions questions, KafkaRequest request, Executor thread) {
        List<Question> some =
                questions.open().subList(first, Math.min(questions.open().size(), first + PARTITIONS_PER_STEP));
        if (some.isEmpty() || request.hasLostItsClient()) {
            request.answer(questions.response());
            return;
        }
        broker.describeProducers(
                some.stream().map(Question::partition).toList(),
                found -> request.on(thread, () -> {
                    for (int i = 0; i < some.size(); i++) {
                        List<ProducerSummary> producers = found.get(i).producers();
                        request.memory().holdEntries(producers.size());
                        some.get(i)
                                .answer()
                                .setErrorCode(
                                        Refusal.ofLook(found.get(i).outcome()).code())
                                .setActiveProducers(producers.stream()
                                        .map(DescribeProducersApi::stateOf)
                                        .toList());
                    }
                    describeFrom(first + some.size(), questions, request, thread);
                }));
    }

    private static ProducerState stateOf(ProducerSummary producer) {
        return new ProducerState()
                .setProducerId(producer.id())
                .setProducerEpoch(producer.epoch())
                .setLastSequence(producer.lastSequence())
                .setLastTimestamp(producer.lastWriteMillis())
                .setCurrentTxnStartOffset(producer.transactionStart());
    }
}
