package io.cleave.server.kafka.transaction;

import io.cleave.core.access.Permission;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.KnownProducers;
import io.cleave.server.kafka.common.Entries;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.common.SchemaReader;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData.TopicRequest;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeProducersResponseData.PartitionResponse;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.message.DescribeProducersResponseData.TopicResponse;
import org.apache.kafka.common.protocol.Errors;

/**
 * A DescribeProducers request at a node or a gateway.
 *
 * @param open those for the partitions' owners. Each one's part of the response makes a client ask again until it is filled in.
 */
public record ProducerQuestions(List<Question> open, DescribeProducersResponseData response) {
    public record Question(PartitionRef partition, PartitionResponse answer) {
        void fillIn(KnownProducers known) {
            Errors error = switch (known.outcome()) {
                case OK -> Errors.NONE;
                case NO_SUCH_TOPIC -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
                default -> Errors.NOT_LEADER_OR_FOLLOWER;
            };
            answer.setErrorCode(error.code())
                    .setActiveProducers(known.producers().stream()
                            .map(each -> new ProducerState()
                                    .setProducerId(each.id())
                                    .setProducerEpoch(each.epoch())
                                    .setLastSequence(each.lastSequence())
                                    .setLastTimestamp(each.lastWriteMillis())
                                    .setCurrentTxnStartOffset(each.transactionStart())
                                    .setCoordinatorEpoch(-1))
                            .toList());
        }
    }

    public static ProducerQuestions parse(KafkaRequest request) {
        List<TopicRequest> topics =
                SchemaReader.structs(SchemaReader.read(request, DescribeProducersRequestData.SCHEMAS), "topics")
                        .stream()
                        .map(topic -> new TopicRequest()
                                .setName(topic.getString("name"))
                                .setPartitionIndexes(SchemaReader.integers(topic, "partition_indexes")))
                        .toList();
        Entries.hold(request, topics, TopicRequest::partitionIndexes);
        ProducerQuestions questions = new ProducerQuestions(new ArrayList<>(), new DescribeProducersResponseData());
        for (TopicRequest topic : topics) {
            TopicResponse answers = new TopicResponse().setName(topic.name());
            questions.response.topics().add(answers);
            boolean isPermitted = request.access().may(Permission.READ, topic.name());
            for (int index : topic.partitionIndexes()) {
                PartitionResponse answer = new PartitionResponse().setPartitionIndex(index);
                answers.partitions().add(answer);
                Refusal refusal = Refusal.ofName(topic.name(), index);
                if (!isPermitted) {
                    answer.setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
                } else if (refusal != null) {
                    answer.setErrorCode(refusal.error().code());
                } else {
                    questions.open.add(new Question(
                            PartitionRef.named(topic.name(), index),
                            answer.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code())));
                }
            }
        }
        return questions;
    }
}
