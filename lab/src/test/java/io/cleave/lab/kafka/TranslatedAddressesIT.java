package io.cleave.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.core.ring.Address;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.server.config.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The nodes can't reach the addresses that they advertise. The test sends kafkajs's requests, and translates the addresses itself. */
class TranslatedAddressesIT {
    private static final List<String> TOPICS =
            IntStream.range(0, 24).mapToObj(i -> "topic-" + i).toList();

    @Test
    @Timeout(180)
    void aHomePassesAppendsOnToEveryOwner(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
        var spec = ClusterSpec.ofNodes(3).withStoreMembers(1).withPartitions(3).with(Setting.NODE_TIMEOUT, "10m");
        try (Stock stock = new Stock(LocalCluster.start(folder, spec))) {
            LocalCluster cluster = stock.cluster();
            cluster.nodes().forEach(node -> node.kill());
            for (int id = 0; id < 3; id++) {
                cluster.node(id).reconfigure(Map.of(Setting.ADVERTISED_KAFKA, "127.0.0.1:" + (id + 1)));
                cluster.node(id).start();
            }
            await().atMost(Stock.TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> cluster.admin().status().nodes().stream()
                            .allMatch(node -> node.live() && node.kafka().matches(".*:[123]")));
            cluster.awaitServing();
            int home = await().atMost(Stock.TIMEOUT).ignoreExceptions().until(() -> homeBy(cluster), id -> id >= 0);
            stock.moveTo(TOPICS.get(0), (stock.ownerOf(TOPICS.get(0)) == (home + 1) % 3 ? home + 2 : home + 1) % 3);

            try (RawClient client = new RawClient(portOf(cluster, home))) {
                assertThat(client.call(aBatchForEachTopic(), new ProduceResponseData(), (short) 7)
                                .responses())
                        .hasSameSizeAs(TOPICS)
                        .allMatch(topic -> topic.partitionResponses().get(0).errorCode() == 0);
            }
        }
    }

    /** The one leader of all the topics, or -1. */
    private static int homeBy(LocalCluster cluster) throws IOException {
        var asked = new MetadataRequestData()
                .setTopics(TOPICS.stream()
                        .map(topic -> new MetadataRequestTopic().setName(topic))
                        .toList());
        try (RawClient client = new RawClient(portOf(cluster, 0))) {
            List<Integer> leaders = client.call(asked, new MetadataResponseData(), (short) 6).topics().stream()
                    .map(topic -> topic.partitions().get(0).leaderId())
                    .distinct()
                    .toList();
            return leaders.size() == 1 ? leaders.get(0) : -1;
        }
    }

    private static Address portOf(LocalCluster cluster, int node) {
        return cluster.node(node).config().address(Setting.KAFKA_PORT);
    }

    private static ProduceRequestData aBatchForEachTopic() {
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
        for (String topic : TOPICS) {
            var batch = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
            request.topicData()
                    .add(new TopicProduceData()
                            .setName(topic)
                            .setPartitionData(List.of(new PartitionProduceData().setRecords(batch))));
        }
        return request;
    }
}
