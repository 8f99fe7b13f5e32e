package io.cleave.lab.interop;

import static org.awaitility.Awaitility.await;

import io.cleave.core.ring.Address;
import io.cleave.lab.kafka.RawClient;
import io.cleave.lab.kafka.Stock;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** A connection to a group's coordinator, for requests that no well-behaved client would send. */
record GroupWire(String group, RawClient client) implements AutoCloseable {
    /** Who a request claims to come from. */
    record Member(String id, @Nullable String instanceId, int generation) {
        static final Member NONE = new Member("", null, -1);

        Member inGeneration(int other) {
            return new Member(id, instanceId, other);
        }
    }

    /** The longest that brokers allow, since nothing here sends regular heartbeats. */
    private static final int SESSION_TIMEOUT_MS = 30 * 60_000;

    private static final List<Errors> NOT_READY =
            List.of(Errors.NOT_COORDINATOR, Errors.COORDINATOR_NOT_AVAILABLE, Errors.COORDINATOR_LOAD_IN_PROGRESS);

    static GroupWire connect(String servers, String group) {
        return await().pollDelay(Duration.ZERO)
                .atMost(Stock.TIMEOUT)
                .ignoreExceptions()
                .until(() -> tryToConnect(Address.parse(servers.split(",", -1)[0]), group), wire -> true);
    }

    private static GroupWire tryToConnect(Address broker, String group) throws IOException {
        try (RawClient any = new RawClient(broker)) {
            var found = any.call(new FindCoordinatorRequestData().setKey(group), new FindCoordinatorResponseData(), 3);
            GroupWire wire = new GroupWire(group, new RawClient(new Address(found.host(), found.port())));
            if (NOT_READY.contains(Errors.forCode(wire.fetchAll().errorCode()))) {
                wire.close();
                throw new IOException("the coordinator isn't ready");
            }
            return wire;
        }
    }

    JoinGroupRequestData joinRequest(Member member, String topic) {
        var join = new JoinGroupRequestData()
                .setGroupId(group)
                .setMemberId(member.id())
                .setGroupInstanceId(member.instanceId())
                .setSessionTimeoutMs(SESSION_TIMEOUT_MS)
                .setRebalanceTimeoutMs(SESSION_TIMEOUT_MS)
                .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE);
        byte[] subscription = Utils.toArray(ConsumerProtocol.serializeSubscription(new Subscription(List.of(topic))));
        join.protocols().add(new JoinGroupRequestProtocol().setName("range").setMetadata(subscription));
        return join;
    }

    JoinGroupResponseData join(JoinGroupRequestData request) throws IOException {
        return client.call(request, new JoinGroupResponseData());
    }

    /** It assigns the topic's first partition to the member. */
    SyncGroupRequestData syncRequest(Member member, String topic) {
        return syncRequest(member, List.of(new TopicPartition(topic, 0)));
    }

    SyncGroupRequestData syncRequest(Member member, List<TopicPartition> partitions) {
        byte[] assignment = Utils.toArray(ConsumerProtocol.serializeAssignment(new Assignment(partitions)));
        return new SyncGroupRequestData()
                .setGroupId(group)
                .setMemberId(member.id())
                .setGroupInstanceId(member.instanceId())
                .setGenerationId(member.generation())
                .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE)
                .setProtocolName("range")
                .setAssignments(List.of(new SyncGroupRequestAssignment()
                        .setMemberId(member.id())
                        .setAssignment(assignment)));
    }

    Errors sync(SyncGroupRequestData request) throws IOException {
        return Errors.forCode(client.call(request, new SyncGroupResponseData()).errorCode());
    }

    Errors heartbeat(Member member) throws IOException {
        var heartbeat = new HeartbeatRequestData()
                .setGroupId(group)
                .setMemberId(member.id())
                .setGroupInstanceId(member.instanceId())
                .setGenerationId(member.generation());
        return Errors.forCode(
                client.call(heartbeat, new HeartbeatResponseData()).errorCode());
    }

    /** The group's error, or else the member's. */
    Errors leave(Member member) throws IOException {
        var leaver = new MemberIdentity().setMemberId(member.id()).setGroupInstanceId(member.instanceId());
        var left = client.call(
                new LeaveGroupRequestData().setGroupId(group).setMembers(List.of(leaver)),
                new LeaveGroupResponseData());
        return Errors.forCode(
                left.errorCode() != 0 ? left.errorCode() : left.members().get(0).errorCode());
    }

    static OffsetCommitRequestPartition offset(long offset) {
        return new OffsetCommitRequestPartition().setCommittedOffset(offset);
    }

    /** The first offset's error. */
    Errors commit(Member member, String topic, OffsetCommitRequestPartition... offsets) throws IOException {
        return commitInVersion(8, member, topic, offsets);
    }

    Errors commitInVersion(int version, Member member, String topic, OffsetCommitRequestPartition... offsets)
            throws IOException {
        var commit = new OffsetCommitRequestData()
                .setGroupId(group)
                .setMemberId(member.id())
                .setGroupInstanceId(member.instanceId())
                .setGenerationIdOrMemberEpoch(member.generation())
                .setTopics(List.of(new OffsetCommitRequestTopic().setName(topic).setPartitions(List.of(offsets))));
        var committed = client.call(commit, new OffsetCommitResponseData(), version);
        return Errors.forCode(committed.topics().get(0).partitions().get(0).errorCode());
    }

    OffsetFetchResponseData fetchAll() throws IOException {
        return client.call(
                new OffsetFetchRequestData().setGroupId(group).setTopics(null), new OffsetFetchResponseData(), 7);
    }

    @Override
    public void close() throws IOException {
        client.close();
    }
}
