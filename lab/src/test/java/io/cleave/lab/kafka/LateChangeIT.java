package io.cleave.lab.kafka;

import static io.cleave.lab.kafka.Calls.ask;
import static io.cleave.lab.kafka.Calls.call;
import static io.cleave.lab.kafka.Calls.connect;
import static io.cleave.lab.kafka.Calls.sendLate;
import static io.cleave.lab.kafka.Calls.setRetention;
import static io.cleave.lab.kafka.Calls.settingsOf;
import static io.cleave.lab.kafka.Calls.versionOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.TopicNames;
import io.cleave.lab.cluster.GatewayProcess;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.command.Invocation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * To a server, a request that the network has delayed is one that comes late on an old connection. So each test opens a
 * connection, lets the same client go on over newer ones, and only then sends the first attempt.
 */
@Timeout(120)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LateChangeIT {
    /** On a busy machine a short pause can end in an eviction, which would disturb the other tests. */
    private static final int LAST = Integer.MAX_VALUE - 1;

    private static final long HOUR_MS = 3_600_000;
    private static final long DAY_MS = 24 * HOUR_MS;

    enum Way {
        DIRECT,
        GATEWAY
    }

    private static Stock stock;
    private static Admin admin;
    private static Address gateway;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        stock = Stock.start(folder);
        admin = stock.admin();
        gateway = stock.cluster().startGateway().address();
    }

    @AfterAll
    static void stop() {
        if (stock != null) {
            admin.close();
            stock.close();
        }
    }

    @ParameterizedTest
    @EnumSource
    void aLateEditUndoesNoLaterOne(Way way) throws Exception {
        String topic = created("edited-" + way);
        Address server = at(way, topic);
        try (RawClient old = connect(server)) {
            ask(server, Changes.retention(topic, DAY_MS));
            sendLate(old, Changes.retention(topic, HOUR_MS));
        }
        assertThat(retentionOf(topic)).isEqualTo(DAY_MS);
    }

    /** Kafka's admin client may repeat an edit at any node. */
    @Test
    void anEditThatWasRepeatedAtAnotherNodeUndoesNoLaterOne() throws Exception {
        String topic = created("edited-elsewhere");
        try (RawClient old = connect(node(0))) {
            ask(node(1), Changes.retention(topic, HOUR_MS));
            ask(node(1), Changes.retention(topic, DAY_MS));
            sendLate(old, Changes.retention(topic, HOUR_MS));
        }
        assertThat(retentionOf(topic)).isEqualTo(DAY_MS);
    }

    @ParameterizedTest
    @EnumSource
    void anOperatorGetsBackWhatADeletionThatNobodyRepeatedHasHidden(Way way) throws Exception {
        String topic = created("undone-" + way);
        String[] undo = {
            "topic",
            "undelete",
            topic,
            "--emptied",
            "--bootstrap",
            at(way, topic).toString()
        };
        append(topic);
        admin.deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(-1)))
                .all()
                .get();
        assertThat(startOf(topic)).isPositive();

        Invocation.of(undo).succeeded();

        assertThat(startOf(topic)).isZero();
        assertThat(Invocation.of(undo).output()).contains("no records came back");
    }

    /** No server can tell it from a healthy client's next edit. */
    @Test
    void anEditThatNobodyRepeatedIsServedAtAnotherNode() throws Exception {
        String topic = created("never-repeated");
        try (RawClient old = connect(node(0))) {
            ask(node(1), Changes.retention(topic, DAY_MS));
            sendLate(old, Changes.retention(topic, HOUR_MS));
        }
        KnownBug.stillShows(
                "late-request-without-a-trace",
                () -> assertThat(retentionOf(topic)).isEqualTo(DAY_MS));
        assertThat(retentionOf(topic)).isEqualTo(HOUR_MS);
    }

    @ParameterizedTest
    @EnumSource
    void anotherClientsEditDisturbsNobody(Way way) throws Exception {
        String topic = created("shared-" + way);
        try (RawClient old = connect(at(way, topic));
                Admin other =
                        Admin.create(Map.of("bootstrap.servers", at(way, topic).toString()))) {
            setRetention(other, topic, DAY_MS);
            call(old, Changes.retention(topic, HOUR_MS));
        }
        assertThat(retentionOf(topic)).isEqualTo(HOUR_MS);
    }

    @ParameterizedTest
    @EnumSource
    void aLateCommitSkipsNoRecordsOfANewTopic(Way way) throws Exception {
        String topic = created("skipped-" + way);
        try (RawClient old = connect(coordinator(way, topic))) {
            admin.deleteTopics(List.of(topic)).all().get();
            call(old, Changes.commit(created(topic), 20));
            var offsets = admin.listConsumerGroupOffsets(topic + "-readers").partitionsToOffsetAndMetadata();
            assertThat(offsets.get()).isEmpty();
            assertThat(old.isClosedByNode())
                    .as("closed, so that a healthy client is served next time")
                    .isTrue();
        }
    }

    /** To the nodes this is {@link #anEditThatWasRepeatedAtAnotherNodeUndoesNoLaterOne}, but the client gave nothing up. */
    @Test
    void aHealthyClientMaySetAValueBackAtAnotherNode() throws Exception {
        String topic = created("set-back");
        try (RawClient first = connect(node(0));
                RawClient second = connect(node(1))) {
            call(second, Changes.retention(topic, HOUR_MS));
            call(second, Changes.retention(topic, DAY_MS));
            sendLate(first, Changes.retention(topic, HOUR_MS));
        }
        long retention = retentionOf(topic);
        KnownBug.stillShows("healthy-edit-refused", () -> assertThat(retention).isEqualTo(HOUR_MS));
    }

    /** To the node this is {@link #aLateEditUndoesNoLaterOne}, but there are two clients. */
    @Test
    void clientsWithOneIdMayEditOneTopic() throws Exception {
        String topic = created("one-id");
        try (RawClient service = connect(node(0))) {
            ask(node(0), Changes.retention(topic, DAY_MS));
            sendLate(service, Changes.retention(topic, HOUR_MS));
        }
        long retention = retentionOf(topic);
        KnownBug.stillShows("same-id-admin-refused", () -> assertThat(retention).isEqualTo(HOUR_MS));
    }

    /** The pause is too short to be noticed as one. */
    @Test
    @Order(LAST)
    void aChangeWithAHangUpBehindItIsDropped() throws Exception {
        String topic = created("abandoned");
        ask(node(1), Changes.retention(topic, DAY_MS));
        ServerProcess process = stock.cluster().node(0);
        try (RawClient old = connect(node(0))) {
            process.freeze();
            Thread.sleep(50);
            old.send(RawClient.frame(Changes.retention(topic, HOUR_MS)));
        } finally {
            process.resume();
        }
        await().during(Duration.ofSeconds(1)).atMost(Stock.TIMEOUT).until(() -> retentionOf(topic) == DAY_MS);
    }

    @ParameterizedTest
    @EnumSource
    void aLateDeletionOfAllRecordsTakesNoNewOnes(Way way) throws Exception {
        String topic = created("emptied-" + way);
        Address server = at(way, topic);
        try (RawClient old = connect(server);
                var producer = stock.producer(Map.of())) {
            producer.send(new ProducerRecord<>(topic, "old")).get();
            ask(server, LateCreationIT.deletionOfAllRecords(topic));
            producer.send(new ProducerRecord<>(topic, "new")).get();
            sendLate(old, LateCreationIT.deletionOfAllRecords(topic));
        }
        assertThat(startOf(topic)).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource
    void aLateCreationOrGrowthTouchesNoLaterTopic(Way way) throws Exception {
        String topic = created("deleted-" + way);
        Address server = at(way, TopicNames.CONTROLLER);
        try (RawClient creator = connect(server);
                RawClient grower = connect(server)) {
            await().atMost(Stock.TIMEOUT)
                    .until(() -> ((DeleteTopicsResponseData) ask(server, Changes.deletion(topic)))
                                    .responses()
                                    .find(topic)
                                    .errorCode()
                            == Errors.NONE.code());
            sendLate(creator, Changes.creation(topic));
            assertThat(admin.listTopics().names().get()).doesNotContain(topic);

            created(topic);
            sendLate(grower, Changes.growth(topic));
        }
        assertThat(admin.describeTopics(List.of(topic)).allTopicNames().get())
                .hasEntrySatisfying(
                        topic, found -> assertThat(found.partitions()).hasSize(1));
    }

    @ParameterizedTest
    @EnumSource
    void changesThatWereRepeatedTouchNoLaterTopicWhoeverDeletedTheFirst(Way way) throws Exception {
        String topic = created("reborn-" + way);
        Address server = at(way, topic);
        var trim = LateCreationIT.deletionOfAllRecords(topic);
        trim.topics().get(0).partitions().get(0).setOffset(1);
        try (RawClient trimmer = connect(server);
                RawClient editor = connect(server);
                RawClient grower = connect(server)) {
            Address elsewhere = node((stock.ownerOf(topic) + 1) % 3);
            ask(server, trim);
            ask(way == Way.GATEWAY ? gateway : elsewhere, Changes.retention(topic, HOUR_MS));
            ask(way == Way.GATEWAY ? gateway : elsewhere, Changes.growth(topic));
            admin.deleteTopics(List.of(topic)).all().get();
            var again = new NewTopic(topic, 1, (short) 3).configs(Map.of("retention.ms", Long.toString(DAY_MS)));
            await().atMost(Stock.TIMEOUT).ignoreExceptions().until(() -> {
                admin.createTopics(List.of(again)).all().get();
                return true;
            });
            append(topic);
            sendLate(trimmer, trim);
            sendLate(editor, Changes.retention(topic, HOUR_MS));
            sendLate(grower, Changes.growth(topic));
        }
        int partitions = admin.describeTopics(List.of(topic))
                .allTopicNames()
                .get()
                .values()
                .iterator()
                .next()
                .partitions()
                .size();
        assertThat(List.<Number>of(startOf(topic), retentionOf(topic), partitions))
                .containsExactly(0L, DAY_MS, 1);
    }

    @ParameterizedTest
    @EnumSource
    void aCreationThatWasRepeatedRevivesNoTopicThatAnotherClientDeleted(Way way) throws Exception {
        String topic = "revived-" + way;
        try (RawClient old = connect(at(way, TopicNames.CONTROLLER))) {
            ask(at(way, topic), Changes.creation(topic));
            admin.deleteTopics(List.of(topic)).all().get();
            sendLate(old, Changes.creation(topic));
        }
        assertThat(admin.listTopics().names().get()).doesNotContain(topic);
    }

    @Test
    void aChangeMayBeMadeAgainOverItsOwnConnectionInATopicsNextLife() throws Exception {
        String topic = created("set-up-twice");
        try (RawClient client = connect(at(Way.DIRECT, topic))) {
            call(client, Changes.retention(topic, HOUR_MS));
            admin.deleteTopics(List.of(topic)).all().get();
            created(topic);
            call(client, Changes.retention(topic, HOUR_MS));
        }
        assertThat(retentionOf(topic)).isEqualTo(HOUR_MS);
    }

    @ParameterizedTest
    @EnumSource
    void lateChangesToAGroupUndoNoLaterCommit(Way way) throws Exception {
        String topic = created("read-" + way);
        Address server = coordinator(way, topic);
        try (RawClient committer = connect(server);
                RawClient eraser = connect(server);
                RawClient deleter = connect(server)) {
            for (ApiMessage change :
                    List.of(Changes.commit(topic, 20), Changes.groupDeletion(topic), Changes.commit(topic, 30))) {
                ask(server, change);
            }
            sendLate(committer, Changes.commit(topic, 20));
            sendLate(eraser, Changes.offsetDeletion(topic));
            sendLate(deleter, Changes.groupDeletion(topic));
        }
        assertThat(admin.listConsumerGroupOffsets(topic + "-readers")
                        .partitionsToOffsetAndMetadata()
                        .get())
                .hasEntrySatisfying(
                        Stock.partition(topic),
                        stored -> assertThat(stored.offset()).isEqualTo(30));
    }

    @ParameterizedTest
    @EnumSource
    void aLateJoinFencesNoStaticMember(Way way) throws Exception {
        String topic = "joined-" + way;
        Address server = coordinator(way, topic);
        try (RawClient old = connect(server)) {
            var joined = (JoinGroupResponseData) ask(server, Changes.staticJoin(topic));
            sendLate(old, Changes.staticJoin(topic));

            var heartbeat = new HeartbeatRequestData()
                    .setGroupId(topic + "-readers")
                    .setGroupInstanceId("instance")
                    .setMemberId(joined.memberId())
                    .setGenerationId(joined.generationId());
            // The leader never sends an assignment, so the group may have dropped it, but nobody may have taken its
            // place.
            assertThat(Errors.forCode(((HeartbeatResponseData) ask(server, heartbeat)).errorCode()))
                    .isNotEqualTo(Errors.FENCED_INSTANCE_ID);
        }
    }

    /** The nodes are silent for a moment, so that the gateway is paused with the request under way. */
    @Test
    @Order(LAST + 1)
    void aGatewayCreatesNothingForMetadataThatItHeldThroughAPause() throws Exception {
        String topic = "never-created";
        GatewayProcess paused = stock.cluster().startGateway();
        List<ServerProcess> nodes =
                IntStream.range(0, 3).mapToObj(stock.cluster()::node).toList();
        ask(paused.address(), new MetadataRequestData().setTopics(List.of()));
        try (RawClient producer = connect(paused.address())) {
            try {
                nodes.forEach(ServerProcess::freeze);
                Thread.sleep(50);
                producer.send(RawClient.frame(new MetadataRequestData()
                        .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(topic)))));
                Thread.sleep(100);
                paused.pause();
            } finally {
                nodes.forEach(ServerProcess::resume);
            }
            Thread.sleep(1500);
            paused.resume();
            var unused = producer.isClosedByNode();
        }
        assertThat(admin.listTopics().names().get()).doesNotContain(topic);
    }

    @ParameterizedTest
    @EnumSource
    void commitsThatAreSentTogetherComeBeforeWhatFollowsThem(Way way) throws Exception {
        String topic = created("pipelined-" + way);
        try (RawClient client = connect(coordinator(way, topic))) {
            for (int offset = 1; offset <= 5; offset++) {
                client.send(RawClient.frame(Changes.commit(topic, offset), versionOf(Changes.commit(topic, offset))));
            }
            // Once the group has a member, nobody else may commit.
            client.send(RawClient.frame(Changes.staticJoin(topic)));
            for (int answer = 1; answer <= 5; answer++) {
                client.receiveFrame();
            }
        }
        assertThat(admin.listConsumerGroupOffsets(topic + "-readers")
                        .partitionsToOffsetAndMetadata()
                        .get())
                .hasEntrySatisfying(
                        Stock.partition(topic),
                        stored -> assertThat(stored.offset()).isEqualTo(5));
    }

    @Test
    void changesThatComeLateThroughOneGatewayUndoNoneThatWentThroughAnother() throws Exception {
        String topic = created("two-gateways");
        try (RawClient editor = connect(gateway);
                RawClient trimmer = connect(gateway);
                RawClient committer = connect(gateway)) {
            // Starting it takes the place of the client's timeout.
            Address other = stock.cluster().startGateway().address();
            ask(other, Changes.commit(topic, 30));
            ask(other, Changes.retention(topic, HOUR_MS));
            ask(other, Changes.retention(topic, DAY_MS));
            ask(other, LateCreationIT.deletionOfAllRecords(topic));
            append(topic);
            sendLate(editor, Changes.retention(topic, HOUR_MS));
            sendLate(committer, Changes.commit(topic, 20));
            sendLate(trimmer, LateCreationIT.deletionOfAllRecords(topic));
        }
        assertThat(startOf(topic)).isZero();
        assertThat(admin.listConsumerGroupOffsets(topic + "-readers")
                        .partitionsToOffsetAndMetadata()
                        .get())
                .hasEntrySatisfying(
                        Stock.partition(topic),
                        stored -> assertThat(stored.offset()).isEqualTo(30));
        assertThat(retentionOf(topic)).isEqualTo(DAY_MS);
    }

    private static String created(String topic) throws Exception {
        admin.createTopics(List.of(new NewTopic(topic, 1, (short) 3))).all().get();
        return topic;
    }

    private static void append(String topic) throws Exception {
        try (var producer = stock.producer(Map.of())) {
            producer.send(new ProducerRecord<>(topic, "new")).get();
        }
    }

    private static long startOf(String topic) throws Exception {
        var first = Stock.partition(topic);
        return admin.listOffsets(Map.of(first, OffsetSpec.earliest()))
                .partitionResult(first)
                .get()
                .offset();
    }

    private static Address node(int id) {
        return stock.cluster().kafkaAddresses().get(id);
    }

    private static Address at(Way way, String topic) {
        return way == Way.GATEWAY ? gateway : node(stock.ownerOf(topic));
    }

    private static Address coordinator(Way way, String topic) throws IOException {
        var question = new FindCoordinatorRequestData().setKey(topic + "-readers");
        try (RawClient client = connect(at(way, topic))) {
            var found = client.call(question, new FindCoordinatorResponseData(), 3);
            return new Address(found.host(), found.port());
        }
    }

    private static long retentionOf(String topic) throws Exception {
        return Long.parseLong(admin.describeConfigs(List.of(settingsOf(topic)))
                .all()
                .get()
                .values()
                .iterator()
                .next()
                .get("retention.ms")
                .value());
    }
}
