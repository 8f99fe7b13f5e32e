package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** Java's producer can't match an answer that has the id zero, and leaves the batches of that request open until they time out. */
class UnknownTopicIdTest {
    private final LoneNode node = new LoneNode();
    private final StockCalls producer = new StockCalls(node);

    @Test
    void aRequestWithTheIdZeroEndsItsConnection_andNoneOfItIsStored() {
        var asked = new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName("t")));
        Uuid known = ((MetadataResponseData) producer.call(asked, 12))
                .topics()
                .iterator()
                .next()
                .topicId();
        producer.call(batchesFor(known), 13);

        producer.send(batchesFor(known, Uuid.ZERO_UUID), 13);
        node.pass(Duration.ofSeconds(1));

        assertThat(node.channel.isOpen()).isFalse();
        assertThat(node.channel.outboundMessages()).isEmpty();
        assertThat(node.endOf("t")).isEqualTo(1);
    }

    private static ProduceRequestData batchesFor(Uuid... topics) {
        ProduceRequestData request = new ProduceRequestData().setAcks((short) -1);
        for (Uuid topic : topics) {
            var batch = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
            request.topicData()
                    .add(new TopicProduceData()
                            .setTopicId(topic)
                            .setPartitionData(List.of(new PartitionProduceData().setRecords(batch))));
        }
        return request;
    }
}
