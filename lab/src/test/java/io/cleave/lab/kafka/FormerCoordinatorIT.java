package io.cleave.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.HashRange;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Some clients don't go on to their group's new node when they are refused, or can't reach the old one. */
@Timeout(180)
class FormerCoordinatorIT {
    private static final String TOPIC = "orders";
    private static final String LIBRDKAFKA = "librdkafka";
    private static final int SARAMAS_METADATA = 5;
    private static final int KAFKAJS_METADATA = 6;

    @Test
    void theNodeThatAGroupHasLeftStillGivesItsOffsets(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        try (Stock stock = Stock.start(folder);
                Admin admin = stock.admin()) {
            var home = stock.cluster().admin().locate(TOPIC).partition();
            HashRange range = new HashRange(HashRange.parse(home.first()), HashRange.parse(home.last()));
            String topic = IntStream.iterate(0, i -> i + 1)
                    .mapToObj(i -> "topic-" + i)
                    .filter(name -> range.contains(GroupIds.hash(name + "-readers")))
                    .findFirst()
                    .orElseThrow();
            String group = topic + "-readers";
            Address former = stock.cluster().kafkaAddresses().get(home.owner());
            admin.createTopics(List.of(new NewTopic(topic, 1, (short) 3))).all().get();
            try (RawClient older = client(former, LIBRDKAFKA)) {
                stock.move(TOPIC);
                Errors first = commit(older, topic, 6);
                KnownBug.stillShows(
                        "rdkafka-admin-crashes-after-move",
                        () -> assertThat(first).isEqualTo(Errors.NONE));
                assertThat(first).isEqualTo(Errors.NOT_COORDINATOR);
                assertThat(older.isClosedByNode()).isTrue();
            }
            admin.alterConsumerGroupOffsets(group, Map.of(Stock.partition(topic), new OffsetAndMetadata(7)))
                    .all()
                    .get();

            var named = fetchOf(group, topic, 1);
            for (var question : List.of(
                    named, new OffsetFetchRequestData().setGroupId(group).setTopics(null))) {
                // On a crowded machine the owner may answer too late, which librdkafka survives.
                var answer = await().atMost(Stock.TIMEOUT)
                        .ignoreExceptions()
                        .until(
                                () -> offsets(former, question.equals(named) ? "ClickHouse" : LIBRDKAFKA, question),
                                each -> each.errorCode() != Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
                assertThat(answer.errorCode()).isZero();
                assertThat(answer.topics().get(0).partitions().get(0).committedOffset())
                        .isEqualTo(7);
            }
            await().atMost(Stock.TIMEOUT)
                    .ignoreExceptions()
                    .untilAsserted(() -> assertThat(offsets(former, LIBRDKAFKA, fetchOf(group, topic, 10_000))
                                    .topics()
                                    .get(0)
                                    .partitions())
                            .hasSize(10_000)
                            .anyMatch(partition -> partition.committedOffset() == 7));
            assertThatIOException()
                    .isThrownBy(() -> offsets(former, LIBRDKAFKA, fetchOf(group, "t".repeat(249), 20_000)));
            assertThat(offsets(former, "apache-kafka-java", named).errorCode())
                    .isEqualTo(Errors.NOT_COORDINATOR.code());

            await().atMost(Stock.TIMEOUT).until(() -> offsetAsSarama(former, named) == 7);
            try (RawClient sarama = new RawClient(former)) {
                var question = new DescribeGroupsRequestData().setGroups(List.of(group));
                var described = await().atMost(Stock.TIMEOUT)
                        .until(
                                () -> sarama.call(question, new DescribeGroupsResponseData(), 0)
                                        .groups()
                                        .get(0),
                                each -> each.errorCode() == 0);
                assertThat(described.groupState()).isEqualTo("Empty");
            }

            try (RawClient client = client(former, LIBRDKAFKA);
                    RawClient held = client(former, LIBRDKAFKA)) {
                assertThat(List.of(commit(client, topic, 8), commit(client, topic, 9)))
                        .containsOnly(Errors.NONE);
                assertThat(commit(held, topic, 8)).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
                assertThat(offsetAsSarama(former, named)).isEqualTo(9);

                Calls.call(client, Changes.offsetDeletion(topic));
                assertThat(offsetAsSarama(former, named)).isEqualTo(-1);
                var deleted = (DeleteGroupsResponseData) Calls.call(client, Changes.groupDeletion(topic));
                assertThat(deleted.results().find(group).errorCode()).isZero();
            }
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

    /** Every client repeats a commit whose topic couldn't be looked up in time. */
    private static Errors commit(RawClient client, String topic, int offset) throws IOException {
        Errors error;
        do {
            var answer = (OffsetCommitResponseData) Calls.call(client, Changes.commit(topic, offset));
            error = Errors.forCode(answer.topics().get(0).partitions().get(0).errorCode());
        } while (error == Errors.COORDINATOR_LOAD_IN_PROGRESS);
        return error;
    }

    private static OffsetFetchRequestData fetchOf(String group, String topic, int partitions) {
        var asked = new OffsetFetchRequestTopic()
                .setName(topic)
                .setPartitionIndexes(IntStream.range(0, partitions).boxed().toList());
        return new OffsetFetchRequestData().setGroupId(group).setTopics(List.of(asked));
    }

    private static OffsetFetchResponseData offsets(Address node, String software, OffsetFetchRequestData question)
            throws IOException {
        try (RawClient client = client(node, software)) {
            return client.call(question, new OffsetFetchResponseData(), 7);
        }
    }

    private static long offsetAsSarama(Address node, OffsetFetchRequestData question) throws IOException {
        try (RawClient client = new RawClient(node)) {
            var answer = client.call(question, new OffsetFetchResponseData(), 1);
            return answer.topics().get(0).partitions().get(0).committedOffset();
        }
    }

    private static RawClient client(Address node, String software) throws IOException {
        RawClient client = new RawClient(node);
        client.call(
                new ApiVersionsRequestData().setClientSoftwareName(software).setClientSoftwareVersion("1"),
                new ApiVersionsResponseData());
        return client;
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
