package io.cleave.server.kafka.transaction;

import io.cleave.core.group.OffsetKey;
import io.cleave.core.ring.Participant;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.transaction.ProducerEpoch;
import io.cleave.core.transaction.TransactionRequest;
import io.cleave.server.kafka.common.SchemaReader;
import io.cleave.server.kafka.common.Unkeyed;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.Struct;

/** A client's AddPartitionsToTxn. Kafka's own classes for it are very slow with names whose hash codes collide. */
public record AddPartitionsRequest(String transactionalId, ProducerEpoch producer, List<OffsetKey> partitions) {
    public static AddPartitionsRequest parse(KafkaRequest request) {
        Struct asked = SchemaReader.read(request, AddPartitionsToTxnRequestData.SCHEMAS);
        List<OffsetKey> partitions = new ArrayList<>();
        for (Struct topic : SchemaReader.structs(asked, "v3_and_below_topics")) {
            for (int index : SchemaReader.integers(topic, "partitions")) {
                partitions.add(new OffsetKey(topic.getString("name"), index));
            }
        }
        return new AddPartitionsRequest(
                asked.getString("v3_and_below_transactional_id"),
                new ProducerEpoch(
                        asked.getLong("v3_and_below_producer_id"), asked.getShort("v3_and_below_producer_epoch")),
                partitions);
    }

    public static Stream<Short> errorsIn(ByteBuffer response, short version) {
        return SchemaReader.structs(
                        AddPartitionsToTxnResponseData.SCHEMAS[version].read(response), "results_by_topic_v3_and_below")
                .stream()
                .flatMap(topic -> SchemaReader.structs(topic, "results_by_partition").stream())
                .map(partition -> partition.getShort("partition_error_code"));
    }

    TransactionRequest.Add forCoordinator() {
        return new TransactionRequest.Add(
                transactionalId,
                producer,
                partitions.stream()
                        .map(each -> Participant.of(PartitionRef.named(each.topic(), each.partition())))
                        .toList());
    }

    AddPartitionsToTxnResponseData response(Function<OffsetKey, Errors> errorOf) {
        AddPartitionsToTxnResponseData response = new AddPartitionsToTxnResponseData();
        AddPartitionsToTxnTopicResult topic = null;
        for (OffsetKey partition : partitions) {
            if (topic == null || !topic.name().equals(partition.topic())) {
                topic = Unkeyed.addedTopic(response.resultsByTopicV3AndBelow().size())
                        .setName(partition.topic());
                response.resultsByTopicV3AndBelow().add(topic);
            }
            topic.resultsByPartition()
                    .add(Unkeyed.addedPartition(topic.resultsByPartition().size())
                            .setPartitionIndex(partition.partition())
                            .setPartitionErrorCode(errorOf.apply(partition).code()));
        }
        return response;
    }
}
