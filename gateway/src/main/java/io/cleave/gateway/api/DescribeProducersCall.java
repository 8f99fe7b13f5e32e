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
import org.apache.kafka.common.message.DescribeProducersResponseData.PartitionResponse;
import org.apache.kafka.common.message.DescribeProducersResponseData.TopicResponse;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;

/** Asks each partition's owner about its producers. */
public record DescribeProducersCall(KafkaRequest asked, ProducerQuestions questions) implements Call<Question> {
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
        return PARTITIONS_PER_REQUEST;
    }

    @Override
    public RetryPolicy policy() {
        return RetryPolicy.READ;
    }

    @Override
    public ApiMessage request(List<Question> some) {
        var message = new DescribeProducersRequestData();
        for (Question question : some) {
            message.topics()
                    .add(Unkeyed.askedForProducers(message.topics().size())
                            .setName(question.partition().topic())
                            .setPartitionIndexes(List.of(question.partition().index())));
        }
        return new RawMessage(
                message.apiKey(),
                asked.version(),
                MessageUtil.toByteBufferAccessor(message, asked.version()).buffer());
    }

    /** A node answers in the order asked. */
    @Override
    public List<Question> answered(List<Question> some, ApiMessage response) {
        List<TopicResponse> topics = new DescribeProducersResponseData(
                        new ByteBufferAccessor(((RawMessage) response).body()), asked.version())
                .topics();
        for (int i = 0; i < some.size(); i++) {
            PartitionResponse found = topics.get(i).partitions().get(0);
            some.get(i).answer().setErrorCode(found.errorCode()).setActiveProducers(found.activeProducers());
        }
        return some.stream()
                .filter(question -> question.answer().errorCode() == Errors.NOT_LEADER_OR_FOLLOWER.code())
                .toList();
    }

    @Override
    public void failed(List<Question> unserved, boolean inDoubt) {
        // They keep the error that makes a client ask again.
    }

    @Override
    public void finish() {
        asked.answer(questions.response());
    }
}
