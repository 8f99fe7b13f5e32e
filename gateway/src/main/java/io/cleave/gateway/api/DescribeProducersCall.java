package io.cleave.gateway.api;

import io.cleave.gateway.forward.Call;
import io.cleave.gateway.forward.RawMessage;
import io.cleave.gateway.forward.RetryPolicy;
import io.cleave.server.kafka.common.Unkeyed;
import io.cleave.server.kafka.transaction.ProducerQuestions;
import io.cleave.server.kafka.transaction.ProducerQuestions.Question;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.List;
import java.util.OptionalLong;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** Asks each topic's owner for its producers. */
public final class DescribeProducersCall implements Call<Question> {
    /** So many fit into what a node reads by its schema, even with the longest names. */
    private static final int QUESTIONS_PER_REQUEST = 2048;

    private final KafkaRequest request;
    private final ProducerQuestions questions;

    public DescribeProducersCall(KafkaRequest request) {
        this.request = request;
        questions = ProducerQuestions.parse(request);
    }

    @Override
    public List<Question> items() {
        return questions.open();
    }

    @Override
    public OptionalLong hashOf(Question question) {
        return OptionalLong.of(question.partition().hash());
    }

    @Override
    public int itemsPerRequest() {
        return QUESTIONS_PER_REQUEST;
    }

    @Override
    public RetryPolicy policy() {
        return RetryPolicy.READ;
    }

    @Override
    public ApiMessage request(List<Question> asked) {
        var message = new DescribeProducersRequestData();
        for (Question question : asked) {
            message.topics()
                    .add(Unkeyed.producersTopic(message.topics().size())
                            .setName(question.partition().topic())
                            .setPartitionIndexes(List.of(question.partition().index())));
        }
        return RawMessage.of(message, request.version());
    }

    /** A node answers in the order asked. */
    @Override
    public List<Question> answered(List<Question> asked, ApiMessage message) {
        RawMessage raw = (RawMessage) message;
        request.memory().keepPartOfResponse(raw.body().remaining());
        var topics = raw.parse(new DescribeProducersResponseData()).topics();
        for (int i = 0; i < asked.size(); i++) {
            var found = topics.get(i).partitions().get(0);
            asked.get(i).answer().setErrorCode(found.errorCode()).setActiveProducers(found.activeProducers());
        }
        return asked.stream()
                .filter(question -> question.answer().errorCode() == Errors.NOT_LEADER_OR_FOLLOWER.code())
                .toList();
    }

    @Override
    public void failed(List<Question> unserved, boolean inDoubt) {
        // They keep the error that makes a client ask again.
    }

    @Override
    public void finish() {
        request.answer(questions.response());
    }
}
