package io.cleave.lab.kafka;

import static io.cleave.lab.kafka.Calls.ask;
import static io.cleave.lab.kafka.Calls.call;
import static io.cleave.lab.kafka.Calls.connect;
import static io.cleave.lab.kafka.Calls.sendLate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.awaitility.Awaitility.await;

import io.cleave.core.ring.Address;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.TopicNames;
import io.cleave.lab.cluster.GatewayProcess;
import io.cleave.lab.cluster.ServerProcess;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What comes over an old connection after a topic and its group have moved together. */
@Timeout(120)
class MovedGroupIT {
    private static final int TIMEOUT_OF_THE_CLIENT_MS = 1000;

    private static Stock stock;
    private static Admin admin;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        stock = Stock.start(folder);
        admin = stock.admin();
    }

    @AfterAll
    static void stop() {
        if (stock != null) {
            admin.close();
            stock.close();
        }
    }

    @Test
    void changesThatComeLateThroughOneGatewayUndoNoneThatWentThroughAnother() throws Exception {
        String topic = createdBesideItsGroup("two-gateways-");
        Address gateway = stock.cluster().startGateway().address();
        try (RawClient trimmer = connect(gateway);
                RawClient committer = connect(gateway);
                var producer = stock.producer(Map.of())) {
            // Starting it takes the place of the client's timeout.
            Address other = stock.cluster().startGateway().address();
            try (RawClient healthy = connect(other)) {
                commit(healthy, topic, 25);
                ask(other, LateCreationIT.deletionOfAllRecords(topic));
                producer.send(new ProducerRecord<>(topic, "new")).get();
                stock.move(topic);
                sendLate(committer, Changes.commit(topic, 20));
                sendLate(trimmer, LateCreationIT.deletionOfAllRecords(topic));
                assertThat(List.of(committed(topic), startOf(topic))).containsExactly(25L, 0L);

                commit(healthy, topic, 30);
                assertThat(committed(topic)).isEqualTo(30);
            }
        }
    }

    @Test
    void aNodeThatWasPausedWhileItWasToldOfTwoConnectionsKnowsWhichIsYounger() throws Exception {
        String topic = createdBesideItsGroup("paused-heir-");
        int heir = (stock.ownerOf(topic) + 1) % 3;
        List<Address> gateways = twoGateways(topic);
        stock.cluster().node(heir).freeze();
        try (RawClient old = connect(gateways.get(0))) {
            commit(old, topic, 10);
            Thread.sleep(TIMEOUT_OF_THE_CLIENT_MS);
            try (RawClient healthy = connect(gateways.get(1))) {
                // The news of it has the greater age, so it looks older to whoever reads both at once.
                Thread.sleep(TIMEOUT_OF_THE_CLIENT_MS);
                commit(healthy, topic, 100);
                stock.cluster().node(heir).resume();
                stock.moveTo(topic, heir);
                reachOwner(old, topic);

                sendLate(old, Changes.commit(topic, 20));
                assertThat(committed(topic)).isEqualTo(100);
                commit(healthy, topic, 110);
            }
        } finally {
            stock.cluster().node(heir).resume();
        }
    }

    @Test
    void soDoesAnOwnerThatWasPausedWhileAGatewayToldItOfTheOlderOne() throws Exception {
        String topic = createdBesideItsGroup("paused-owner-");
        ServerProcess owner = stock.cluster().node(stock.ownerOf(topic));
        List<Address> gateways = twoGateways(topic);
        try (RawClient old = connect(gateways.get(0))) {
            reachOwner(old, topic);
            owner.freeze();
            ApiMessage first = Changes.commit(topic, 10);
            old.send(RawClient.frame(first, Calls.versionOf(first)));
            Thread.sleep(TIMEOUT_OF_THE_CLIENT_MS);
            try (RawClient healthy = connect(gateways.get(1))) {
                Thread.sleep(TIMEOUT_OF_THE_CLIENT_MS);
                owner.resume();
                var unused = old.receiveFrame();

                commit(healthy, topic, 100);
                sendLate(old, Changes.commit(topic, 20));
                assertThat(committed(topic)).isEqualTo(100);
            }
        } finally {
            owner.resume();
        }
    }

    /** The kernel takes a connection and its first bytes for a stopped gateway, and not every client waits for a greeting. */
    @Test
    void aCommitThatLayInAPausedGatewaysBacklogUndoesNoneThatWentThroughAnother() throws Exception {
        String topic = createdBesideItsGroup("paused-gateway-");
        List<Address> gateways = twoGateways(topic);
        GatewayProcess paused = stock.cluster().gateways().get(0);
        paused.pause();
        Thread.sleep(TIMEOUT_OF_THE_CLIENT_MS);
        try (RawClient old = new RawClient(gateways.get(0))) {
            ApiMessage first = Changes.commit(topic, 20);
            old.send(RawClient.frame(first, Calls.versionOf(first)));
            Thread.sleep(2 * TIMEOUT_OF_THE_CLIENT_MS);
            try (RawClient healthy = connect(gateways.get(1))) {
                commit(healthy, topic, 100);
                paused.resume();
                var unused = old.isClosedByNode();

                assertThat(committed(topic)).isEqualTo(100);
                commit(healthy, topic, 110);
            }
        } finally {
            paused.resume();
        }
    }

    /** Such a connection may have lain in the backlog, or may be the youngest of all. */
    @Test
    void aRepeatAtAGatewayThatHasJustWokenIsNotUndoneByItsFirstAttempt() throws Exception {
        String topic = createdBesideItsGroup("woken-gateway-");
        List<Address> gateways = twoGateways(topic);
        GatewayProcess paused = stock.cluster().gateways().get(0);
        // So that the pause is clearly later than those commits, and isn't added to another test's.
        Thread.sleep(3 * TIMEOUT_OF_THE_CLIENT_MS);
        paused.pause();
        Thread.sleep(2 * TIMEOUT_OF_THE_CLIENT_MS);
        try (RawClient old = connect(gateways.get(1))) {
            Thread.sleep(TIMEOUT_OF_THE_CLIENT_MS);
            paused.resume();
            try (RawClient withoutGreeting = new RawClient(gateways.get(0))) {
                commit(withoutGreeting, topic, 100);
                sendLate(old, Changes.commit(topic, 20));

                assertThat(committed(topic)).isEqualTo(100);
                commit(withoutGreeting, topic, 110);
            }
        } finally {
            paused.resume();
        }
    }

    /** The client's routes were out of date when it connected, so it timed out there and went on at the owner. */
    @Test
    void changesThatWereSentWhileTheGroupWasAwayUndoNothingOnceItIsBack() throws Exception {
        String topic = createdBesideItsGroup("returning-");
        int first = stock.ownerOf(topic);
        int second = (first + 1) % 3;
        List<Address> nodes = stock.cluster().kafkaAddresses();
        stock.moveTo(topic, second);
        try (RawClient committer = connect(nodes.get(first));
                RawClient trimmer = connect(nodes.get(first));
                RawClient healthy = connect(nodes.get(second));
                var producer = stock.producer(Map.of())) {
            commit(healthy, topic, 100);
            call(healthy, LateCreationIT.deletionOfAllRecords(topic));
            producer.send(new ProducerRecord<>(topic, "new")).get();
            stock.moveTo(topic, first);

            sendLate(committer, Changes.commit(topic, 20));
            sendLate(trimmer, LateCreationIT.deletionOfAllRecords(topic));
            assertThat(List.of(committed(topic), startOf(topic))).containsExactly(100L, 0L);
        }
        try (RawClient next = connect(nodes.get(first))) {
            commit(next, topic, 110);
        }
    }

    /** Sarama commits and fetches over one connection, and tells its application {@code EOF} if that is closed. */
    @Test
    void saramaKeepsItsConnectionWhenItsGroupReturns() throws Exception {
        String topic = createdBesideItsGroup("fetching-");
        int first = stock.ownerOf(topic);
        stock.moveTo(topic, (first + 1) % 3);
        try (RawClient member = connect(stock.cluster().kafkaAddresses().get(first))) {
            var commit = (OffsetCommitRequestData) Changes.commit(topic, 20);
            try (RawClient away = connect(stock.cluster().kafkaAddresses().get((first + 1) % 3))) {
                var join = ((JoinGroupRequestData) Changes.staticJoin(topic))
                        .setGroupInstanceId(null)
                        .setRebalanceTimeoutMs(60_000);
                var joined = away.call(join, new JoinGroupResponseData(), 1);
                call(
                        away,
                        new SyncGroupRequestData()
                                .setGroupId(join.groupId())
                                .setMemberId(joined.memberId())
                                .setGenerationId(joined.generationId()));
                commit.setMemberId(joined.memberId()).setGenerationIdOrMemberEpoch(joined.generationId());
            }
            stock.moveTo(topic, first);
            Errors error;
            do {
                error = errorOf(member.call(commit, new OffsetCommitResponseData(), 2));
            } while (error == Errors.COORDINATOR_LOAD_IN_PROGRESS || error == Errors.NOT_COORDINATOR);

            assertThat(error).isEqualTo(Errors.NONE);
            assertThatNoException().isThrownBy(() -> member.fetch(topic));
        }
    }

    @Test
    void theOldNodePassesSaramasHeartbeatsOn() throws Exception {
        String topic = createdBesideItsGroup("beating-");
        int oldOwner = stock.ownerOf(topic);
        try (RawClient member = connect(stock.cluster().kafkaAddresses().get(oldOwner))) {
            var join = ((JoinGroupRequestData) Changes.staticJoin(topic))
                    .setGroupInstanceId(null)
                    .setRebalanceTimeoutMs(60_000);
            var joined = member.call(join, new JoinGroupResponseData(), 1);
            call(
                    member,
                    new SyncGroupRequestData()
                            .setGroupId(join.groupId())
                            .setMemberId(joined.memberId())
                            .setGenerationId(joined.generationId()));
            var heartbeat = new HeartbeatRequestData()
                    .setGroupId(join.groupId())
                    .setMemberId(joined.memberId())
                    .setGenerationId(joined.generationId());
            assertThat(answerTo(member, heartbeat)).isEqualTo(Errors.NONE);
            stock.move(topic);

            assertThat(answerTo(member, heartbeat)).isEqualTo(Errors.NONE);
            // A refused commit costs Sarama its connection, and its next heartbeat comes over a new one.
            try (RawClient again = connect(stock.cluster().kafkaAddresses().get(oldOwner))) {
                assertThat(answerTo(again, heartbeat)).isEqualTo(Errors.NONE);
            }
            // A group may leave a node again before Sarama's first heartbeat there.
            int third = 3 - oldOwner - stock.ownerOf(topic);
            try (RawClient stranger = connect(stock.cluster().kafkaAddresses().get(third))) {
                // That node may not have heard of the move yet.
                await().atMost(Stock.TIMEOUT).until(() -> answerTo(stranger, heartbeat) == Errors.NONE);
            }
            assertThat(answerTo(member, heartbeat.setGenerationId(99))).isEqualTo(Errors.ILLEGAL_GENERATION);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, -2})
    void theOldNodePassesALeaveOfTheConsumerProtocolOn(int epoch) throws Exception {
        String topic = createdBesideItsGroup("beating" + epoch + "-");
        var beat = new ConsumerGroupHeartbeatRequestData()
                .setGroupId(topic + "-readers")
                .setMemberId("first")
                .setInstanceId("one")
                .setRebalanceTimeoutMs(60_000);
        try (RawClient member = connect(stock.cluster().kafkaAddresses().get(stock.ownerOf(topic)))) {
            var joined = (ConsumerGroupHeartbeatResponseData) call(member, beat);
            call(member, beat.setMemberEpoch(joined.memberEpoch()));
            stock.move(topic);

            var left = (ConsumerGroupHeartbeatResponseData) call(member, beat.setMemberEpoch(epoch));

            assertThat(List.of((int) left.errorCode(), left.memberEpoch())).containsExactly(0, epoch);
        }
        var next = (ConsumerGroupHeartbeatResponseData) ask(
                stock.cluster().kafkaAddresses().get(stock.ownerOf(topic)),
                beat.setMemberId("next").setMemberEpoch(0));
        assertThat(Errors.forCode(next.errorCode())).isEqualTo(Errors.NONE);
    }

    /** Sarama sends version 0. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void theOldNodePassesAClassicLeaveOn(int version) throws Exception {
        String topic = createdBesideItsGroup("leaving-" + version + "-");
        try (RawClient member = connect(stock.cluster().kafkaAddresses().get(stock.ownerOf(topic)))) {
            var join = ((JoinGroupRequestData) Changes.staticJoin(topic))
                    .setGroupInstanceId(null)
                    .setRebalanceTimeoutMs(60_000);
            var joined = member.call(join, new JoinGroupResponseData(), 1);
            call(
                    member,
                    new SyncGroupRequestData()
                            .setGroupId(join.groupId())
                            .setMemberId(joined.memberId())
                            .setGenerationId(joined.generationId()));
            var heartbeat = new HeartbeatRequestData()
                    .setGroupId(join.groupId())
                    .setMemberId(joined.memberId())
                    .setGenerationId(joined.generationId());
            assertThat(answerTo(member, heartbeat)).isEqualTo(Errors.NONE);
            stock.move(topic);

            var leave = new LeaveGroupRequestData().setGroupId(join.groupId());
            if (version == 0) {
                leave.setMemberId(joined.memberId());
            } else {
                leave.members().add(new LeaveGroupRequestData.MemberIdentity().setMemberId(joined.memberId()));
            }
            var left = member.call(leave, new LeaveGroupResponseData(), version);
            assertThat(left.errorCode()).isZero();
            assertThat(left.members()).hasSize(leave.members().size()).allMatch(each -> each.errorCode() == 0);

            assertThat(answerTo(member, heartbeat)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void librdkafkasOlderCommitUndoesNoYoungerOneAfterItHasReconnected(boolean throughGateway) throws Exception {
        String topic = createdBesideItsGroup("repeating-" + throughGateway);
        Address owner = stock.cluster().kafkaAddresses().get(stock.ownerOf(topic));
        var joined = (JoinGroupResponseData) ask(owner, Changes.staticJoin(topic));
        ask(
                owner,
                new SyncGroupRequestData()
                        .setGroupId(topic + "-readers")
                        .setMemberId(joined.memberId())
                        .setGenerationId(joined.generationId()));
        var commits = new ByteArrayOutputStream();
        for (int offset : List.of(25, 17)) {
            commits.write(RawClient.frame(
                    ((OffsetCommitRequestData) Changes.commit(topic, offset))
                            .setMemberId(joined.memberId())
                            .setGenerationIdOrMemberEpoch(joined.generationId()),
                    (short) 7));
        }
        byte[] greeting = RawClient.frame(
                new ApiVersionsRequestData().setClientSoftwareName("librdkafka").setClientSoftwareVersion("2.0.2"),
                (short) 3);
        int placeOfCorrelationId = 8;
        ByteBuffer.wrap(greeting).putInt(placeOfCorrelationId, 15);

        try (RawClient member = new RawClient(
                throughGateway ? twoGateways(createdBesideItsGroup(topic)).get(0) : owner)) {
            member.send(greeting);
            var unused = member.receiveFrame();
            member.send(commits.toByteArray());

            Errors younger = errorOf(member.receive(new OffsetCommitResponseData(), (short) 7));
            assertThat(errorOf(member.receive(new OffsetCommitResponseData(), (short) 7)))
                    .isEqualTo(Errors.REBALANCE_IN_PROGRESS);
            assertThat(younger).isIn(Errors.NONE, Errors.COORDINATOR_LOAD_IN_PROGRESS);
            if (younger == Errors.NONE) {
                assertThat(committed(topic)).isEqualTo(25);
            }
        }
    }

    private static Errors errorOf(OffsetCommitResponseData answer) {
        return Errors.forCode(answer.topics().get(0).partitions().get(0).errorCode());
    }

    /** Each knows the ring, and has passed a commit on. */
    private static List<Address> twoGateways(String topic) throws IOException {
        while (stock.cluster().gateways().size() < 2) {
            stock.cluster().startGateway();
        }
        List<Address> gateways = stock.cluster().gateways().stream()
                .limit(2)
                .map(GatewayProcess::address)
                .toList();
        for (Address gateway : gateways) {
            try (RawClient client = connect(gateway)) {
                commit(client, topic, 1);
            }
        }
        return gateways;
    }

    /** Has the gateway find the group's owner, and connect to it for this client. */
    private static void reachOwner(RawClient client, String topic) throws IOException {
        call(client, new HeartbeatRequestData().setGroupId(topic + "-readers").setMemberId("nobody"));
    }

    /** Every client repeats a commit whose topic couldn't be looked up in time. */
    private static void commit(RawClient client, String topic, int offset) throws IOException {
        Errors error;
        do {
            error = errorOf((OffsetCommitResponseData) call(client, Changes.commit(topic, offset)));
        } while (error == Errors.COORDINATOR_LOAD_IN_PROGRESS);
        assertThat(error).isEqualTo(Errors.NONE);
    }

    private static Errors answerTo(RawClient member, HeartbeatRequestData heartbeat) throws IOException {
        return Errors.forCode(
                member.call(heartbeat, new HeartbeatResponseData(), 0).errorCode());
    }

    private static String createdBesideItsGroup(String prefix) throws Exception {
        var home = stock.cluster().admin().locate(prefix).partition();
        HashRange range = new HashRange(HashRange.parse(home.first()), HashRange.parse(home.last()));
        String topic = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> prefix + i)
                .filter(name ->
                        range.contains(TopicNames.hash(name)) && range.contains(GroupIds.hash(name + "-readers")))
                .findFirst()
                .orElseThrow();
        admin.createTopics(List.of(new NewTopic(topic, 1, (short) 3))).all().get();
        return topic;
    }

    private static long committed(String topic) throws Exception {
        var offsets = admin.listConsumerGroupOffsets(topic + "-readers").partitionsToOffsetAndMetadata();
        return offsets.get().values().iterator().next().offset();
    }

    private static long startOf(String topic) throws Exception {
        var first = Stock.partition(topic);
        return admin.listOffsets(Map.of(first, OffsetSpec.earliest()))
                .partitionResult(first)
                .get()
                .offset();
    }
}
