package io.cleave.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.core.group.GroupIds;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Some consumers go on to their group's new node only if they are told in a certain way. */
@Timeout(180)
class FormerCoordinatorIT {
    private static final String TOPIC = "orders";
    private static final int SARAMAS_METADATA = 5;
    private static final int KAFKAJS_METADATA = 6;

    @Test
    void librdkafkaIsMadeToAskForItsOffsetsAgain(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        try (Stock stock = Stock.start(folder)) {
            var home = stock.cluster().admin().locate(TOPIC).partition();
            HashRange range = new HashRange(HashRange.parse(home.first()), HashRange.parse(home.last()));
            String group = IntStream.iterate(0, i -> i + 1)
                    .mapToObj(i -> "readers-" + i)
                    .filter(name -> range.contains(GroupIds.hash(name)))
                    .findFirst()
                    .orElseThrow();
            Address former = stock.cluster().kafkaAddresses().get(home.owner());
            stock.move(TOPIC);

            OffsetFetchResponseData refusal = offsets(former, "librdkafka", group);
            assertThat(refusal.errorCode()).isEqualTo(Errors.NOT_COORDINATOR.code());
            assertThat(refusal.topics().stream().flatMap(topic -> topic.partitions().stream()))
                    .extracting(partition -> Errors.forCode(partition.errorCode()))
                    .containsExactly(Errors.UNSTABLE_OFFSET_COMMIT);
            assertThat(offsets(former, "apache-kafka-java", group).topics()).isEmpty();
        }
    }

    @Test
    void saramaIsToldThatADeadNodeIsNowAtALiveOnesAddress(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        ClusterSpec spec = ClusterSpec.ofNodes(4).withMachines(4).withStoreMembers(1);
        try (LocalCluster cluster = LocalCluster.start(folder, spec)) {
            Address live = cluster.kafkaAddresses().get(0);
            cluster.node(3).kill();
            await().atMost(Stock.TIMEOUT).ignoreExceptions().until(() -> broker(3, live, KAFKAJS_METADATA) == null);

            MetadataResponseBroker standIn = broker(3, live, SARAMAS_METADATA);

            assertThat(standIn).isNotNull();
            assertThat(List.of(Objects.requireNonNull(standIn).host(), standIn.port()))
                    .isEqualTo(List.of(live.host(), live.port()));
        }
    }

    private static OffsetFetchResponseData offsets(Address node, String software, String group) throws IOException {
        try (RawClient client = new RawClient(node)) {
            client.call(
                    new ApiVersionsRequestData().setClientSoftwareName(software).setClientSoftwareVersion("1"),
                    new ApiVersionsResponseData());
            var asked = new OffsetFetchRequestTopic().setName(TOPIC).setPartitionIndexes(List.of(0));
            return client.call(
                    new OffsetFetchRequestData().setGroupId(group).setTopics(List.of(asked)),
                    new OffsetFetchResponseData(),
                    7);
        }
    }

    private static @Nullable MetadataResponseBroker broker(int id, Address asked, int version) throws IOException {
        try (RawClient client = new RawClient(asked)) {
            var question = new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(TOPIC)));
            return client.call(question, new MetadataResponseData(), version)
                    .brokers()
                    .find(id);
        }
    }
}
