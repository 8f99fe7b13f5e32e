package io.cleave.gateway.api;

import io.cleave.core.ring.PartitionRef;
import io.cleave.gateway.forward.Call;
import io.cleave.gateway.forward.RetryPolicy;
import io.cleave.server.kafka.common.Entries;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** Asks each topic's owner for its offsets. */
public final class ListOffsetsCall implements Call<ListOffsetsCall.Question> {
    public record Question(String topic, long hash, ListOffsetsPartition asked, ListOffsetsPartitionResponse answer) {}

    private final KafkaRequest request;
    private final byte isolationLevel;
    private final ListOffsetsResponseData response = new ListOffsetsResponseData();
    private final List<Question> questions = new ArrayList<>();
    private BiConsumer<List<Question>, Runnable> listener = (answered, answer) -> answer.run();

    public ListOffsetsCall(KafkaRequest request) {
        this.request = request;
        ListOffsetsRequestData asked = request.parse(new ListOffsetsRequestData());
        isolationLevel = asked.isolationLevel();
        List<ListOffsetsTopic> topics = asked.topics();
        Entries.hold(request, topics, ListOffsetsTopic::partitions);
        for (ListOffsetsTopic topic : topics) {
            ListOffsetsTopicResponse answers = new ListOffsetsTopicResponse().setName(topic.name());
            response.topics().add(answers);
            for (ListOffsetsPartition partition : topic.partitions()) {
                var answer = new ListOffsetsPartitionResponse().setPartitionIndex(partition.partitionIndex());
                answers.partitions().add(answer);
                Refusal refusal = Refusal.ofName(topic.name(), partition.partitionIndex());
                if (refusal == null) {
                    // Until an owner answers.
                    answer.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
                    long hash = PartitionRef.named(topic.name(), partition.partitionIndex())
                            .hash();
                    // With the gateway's own tag, they could be too many for the owner.
                    partition.unknownTaggedFields().clear();
                    questions.add(new Question(topic.name(), hash, partition, answer));
                } else {
                    answer.setErrorCode(refusal.error().code());
                }
            }
        }
    }

    /** The listener is given the questions with their answers, and a task that answers the client, which it must run. */
    public ListOffsetsCall telling(BiConsumer<List<Question>, Runnable> newListener) {
        listener = newListener;
        return this;
    }

    @Override
    public List<Question> items() {
        return questions;
    }

    @Override
    public OptionalLong hashOf(Question question) {
        return OptionalLong.of(question.hash());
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
    public ApiMessage request(List<Question> asked) {
        return new ListOffsetsRequestData()
                .setReplicaId(-1)
                .setIsolationLevel(isolationLevel)
                .setTopics(asked.stream()
                        .map(question -> new ListOffsetsTopic()
                                .setName(question.topic())
                                .setPartitions(List.of(question.asked())))
                        .toList());
    }

    /** A node answers in the order asked. */
    @Override
    public List<Question> answered(List<Question> asked, ApiMessage message) {
        List<ListOffsetsTopicResponse> topics = ((ListOffsetsResponseData) message).topics();
        List<Question> refused = new ArrayList<>();
        for (int i = 0; i < asked.size(); i++) {
            ListOffsetsPartitionResponse found = topics.get(i).partitions().get(0);
            asked.get(i)
                    .answer()
                    .setErrorCode(found.errorCode())
                    .setOffset(found.offset())
                    .setTimestamp(found.timestamp());
            if (found.errorCode() == Errors.NOT_LEADER_OR_FOLLOWER.code()) {
                refused.add(asked.get(i));
            }
        }
        return refused;
    }

    @Override
    public void failed(List<Question> unserved, boolean inDoubt) {
        // They keep the error that makes a client ask again.
    }

    @Override
    public void finish() {
        listener.accept(questions, () -> request.answer(response));
    }
}
