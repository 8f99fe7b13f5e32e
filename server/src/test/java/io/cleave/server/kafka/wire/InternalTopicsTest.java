package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InternalTopicsTest {
    private final StockCalls calls = new StockCalls(new LoneNode());

    @ParameterizedTest
    @ValueSource(strings = {"__consumer_offsets", "__transaction_state", "__share_group_state"})
    void nothingCreatesATopicThatAMonitorWouldTakeForKafkasOwn(String name) {
        assertThat(describe(name, true)).isEqualTo(Errors.INVALID_TOPIC_EXCEPTION);
        assertThat(append(name)).isEqualTo(Errors.INVALID_TOPIC_EXCEPTION);
        assertThat(create(name)).isEqualTo(Errors.INVALID_TOPIC_EXCEPTION);

        assertThat(describe(name, false)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    }

    @Test
    void otherNamesWithUnderscoresAreOrdinary() {
        assertThat(describe("__first", true)).isEqualTo(Errors.NONE);
        assertThat(append("__second")).isEqualTo(Errors.NONE);
        assertThat(create("__third")).isEqualTo(Errors.NONE);
    }

    private Errors describe(String name, boolean mayCreate) {
        var request = new MetadataRequestData()
                .setAllowAutoTopicCreation(mayCreate)
                .setTopics(List.of(new MetadataRequestTopic().setName(name)));
        var response = (MetadataResponseData) calls.call(request, 12);
        return Errors.forCode(response.topics().iterator().next().errorCode());
    }

    private Errors append(String name) {
        var batch = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(0, new byte[1]));
        var request = new ProduceRequestData().setAcks((short) -1);
        request.topicData()
                .add(new TopicProduceData()
                        .setName(name)
                        .setPartitionData(List.of(new PartitionProduceData().setRecords(batch))));
        var response = (ProduceResponseData) calls.call(request, 9);
        return Errors.forCode(response.responses()
                .iterator()
                .next()
                .partitionResponses()
                .get(0)
                .errorCode());
    }

    private Errors create(String name) {
        var request = new CreateTopicsRequestData();
        request.topics()
                .add(new CreatableTopic().setName(name).setNumPartitions(1).setReplicationFactor((short) -1));
        var response = (CreateTopicsResponseData) calls.call(request, 7);
        return Errors.forCode(response.topics().iterator().next().errorCode());
    }
}
