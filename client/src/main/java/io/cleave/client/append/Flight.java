package io.cleave.client.append;

import io.cleave.client.Attempt;
import java.util.List;
import org.apache.kafka.common.message.ProduceRequestData;

/**
 * One request: an attempt at each of its batches, which are of different topics.
 *
 * @param number rises with every request that the client sends
 */
record Flight(long number, int node, long ringVersion, long sentAtNanos, List<Batch> batches) {
    private static final short ALL_ACKS = -1;
    private static final int TIMEOUT_MILLIS = 30_000;

    ProduceRequestData request() {
        // A collection of exactly the right size rehashes itself at the last entry.
        var topics = new ProduceRequestData.TopicProduceDataCollection(batches.size() + 1);
        for (Batch batch : batches) {
            topics.add(new ProduceRequestData.TopicProduceData()
                    .setName(batch.lane.topic)
                    .setPartitionData(
                            List.of(new ProduceRequestData.PartitionProduceData().setRecords(batch.encode()))));
        }
        return new ProduceRequestData()
                .setAcks(ALL_ACKS)
                .setTimeoutMs(TIMEOUT_MILLIS)
                .setTopicData(topics);
    }

    Attempt attempt(Attempt.Result result) {
        return new Attempt(node, ringVersion, sentAtNanos, result);
    }
}
