package io.cleave.server.kafka.transaction;

import io.cleave.core.access.Permission;
import io.cleave.core.ring.PartitionRef;
import io.cleave.server.kafka.common.Entries;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.common.SchemaReader;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeProducersResponseData.PartitionResponse;
import org.apache.kafka.common.message.DescribeProducersResponseData.TopicResponse;
import org.apache.kafka.common.protocol.types.Struct;

/** A DescribeProducers request's partitions, each with its place in the response. Each is refused until its owner has answered. */
public record ProducerQuestions(List<Question> open, DescribeProducersResponseData response) {
    public record Question(PartitionRef partition, PartitionResponse answer) {}

    public static ProducerQuestions of(KafkaRequest request) {
        List<Struct> topics =
                SchemaReader.structs(SchemaReader.read(request, DescribeProducersRequestData.SCHEMAS), "topics");
        Entries.hold(request, topics, ProducerQuestions::partitionsOf);
        ProducerQuestions questions = new ProducerQuestions(new ArrayList<>(), new DescribeProducersResponseData());
        for (Struct topic : topics) {
            String name = (String) topic.get("name");
            TopicResponse answers = new TopicResponse().setName(name);
            questions.response.topics().add(answers);
            for (int index : partitionsOf(topic)) {
                Refusal refusal = Refusal.ofAccess(request, Permission.READ, name, index);
                PartitionResponse answer = new PartitionResponse()
                        .setPartitionIndex(index)
                        .setErrorCode((refusal == null ? Refusal.NOT_OWNER : refusal)
                                .error()
                                .code());
                answers.partitions().add(answer);
                if (refusal == null) {
                    questions.open.add(new Question(PartitionRef.named(name, index), answer));
                }
            }
        }
        return questions;
    }

    private static List<Integer> partitionsOf(Struct topic) {
        return Stream.of((Object[]) topic.get("partition_indexes"))
                .map(Integer.class::cast)
                .toList();
    }
}
