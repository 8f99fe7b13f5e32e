package io.cleave.lab.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.core.ring.Address;
import io.cleave.lab.kafka.RawClient;
import io.cleave.lab.kafka.Stock;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.utils.Utils;

/** A connection to the leader of a topic's partition 0, for single requests. */
record TopicWire(String topic, Uuid id, RawClient client) implements AutoCloseable {
    static TopicWire connect(String servers, String topic) {
        return await().pollDelay(Duration.ZERO)
                .atMost(Stock.TIMEOUT)
                .ignoreExceptions()
                .until(() -> tryToConnect(servers, topic), wire -> true);
    }

    static RawClient toAny(String servers) throws IOException {
        return new RawClient(Address.parse(servers.split(",", -1)[0]));
    }

    static MetadataRequestData metadataRequest(String topic) {
        return new MetadataRequestData()
                .setAllowAutoTopicCreation(false)
                .setTopics(List.of(new MetadataRequestTopic().setName(topic)));
    }

    /** Of the first topic's partition 0. */
    static Address leaderOf(MetadataResponseData metadata) {
        int leader = metadata.topics().iterator().next().partitions().stream()
                .filter(partition -> partition.partitionIndex() == 0)
                .findAny()
                .orElseThrow()
                .leaderId();
        var broker = Objects.requireNonNull(metadata.brokers().find(leader));
        return new Address(broker.host(), broker.port());
    }

    private static TopicWire tryToConnect(String servers, String topic) throws IOException {
        try (RawClient any = toAny(servers)) {
            var metadata = any.call(metadataRequest(topic), new MetadataResponseData());
            TopicWire wire = new TopicWire(
                    topic, metadata.topics().iterator().next().topicId(), new RawClient(leaderOf(metadata)));
            if (wire.end() < 0) {
                wire.close();
                throw new IOException("the leader isn't ready");
            }
            return wire;
        }
    }

    PartitionProduceResponse produce(MemoryRecords batch) throws IOException {
        return RawClient.onlyAnswer(
                client.call(RawClient.produceRequest(topic, batch).setTimeoutMs(30_000), new ProduceResponseData()));
    }

    void append(String value) throws IOException {
        var record = new SimpleRecord(System.currentTimeMillis(), Utils.utf8(value));
        assertThat(produce(MemoryRecords.withRecords(Compression.NONE, record)).errorCode())
                .isZero();
    }

    /** Of a topic that starts at 0. */
    List<String> values() throws IOException {
        List<String> values = new ArrayList<>();
        for (long end = end(); values.size() < end; ) {
            fetch(values.size()).records().forEach(record -> values.add(Utils.utf8(record.value())));
        }
        return values;
    }

    /** Kafka has no ids to give just after its start. */
    long newProducerId() {
        var request = new InitProducerIdRequestData().setTransactionalId(null).setTransactionTimeoutMs(60_000);
        return await().pollDelay(Duration.ZERO)
                .atMost(Stock.TIMEOUT)
                .until(() -> client.call(request, new InitProducerIdResponseData(), 4), id -> id.errorCode() == 0)
                .producerId();
    }

    ListOffsetsRequestData offsetRequest(long timestamp) {
        var partition = new ListOffsetsPartition().setTimestamp(timestamp);
        return new ListOffsetsRequestData()
                .setReplicaId(-1)
                .setTimeoutMs(30_000)
                .setTopics(List.of(new ListOffsetsTopic().setName(topic).setPartitions(List.of(partition))));
    }

    long start() throws IOException {
        return offset(ListOffsetsRequest.EARLIEST_TIMESTAMP);
    }

    long end() throws IOException {
        return offset(ListOffsetsRequest.LATEST_TIMESTAMP);
    }

    private long offset(long timestamp) throws IOException {
        var listed = client.call(offsetRequest(timestamp), new ListOffsetsResponseData(), 7);
        return listed.topics().get(0).partitions().get(0).offset();
    }

    /** It doesn't wait. */
    FetchRequestData fetchRequest(long offset) {
        FetchRequestData request = new FetchRequestData().setMinBytes(1);
        request.topics().add(fetchOf(topic, offset).setTopicId(id));
        return request;
    }

    static FetchTopic fetchOf(String topic, long offset) {
        FetchTopic asked = new FetchTopic().setTopic(topic);
        asked.partitions().add(new FetchPartition().setFetchOffset(offset).setPartitionMaxBytes(1 << 20));
        return asked;
    }

    /** A gateway gives nothing if a busy machine keeps the owner from answering for a second, so that is asked again. */
    MemoryRecords fetch(long offset) {
        return await().pollDelay(Duration.ZERO)
                .atMost(Stock.TIMEOUT)
                .until(
                        () -> (MemoryRecords) client.call(fetchRequest(offset), new FetchResponseData())
                                .responses()
                                .get(0)
                                .partitions()
                                .get(0)
                                .records(),
                        records -> records.sizeInBytes() > 0);
    }

    @Override
    public void close() throws IOException {
        client.close();
    }
}
