package io.cleave.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cleave.client.CleaveClient;
import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.TopicNames;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DeleteTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A stock client's deletion arrives after its retry was confirmed, and after the name was written to again. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LateDeletionIT {
    private static Stock stock;
    private static CleaveClient client;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        stock = new Stock(LocalCluster.start(
                folder, ClusterSpec.ofNodes(4).withMachines(4).withStoreMembers(1)));
        client = CleaveClient.connect(stock.cluster().bootstrapServers());
    }

    @AfterAll
    static void stop() {
        client.close();
        stock.close();
    }

    /** Last, since partitions go on moving after it. */
    @Test
    @Order(Integer.MAX_VALUE)
    void oneThatWaitedInAFrozenNodesSocketSparesTheNewTopic() throws Exception {
        List<String> topic = List.of("frozen");
        int frozen = awaitController();
        try (Admin admin = adminAt(frozen)) {
            admin.createTopics(List.of(new NewTopic("frozen", 1, (short) 3)))
                    .all()
                    .get();
            stock.cluster().node(frozen).freeze();
            var unanswered = admin.deleteTopics(topic, new DeleteTopicsOptions().timeoutMs(1000));
            assertThatThrownBy(unanswered.all()::get).hasCauseInstanceOf(TimeoutException.class);
        }
        await().atMost(Stock.TIMEOUT)
                .until(() -> stock.ownerOf(TopicNames.CONTROLLER) != frozen && stock.ownerOf("frozen") != frozen);
        try (Admin admin = adminAt(awaitController())) {
            admin.deleteTopics(topic).all().get();
        }
        assertThat(client.append("frozen", new byte[1]).join()).isZero();

        stock.cluster().node(frozen).resume();
        stock.cluster().awaitServing();

        await().during(Duration.ofSeconds(3))
                .atMost(Duration.ofSeconds(20))
                .until(() -> client.endOffset("frozen").join() == 1);
    }

    /** To a node, a request that is sent late looks just like one that the network held back. */
    @Test
    void oneThatTheNetworkHeldBackSparesTheNewTopic() throws Exception {
        client.append("delayed", new byte[1]).join();
        try (RawClient slow = toController();
                Admin admin = stock.admin()) {
            admin.deleteTopics(List.of("delayed")).all().get();
            assertThat(client.append("delayed", new byte[1]).join()).isZero();

            assertThat(delete(slow, "delayed")).isEqualTo(Errors.NOT_CONTROLLER);

            assertThat(slow.isClosedByNode()).isTrue();
            assertThat(client.endOffset("delayed").join()).isEqualTo(1);
        }
    }

    @Test
    void soDoesOneWhoseRetryFoundNoTopicAndCameFromAnotherKindOfClient() throws Exception {
        try (RawClient slow = toController()) {
            assertThat(client.delete("absent").join()).isFalse();
            client.append("absent", new byte[1]).join();

            assertThat(delete(slow, "absent")).isEqualTo(Errors.NOT_CONTROLLER);

            assertThat(client.endOffset("absent").join()).isEqualTo(1);
        }
    }

    @Test
    void soDoesOneWhoseRetryWentToTheNextController() throws Exception {
        client.append("moved", new byte[1]).join();
        try (RawClient slow = toController()) {
            stock.move(TopicNames.CONTROLLER);
            assertThat(client.delete("moved").join()).isTrue();
            assertThat(client.append("moved", new byte[1]).join()).isZero();

            assertThat(delete(slow, "moved")).isEqualTo(Errors.NOT_CONTROLLER);

            assertThat(client.endOffset("moved").join()).isEqualTo(1);
        }
    }

    /** kafka-python asks for the controller over the connection on which it was refused. */
    @Test
    void aNodeThatIsNotTheControllerKeepsTheConnectionOpen() throws Exception {
        int other = awaitAnotherNode();
        try (RawClient raw = Calls.connect(addressOf(other))) {
            assertThat(delete(raw, "elsewhere")).isEqualTo(Errors.NOT_CONTROLLER);

            assertThat(raw.call(new MetadataRequestData(), new MetadataResponseData())
                            .controllerId())
                    .isNotEqualTo(other);
        }
    }

    /** librdkafka looks for the controller only when it has lost a connection, however often it is refused. */
    @Test
    void butClosesThatOfLibrdkafkaAfterTheRefusal() throws Exception {
        try (RawClient raw = new RawClient(addressOf(awaitAnotherNode()))) {
            Calls.call(raw, new ApiVersionsRequestData().setClientSoftwareName("librdkafka"));

            assertThat(delete(raw, "elsewhere-too")).isEqualTo(Errors.NOT_CONTROLLER);

            assertThat(raw.isClosedByNode()).isTrue();
        }
    }

    /** Its next deletion would be refused, and librdkafka would report that. */
    @Test
    void aGatewayClosesLibrdkafkasIdleConnectionOnceTheControllerHasMoved() throws Exception {
        Address gateway = stock.cluster().startGateway().address();
        try (RawClient idle = await().atMost(Stock.TIMEOUT)
                .ignoreExceptions()
                .until(() -> servedAsLibrdkafka(gateway), Objects::nonNull)) {
            stock.move(TopicNames.CONTROLLER);

            assertThat(idle.isClosedByNode()).isTrue();
        }
    }

    @Test
    void atAGatewayAnotherClientsDeletionStopsOnlyOneOfTheSameName() throws Exception {
        Address gateway = gatewayThatDeletes();
        client.append("ours", new byte[1]).join();
        client.append("theirs", new byte[1]).join();
        try (RawClient healthy = Calls.connect(gateway);
                RawClient slow = Calls.connect(gateway);
                Admin other = Admin.create(Map.of("bootstrap.servers", gateway.toString()))) {
            other.deleteTopics(List.of("theirs")).all().get();
            assertThat(client.append("theirs", new byte[1]).join()).isZero();

            assertThat(delete(slow, "theirs")).isEqualTo(Errors.NOT_CONTROLLER);
            assertThat(client.endOffset("theirs").join()).isEqualTo(1);
            assertThat(delete(healthy, "ours")).isEqualTo(Errors.NONE);
            assertThat(delete(healthy, "theirs")).isEqualTo(Errors.NOT_CONTROLLER);
        }
    }

    @Test
    void oneThatComesLateThroughAGatewaySparesATopicThatTheFormerControllerDeleted() throws Exception {
        Address gateway = gatewayThatDeletes();
        try (RawClient slow = Calls.connect(gateway);
                RawClient slower = Calls.connect(gateway)) {
            assertThat(client.delete("forgotten").join()).isFalse();
            client.append("forgotten", new byte[1]).join();
            stock.move(TopicNames.CONTROLLER);

            try {
                assertThat(delete(slow, "forgotten")).isEqualTo(Errors.NOT_CONTROLLER);
            } catch (EOFException unanswered) {
                // The gateway heard of the move only after passing it on, so the former controller may still be at it.
            }
            // Once the gateway has reached the new controller, nothing but the connection's age stops a deletion.
            gatewayThatDeletes();
            assertThat(delete(slower, "forgotten")).isEqualTo(Errors.NOT_CONTROLLER);
            assertThat(client.endOffset("forgotten").join()).isEqualTo(1);
            await().during(Duration.ofSeconds(2))
                    .atMost(Stock.TIMEOUT)
                    .until(() -> client.endOffset("forgotten").join() == 1);
        }
    }

    /** It has never deleted, but its first deletion would be refused. */
    @Test
    void aGatewayAlsoClosesOneThatHasOnlyCreatedATopic() throws Exception {
        Address gateway = gatewayThatDeletes();
        try (RawClient idle = new RawClient(gateway)) {
            Calls.call(idle, new ApiVersionsRequestData().setClientSoftwareName("librdkafka"));
            Calls.call(idle, Changes.creation("only-created"));
            stock.move(TopicNames.CONTROLLER);

            assertThat(idle.isClosedByNode()).isTrue();
        }
    }

    /** The price of the closing above. A fix would have to serve that first deletion instead. */
    @Test
    void aMoveOfTheControllerIsHiddenFromAGatewaysClientThatNeverDeletes() throws Exception {
        try (RawClient creator = new RawClient(gatewayThatDeletes())) {
            Calls.call(creator, new ApiVersionsRequestData().setClientSoftwareName("librdkafka"));
            Calls.call(creator, Changes.creation("never-deleted"));
            stock.move(TopicNames.CONTROLLER);
            boolean isClosed = creator.isClosedByNode();

            KnownBug.stillShows(
                    "gateway-closes-admins-that-never-delete",
                    () -> assertThat(isClosed).isFalse());
        }
    }

    private static Address gatewayThatDeletes() throws IOException {
        if (stock.cluster().gateways().isEmpty()) {
            stock.cluster().startGateway();
        }
        Address gateway = stock.cluster().gateways().get(0).address();
        await().atMost(Stock.TIMEOUT)
                .ignoreExceptions()
                .until(() -> servedAsLibrdkafka(gateway), Objects::nonNull)
                .close();
        return gateway;
    }

    private static RawClient servedAsLibrdkafka(Address gateway) throws IOException {
        RawClient raw = new RawClient(gateway);
        Calls.call(raw, new ApiVersionsRequestData().setClientSoftwareName("librdkafka"));
        if (delete(raw, "never-created") != Errors.UNKNOWN_TOPIC_OR_PARTITION) {
            raw.close();
            throw new IOException("the gateway has no connection to the controller yet");
        }
        return raw;
    }

    @Test
    void clientsThatTakeTurnsToDeleteOneNameNeverNoticeTheRefusals() throws Exception {
        try (Admin admin = stock.admin()) {
            for (int turn = 0; turn < 3; turn++) {
                assertThat(client.append("shared", new byte[1]).join()).isZero();
                admin.deleteTopics(List.of("shared")).all().get();
                assertThat(client.append("shared", new byte[1]).join()).isZero();
                assertThat(client.delete("shared").join()).isTrue();
            }
        }
    }

    private static Admin adminAt(int node) {
        return Admin.create(Map.of("bootstrap.servers", addressOf(node).toString()));
    }

    /** Returns once the controller itself knows that it is. */
    private static int awaitController() {
        int node = stock.ownerOf(TopicNames.CONTROLLER);
        await().atMost(Stock.TIMEOUT).until(() -> {
            try (RawClient raw = new RawClient(addressOf(node))) {
                return raw.call(new MetadataRequestData(), new MetadataResponseData())
                                .controllerId()
                        == node;
            }
        });
        return node;
    }

    /** One that knows that it isn't the controller. */
    private static int awaitAnotherNode() {
        int other = (awaitController() + 1) % 4;
        await().atMost(Stock.TIMEOUT)
                .until(() ->
                        ((MetadataResponseData) Calls.ask(addressOf(other), new MetadataRequestData())).controllerId()
                                != other);
        return other;
    }

    private static RawClient toController() throws IOException {
        RawClient raw = new RawClient(addressOf(awaitController()));
        raw.call(new MetadataRequestData(), new MetadataResponseData());
        return raw;
    }

    private static Address addressOf(int node) {
        return stock.cluster().kafkaAddresses().get(node);
    }

    private static Errors delete(RawClient raw, String topic) throws IOException {
        var request = new DeleteTopicsRequestData().setTopicNames(List.of(topic));
        return Errors.forCode(raw.call(request, new DeleteTopicsResponseData())
                .responses()
                .find(topic)
                .errorCode());
    }
}
