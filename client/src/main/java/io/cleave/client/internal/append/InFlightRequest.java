package io.cleave.client.internal.append;

import io.cleave.client.Attempt;
import io.cleave.common.RelayTags;
import io.cleave.common.Tags;
import io.cleave.core.ring.PartitionRef;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.jspecify.annotations.Nullable;

/**
 * One request: an attempt at each of its batches, which are of different partitions.
 *
 * @param number rises with every request that the client sends
 * @param node the owner that it is meant for
 * @param via null if it goes there directly
 */
record InFlightRequest(
        long number,
        int node,
        RelayChoice.@Nullable Relay via,
        boolean isForCarriers,
        long ringVersion,
        long sentAtNanos,
        List<Batch> batches) {
    private static final short ALL_ACKS = -1;
    private static final int TIMEOUT_MILLIS = 30_000;
    private static final RawTaggedField NO_CARRIERS = new RawTaggedField(Tags.NO_CARRIERS, new byte[0]);

    ProduceRequestData request() {
        // A collection of exactly the right size rehashes itself at the last entry.
        var topics = new ProduceRequestData.TopicProduceDataCollection(batches.size() + 1);
        for (Batch batch : batches) {
            PartitionRef partition = batch.queue.partition;
            var topic = topics.find(partition.topic(), Uuid.ZERO_UUID);
            if (topic == null) {
                topic = new ProduceRequestData.TopicProduceData()
                        .setName(partition.topic())
                        .setPartitionData(new ArrayList<>(1));
                topics.add(topic);
            }
            topic.partitionData()
                    .add(new ProduceRequestData.PartitionProduceData()
                            .setIndex(partition.index())
                            .setRecords(batch.encode()));
        }
        ProduceRequestData request = new ProduceRequestData()
                .setAcks(ALL_ACKS)
                .setTimeoutMs(TIMEOUT_MILLIS)
                .setTopicData(topics);
        if (via != null) {
            request.unknownTaggedFields().add(RelayTags.of(via.ticket()));
        }
        if (!isForCarriers) {
            request.unknownTaggedFields().add(NO_CARRIERS);
        }
        return request;
    }

    static @Nullable PartitionProduceResponse resultFor(PartitionRef partition, ProduceResponseData response) {
        var topic = response.responses().find(partition.topic(), Uuid.ZERO_UUID);
        for (PartitionProduceResponse result :
                topic == null ? List.<PartitionProduceResponse>of() : topic.partitionResponses()) {
            if (result.index() == partition.index()) {
                return result;
            }
        }
        return null;
    }

    boolean hasStoredAny() {
        for (Batch batch : batches) {
            if (batch.isStored()) {
                return true;
            }
        }
        return false;
    }

    Attempt attempt(Attempt.Result result) {
        return new Attempt(node, via == null ? Attempt.DIRECT : via.node(), ringVersion, sentAtNanos, result);
    }
}
