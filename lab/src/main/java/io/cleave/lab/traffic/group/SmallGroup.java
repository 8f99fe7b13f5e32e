package io.cleave.lab.traffic.group;

import io.cleave.common.CustomRequest;
import io.cleave.core.ring.GroupIds;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;

/**
 * A group of one member, which joins, sends heartbeats and commits as often as Kafka's consumer does by default. It reads
 * no records. Whenever its coordinator has changed, it checks that its last acknowledged commit is still there.
 */
final class SmallGroup {
    private static final int SESSION_TIMEOUT_MS = 45_000;
    private static final long HEARTBEAT_NANOS = Duration.ofSeconds(3).toNanos();
    private static final long COMMIT_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();
    private static final Set<Errors> REJOIN =
            Set.of(Errors.UNKNOWN_MEMBER_ID, Errors.ILLEGAL_GENERATION, Errors.REBALANCE_IN_PROGRESS);

    private enum State {
        JOINING,
        SYNCING,
        STABLE
    }

    final long hash;
    private final String id;
    private final String topic;
    private final SmallGroups.Listener listener;
    private State state = State.JOINING;
    private String memberId = "";
    private int generation;
    private long heartbeatAtNanos;
    private long commitAtNanos;
    private long retryAtNanos;
    private long acknowledged = -1;
    private int checkedAtNode = -1;

    SmallGroup(String id, String topic, SmallGroups.Listener listener, long nowNanos) {
        this.id = id;
        this.topic = topic;
        this.listener = listener;
        hash = GroupIds.hash(id);
        retryAtNanos = nowNanos;
    }

    boolean hasCommitted() {
        return acknowledged >= 0;
    }

    long dueAtNanos() {
        return state == State.STABLE ? Math.max(retryAtNanos, Math.min(heartbeatAtNanos, commitAtNanos)) : retryAtNanos;
    }

    ApiMessage nextRequest(int node) {
        return switch (state) {
            case JOINING -> join();
            case SYNCING -> sync();
            case STABLE -> {
                if (node != checkedAtNode) {
                    yield new OffsetFetchRequestData().setGroupId(id).setTopics(null);
                }
                yield commitAtNanos <= heartbeatAtNanos
                        ? commit()
                        : new Heartbeat().setGroupId(id).setMemberId(memberId).setGenerationId(generation);
            }
        };
    }

    /** Returns false if the node may not be the coordinator. */
    boolean answered(ApiMessage response, int node, long nowNanos) {
        Errors error = Errors.forCode(errorOf(response));
        if (error == Errors.NONE) {
            succeeded(response, node, nowNanos);
            return true;
        }
        failed(nowNanos);
        if (REJOIN.contains(error)) {
            state = State.JOINING;
            memberId = error == Errors.UNKNOWN_MEMBER_ID ? "" : memberId;
        }
        return REJOIN.contains(error);
    }

    void failed(long nowNanos) {
        retryAtNanos = nowNanos + RETRY_NANOS;
    }

    private void succeeded(ApiMessage response, int node, long nowNanos) {
        if (response instanceof JoinGroupResponseData joined) {
            memberId = joined.memberId();
            generation = joined.generationId();
            state = State.SYNCING;
        } else if (response instanceof SyncGroupResponseData) {
            state = State.STABLE;
            listener.rebalanced(generation);
            // Real members start at all times, so they don't keep step.
            heartbeatAtNanos = nowNanos + Math.floorMod(hash, HEARTBEAT_NANOS);
            commitAtNanos = nowNanos + Math.floorMod(hash, COMMIT_NANOS);
        } else if (response instanceof HeartbeatResponseData) {
            heartbeatAtNanos = nowNanos + HEARTBEAT_NANOS;
        } else if (response instanceof OffsetCommitResponseData) {
            acknowledged++;
            commitAtNanos = nowNanos + COMMIT_NANOS;
        } else {
            check((OffsetFetchResponseData) response);
            checkedAtNode = node;
        }
    }

    private void check(OffsetFetchResponseData fetched) {
        long found = fetched.topics().isEmpty()
                ? -1
                : fetched.topics().get(0).partitions().get(0).committedOffset();
        if (found < acknowledged || found > acknowledged + 1) {
            listener.wrongOffset(
                    topic, "group %s committed %d, and later fetched %d".formatted(id, acknowledged, found));
        }
    }

    private static short errorOf(ApiMessage response) {
        if (response instanceof JoinGroupResponseData joined) {
            return joined.errorCode();
        } else if (response instanceof SyncGroupResponseData synced) {
            return synced.errorCode();
        } else if (response instanceof HeartbeatResponseData heard) {
            return heard.errorCode();
        } else if (response instanceof OffsetCommitResponseData committed) {
            return committed.topics().get(0).partitions().get(0).errorCode();
        }
        return ((OffsetFetchResponseData) response).errorCode();
    }

    private ApiMessage join() {
        JoinGroupRequestData join = new Join()
                .setGroupId(id)
                .setMemberId(memberId)
                .setSessionTimeoutMs(SESSION_TIMEOUT_MS)
                .setRebalanceTimeoutMs(SESSION_TIMEOUT_MS)
                .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE);
        byte[] subscription = Utils.toArray(ConsumerProtocol.serializeSubscription(new Subscription(List.of(topic))));
        join.protocols().add(new JoinGroupRequestProtocol().setName("range").setMetadata(subscription));
        return join;
    }

    private ApiMessage sync() {
        byte[] assignment = Utils.toArray(
                ConsumerProtocol.serializeAssignment(new Assignment(List.of(new TopicPartition(topic, 0)))));
        return new Sync()
                .setGroupId(id)
                .setMemberId(memberId)
                .setGenerationId(generation)
                .setAssignments(List.of(
                        new SyncGroupRequestAssignment().setMemberId(memberId).setAssignment(assignment)));
    }

    private ApiMessage commit() {
        var offset = new OffsetCommitRequestPartition().setCommittedOffset(acknowledged + 1);
        return new OffsetCommitRequestData()
                .setGroupId(id)
                .setMemberId(memberId)
                .setGenerationIdOrMemberEpoch(generation)
                .setTopics(List.of(new OffsetCommitRequestTopic().setName(topic).setPartitions(List.of(offset))));
    }

    /** Cleave's client doesn't join groups, so it must be told how to send these. Version 3 joins in one round trip. */
    private interface MembershipRequest extends CustomRequest {
        @Override
        default short version() {
            return 3;
        }

        @Override
        default ApiMessage newResponse() {
            return ApiMessageType.fromApiKey(apiKey()).newResponse();
        }
    }

    private static final class Join extends JoinGroupRequestData implements MembershipRequest {}

    private static final class Sync extends SyncGroupRequestData implements MembershipRequest {}

    private static final class Heartbeat extends HeartbeatRequestData implements MembershipRequest {}
}
