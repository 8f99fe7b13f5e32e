package io.cleave.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.server.admin.api.PartitionView;
import io.cleave.server.config.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One node is frozen and isn't evicted. Each case is played at another node and at a gateway. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OwnerlessMetadataIT {
    private static final int AWAY = 0;
    private static final int WIDTH = 3;
    private static final String JAVA = "apache-kafka-java";
    private static final String LIBRDKAFKA = "librdkafka";

    private final Stock stock;
    private final List<Address> doors;
    private final String narrow;
    private final String wide;
    private final String healthy;
    private Uuid wideId = Uuid.ZERO_UUID;

    OwnerlessMetadataIT(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        stock = new Stock(LocalCluster.start(
                folder,
                ClusterSpec.ofNodes(4).withMachines(4).withStoreMembers(1).with(Setting.NODE_TIMEOUT, "10m")));
        doors = List.of(
                stock.cluster().kafkaAddresses().get(AWAY + 1),
                stock.cluster().startGateway().address());
        List<PartitionView> ring = stock.cluster().admin().partitions();
        narrow = topicOn(ring, AWAY, "narrow");
        wide = topicOn(ring, AWAY, "wide");
        healthy = topicOn(ring, AWAY + 1, "healthy");
    }

    @BeforeAll
    void freezeAnOwner() throws Exception {
        try (Admin admin = stock.admin()) {
            var created = admin.createTopics(List.of(
                    new NewTopic(narrow, 1, (short) 3),
                    new NewTopic(wide, WIDTH, (short) 3),
                    new NewTopic(healthy, 1, (short) 3)));
            created.all().get();
            wideId = created.topicId(wide).get();
        }
        stock.cluster().node(AWAY).freeze();
    }

    @AfterAll
    void stop() {
        stock.close();
    }

    @Test
    @Order(1)
    void whoeverMayBeAConsumerHearsNothingOfATopicThatNobodyCanSpeakFor() throws IOException {
        List<RawClient> clients = new ArrayList<>();
        for (Address door : doors) {
            for (String software : List.of(JAVA, "unknown")) {
                RawClient client = client(door, software);
                client.send(RawClient.frame(question(narrow, false)));
                clients.add(client);
            }
        }
        for (RawClient client : clients) {
            try (client) {
                assertThat(client.isClosedByNode()).isTrue();
            }
        }
    }

    @Test
    void aProducerIsToldOfNoPartition() throws IOException {
        for (Address door : doors) {
            try (RawClient producer = client(door, LIBRDKAFKA)) {
                producer.send(RawClient.frame(new InitProducerIdRequestData().setTransactionalId(null), (short) 4));
                producer.receive(new InitProducerIdResponseData(), (short) 4);

                MetadataResponseTopic topic = ask(producer, narrow, false);

                assertThat(topic.errorCode()).isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
                assertThat(topic.partitions()).isEmpty();
            }
        }
    }

    @Test
    void aTopicOfSeveralPartitionsIsDescribedAsItIs() throws IOException {
        for (Address door : doors) {
            try (RawClient client = client(door, JAVA)) {
                MetadataResponseTopic topic = ask(client, wide, false);

                assertThat(topic.errorCode()).isZero();
                assertThat(topic.topicId()).isEqualTo(wideId);
                assertThat(topic.partitions()).hasSize(WIDTH);
            }
        }
    }

    @Test
    void aClientThatWouldCreateATopicIsToldOfItsOnePartition_withoutALeader() throws IOException {
        for (Address door : doors) {
            try (RawClient client = client(door, LIBRDKAFKA)) {
                MetadataResponseTopic topic = ask(client, narrow, true);

                assertThat(topic.errorCode()).isZero();
                assertThat(topic.partitions())
                        .extracting(MetadataResponsePartition::leaderId)
                        .containsExactly(-1);
            }
        }
    }

    @Test
    void aNewProducerWithItsOwnIdWritesItsHealthyTopic() throws Exception {
        for (Address door : doors) {
            var producer = stock.producer(Map.of(
                    "bootstrap.servers",
                    door.toString(),
                    "client.id",
                    "billing",
                    "enable.idempotence",
                    false,
                    "request.timeout.ms",
                    5000,
                    "socket.connection.setup.timeout.ms",
                    1000));
            try {
                assertThat(producer.send(new ProducerRecord<>(narrow, "waits"))).isNotDone();
                assertThat(producer.send(new ProducerRecord<>(healthy, "one"))).succeedsWithin(Stock.TIMEOUT);
            } finally {
                producer.close(Duration.ZERO);
            }
        }
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void librdkafkasRequestIsHeldUntilTheOwnerIsBack() throws IOException {
        try (RawClient direct = client(doors.get(0), LIBRDKAFKA);
                RawClient indirect = client(doors.get(1), LIBRDKAFKA);
                RawClient lister = client(doors.get(0), LIBRDKAFKA);
                RawClient impatient = client(doors.get(0), JAVA)) {
            direct.send(RawClient.frame(question(narrow, false)));
            indirect.send(RawClient.frame(question(narrow, false)));
            lister.send(RawClient.frame(new MetadataRequestData().setTopics(null)));
            impatient.send(RawClient.frame(new MetadataRequestData().setTopics(null)));
            assertThat(impatient.isClosedByNode()).isTrue();

            stock.cluster().node(AWAY).resume();

            for (RawClient held : List.of(direct, indirect, lister)) {
                MetadataResponseTopic topic =
                        held.receive(new MetadataResponseData()).topics().find(narrow);
                assertThat(topic.topicId()).isNotEqualTo(Uuid.ZERO_UUID);
                assertThat(topic.partitions()).hasSize(1);
            }
        }
    }

    /** Its partition 1 would lie on another node. */
    private static String topicOn(List<PartitionView> ring, int node, String prefix) {
        ToIntFunction<PartitionRef> ownerOf = partition -> ring.stream()
                .filter(range -> HashRange.parse(range.last()) >= partition.hash())
                .findFirst()
                .orElseThrow()
                .owner();
        return IntStream.range(0, 1000)
                .mapToObj(i -> PartitionRef.named(prefix + i))
                .filter(first -> ownerOf.applyAsInt(first) == node && ownerOf.applyAsInt(first.sibling(1)) != node)
                .findFirst()
                .orElseThrow()
                .topic();
    }

    private static RawClient client(Address door, String software) throws IOException {
        RawClient client = new RawClient(door);
        client.call(
                new ApiVersionsRequestData().setClientSoftwareName(software).setClientSoftwareVersion("1"),
                new ApiVersionsResponseData());
        return client;
    }

    private static MetadataResponseTopic ask(RawClient client, String topic, boolean wantsItCreated)
            throws IOException {
        return client.call(question(topic, wantsItCreated), new MetadataResponseData())
                .topics()
                .find(topic);
    }

    private static MetadataRequestData question(String topic, boolean wantsItCreated) {
        return new MetadataRequestData()
                .setAllowAutoTopicCreation(wantsItCreated)
                .setTopics(List.of(new MetadataRequestTopic().setName(topic)));
    }
}
