package io.cleave.lab.interop;

import static io.cleave.lab.interop.GroupWire.offset;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.GroupIds;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.interop.GroupWire.Member;
import io.cleave.lab.kafka.RawClient;
import io.cleave.lab.kafka.Stock;
import io.cleave.server.config.Setting;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Malformed and oversized requests about groups. One node owns everything, and a bystander's group lives there too. */
@Timeout(180)
class GroupLimitsIT {
    private static final String TOPIC = "orders";
    private static final int PARTITIONS = 256;

    /** They all have the same Java hash code, and Kafka's own classes would take hours over them. */
    private static final List<String> COLLIDING = IntStream.range(1 << 13, 1 << 14)
            .mapToObj(i -> Integer.toBinaryString(i).replace("0", "Aa").replace("1", "BB"))
            .toList();

    private static Stock stock;
    private static GroupWire bystanders;
    private static Member bystander;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        stock = new Stock(LocalCluster.start(
                folder,
                ClusterSpec.ofNodes(3).withStoreMembers(1).withPartitions(1).with(Setting.NODE_TIMEOUT, "10m")));
        stock.cluster().startGateway();
        try (Admin admin = stock.admin()) {
            admin.createTopics(List.of(new NewTopic(TOPIC, PARTITIONS, (short) 3)))
                    .all()
                    .get();
        }
        bystanders = connect(Via.GATEWAY, "bystanders");
        bystander = joinAlone(bystanders);
        assertThat(bystanders.sync(bystanders.syncRequest(bystander, TOPIC))).isEqualTo(Errors.NONE);
    }

    @AfterEach
    void nobodyElseWasHarmed() throws Exception {
        assertThat(bystanders.heartbeat(bystander)).isEqualTo(Errors.NONE);
        assertThat(bystanders.commit(bystander, TOPIC, offset(System.nanoTime())))
                .isEqualTo(Errors.NONE);
        try (var producer = stock.producer(Map.of())) {
            producer.send(new ProducerRecord<>(TOPIC, "order")).get();
        }
    }

    @AfterAll
    static void stop() {
        if (stock != null) {
            stock.close();
        }
    }

    @ParameterizedTest
    @EnumSource
    void aRequestThatCannotBeReadClosesOnlyItsOwnConnection(Via via) throws IOException {
        try (GroupWire wire = connect(via, "truncated")) {
            byte[] whole = RawClient.frame(wire.joinRequest(Member.NONE, TOPIC));
            byte[] cut = Arrays.copyOf(whole, whole.length - 10);
            wire.client()
                    .send(ByteBuffer.wrap(cut)
                            .putInt(cut.length - Integer.BYTES)
                            .array());
            assertThat(wire.client().isClosedByNode()).isTrue();
        }
        try (GroupWire wire = connect(via, "assignors")) {
            wire.client().send(RawClient.frame(joinWithAssignors(wire, COLLIDING.size())));
            assertThat(wire.client().isClosedByNode()).isTrue();
        }
    }

    @ParameterizedTest
    @EnumSource
    void namesWithTheSameJavaHashCodeAreAnswered(Via via) throws IOException {
        var deleteOffsets = new OffsetDeleteRequestData().setGroupId(bystanders.group());
        for (int i = 0; i < COLLIDING.size(); i++) {
            var partitions = List.of(new OffsetDeleteRequestPartition());
            deleteOffsets
                    .topics()
                    .add(new OffsetDeleteRequestTopic().setName(scattered(i)).setPartitions(partitions));
        }
        Iterator<String> names = COLLIDING.iterator();
        deleteOffsets.topics().forEach(topic -> topic.setName(names.next()));
        // Each group takes a write to the log, so there are fewer. Through a gateway they still collide in one
        // response.
        var deleteGroups = new DeleteGroupsRequestData().setGroupsNames(COLLIDING.subList(0, 200));

        try (GroupWire wire = connect(via, bystanders.group())) {
            wire.client().send(RawClient.frame(deleteOffsets));
            assertThat(wire.client().receiveFrame().remaining()).isGreaterThan(28 * COLLIDING.size());
            wire.client().send(RawClient.frame(deleteGroups, (short) 2));
            assertThat(wire.client().receiveFrame().remaining()).isGreaterThan(28 * 200);
        }
    }

    @ParameterizedTest
    @EnumSource
    void whatIsTooLargeIsRefusedAndNotStored(Via via) throws IOException {
        try (GroupWire wire = connect(via, "large-" + via)) {
            var longId = wire.joinRequest(Member.NONE, TOPIC).setGroupId("x".repeat(GroupIds.MAX_LENGTH + 1));
            assertThat(errorOf(wire, longId)).isEqualTo(Errors.INVALID_GROUP_ID);
            assertThat(errorOf(wire, joinWithAssignors(wire, 33))).isEqualTo(Errors.INVALID_REQUEST);

            // Each character takes three bytes.
            var offsets = IntStream.range(0, PARTITIONS)
                    .mapToObj(i -> offset(1).setPartitionIndex(i).setCommittedMetadata("€".repeat(4096)))
                    .toArray(OffsetCommitRequestPartition[]::new);
            assertThat(wire.commit(Member.NONE, TOPIC, offsets)).isEqualTo(Errors.INVALID_COMMIT_OFFSET_SIZE);
            assertThat(wire.fetchAll().topics()).isEmpty();

            var sync = wire.syncRequest(joinAlone(wire), TOPIC);
            sync.assignments().get(0).setAssignment(new byte[3 << 20]);
            assertThat(wire.sync(sync)).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aGroupTakesTwoThousandMembersAtMost(Via via) throws IOException {
        try (GroupWire wire = connect(via, "crowd-" + via)) {
            byte[] join = RawClient.frame(wire.joinRequest(Member.NONE, TOPIC));
            for (int round = 0; round < 20; round++) {
                for (int i = 0; i < 100; i++) {
                    wire.client().send(join);
                }
                for (int i = 0; i < 100; i++) {
                    assertThat(wire.client()
                                    .receive(new JoinGroupResponseData())
                                    .errorCode())
                            .isEqualTo(Errors.MEMBER_ID_REQUIRED.code());
                }
            }
            assertThat(errorOf(wire, wire.joinRequest(Member.NONE, TOPIC))).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
        }
    }

    private static GroupWire connect(Via via, String group) {
        return GroupWire.connect(via.servers(stock.cluster()), group);
    }

    private static Member joinAlone(GroupWire wire) throws IOException {
        var joined = wire.join(wire.joinRequest(new Member("", "only", -1), TOPIC));
        return new Member(joined.memberId(), "only", joined.generationId());
    }

    private static Errors errorOf(GroupWire wire, JoinGroupRequestData join) throws IOException {
        return Errors.forCode(wire.join(join).errorCode());
    }

    private static JoinGroupRequestData joinWithAssignors(GroupWire wire, int count) {
        JoinGroupRequestData join = wire.joinRequest(Member.NONE, TOPIC);
        IntStream.range(1, count)
                .forEach(i -> join.protocols().add(new JoinGroupRequestProtocol().setName(scattered(i))));
        Iterator<String> names = COLLIDING.iterator();
        join.protocols().forEach(protocol -> protocol.setName(names.next()));
        return join;
    }

    /** Entries get their colliding names once they are in, or this test would be the one to take hours. */
    private static String scattered(int i) {
        return Integer.toHexString(i * 0x9E3779B9);
    }
}
