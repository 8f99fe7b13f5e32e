package io.cleave.server.kafka.group;

import static io.cleave.server.kafka.group.GroupCalls.codeOf;
import static io.cleave.server.kafka.group.GroupCalls.orEmpty;
import static io.cleave.server.kafka.group.GroupCalls.orNull;
import static io.cleave.server.kafka.group.GroupCalls.sender;

import io.cleave.core.group.Bytes;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupMember;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupResponse;
import io.cleave.core.group.Subscriptions;
import io.cleave.core.node.state.Broker;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupResponseData.MemberResponse;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** JoinGroup, SyncGroup, Heartbeat and LeaveGroup. */
final class MembershipApi {
    private static final short FIRST_JOIN_THAT_TAKES_AN_ID = 4;
    private static final short FIRST_JOIN_WITH_NULL_PROTOCOL = 7;
    private static final short FIRST_JOIN_THAT_SKIPS_ASSIGNMENT = 9;
    private static final short FIRST_BATCHED_LEAVE = 3;
    private static final int MAX_CLIENT_ID_LENGTH = 128;
    private static final int MAX_LEAVERS = 4096;

    /** Sarama's. Clients that send later ones find the new coordinator by themselves, or can't be helped by a relay. */
    private static final short RELAYED_HEARTBEAT = 0;

    private final GroupCalls calls;
    private final UnreadPartitions unread;
    private final UnlistedSubscriptions unlisted;

    MembershipApi(GroupCalls calls, UnreadPartitions unread, UnlistedSubscriptions unlisted) {
        this.unlisted = unlisted;
        this.unread = unread;
        this.calls = calls;
    }

    /** Gives the step that puts the join to the group. */
    CompletableFuture<Runnable> prepareJoin(KafkaRequest request) {
        JoinGroupRequestData asked = request.parse(new JoinGroupRequestData());
        Map<String, Bytes> offered = new LinkedHashMap<>();
        asked.protocols().forEach(protocol -> offered.putIfAbsent(protocol.name(), Bytes.wrap(protocol.metadata())));
        var client = clientOf(
                request,
                asked.sessionTimeoutMs(),
                asked.rebalanceTimeoutMs() < 0 ? asked.sessionTimeoutMs() : asked.rebalanceTimeoutMs());
        var join = new GroupRequest.Join(
                asked.groupId(),
                sender(asked.memberId(), asked.groupInstanceId(), -1),
                client,
                asked.protocolType(),
                unlisted.marked(asked.protocolType(), Subscriptions.of(offered)),
                request.version() >= FIRST_JOIN_THAT_TAKES_AN_ID,
                request.version() >= FIRST_JOIN_THAT_SKIPS_ASSIGNMENT);
        return unread.existFor(request, join)
                .thenApply(exist -> () -> calls.askAndWait(
                        request,
                        exist ? join.findingPartitionsUnread() : join,
                        joined -> joinResponse(joined, request.version())));
    }

    static GroupMember.Client clientOf(KafkaRequest request, int sessionTimeoutMs, int rebalanceTimeoutMs) {
        String id = request.origin().clientId();
        return new GroupMember.Client(
                id.substring(0, Math.min(id.length(), MAX_CLIENT_ID_LENGTH)),
                request.origin().host(),
                sessionTimeoutMs,
                rebalanceTimeoutMs);
    }

    private static JoinGroupResponseData joinResponse(GroupResponse.Joined joined, short version) {
        JoinGroupResponseData response = new JoinGroupResponseData()
                .setErrorCode(codeOf(joined.error()))
                .setGenerationId(joined.generation())
                .setProtocolType(orNull(joined.protocolType()))
                .setProtocolName(
                        version >= FIRST_JOIN_WITH_NULL_PROTOCOL ? orNull(joined.protocol()) : joined.protocol())
                .setLeader(joined.leader())
                .setSkipAssignment(joined.skipAssignment())
                .setMemberId(joined.memberId());
        for (GroupResponse.Subscriber each : joined.members()) {
            response.members()
                    .add(new JoinGroupResponseMember()
                            .setMemberId(each.member().id())
                            .setGroupInstanceId(orNull(each.member().instanceId()))
                            .setMetadata(each.subscription().array()));
        }
        return response;
    }

    void sync(KafkaRequest request) {
        SyncGroupRequestData asked = request.parse(new SyncGroupRequestData());
        Map<String, Bytes> assignments = new HashMap<>();
        asked.assignments().forEach(each -> assignments.put(each.memberId(), Bytes.wrap(each.assignment())));
        var sync = new GroupRequest.Sync(
                asked.groupId(),
                sender(asked.memberId(), asked.groupInstanceId(), asked.generationId()),
                orEmpty(asked.protocolType()),
                orEmpty(asked.protocolName()),
                assignments);
        calls.askAndWait(
                request,
                sync,
                synced -> new SyncGroupResponseData()
                        .setErrorCode(codeOf(synced.error()))
                        .setProtocolType(orNull(synced.protocolType()))
                        .setProtocolName(orNull(synced.protocol()))
                        .setAssignment(synced.assignment().array()));
    }

    void heartbeat(KafkaRequest request) {
        HeartbeatRequestData asked = request.parse(new HeartbeatRequestData());
        var heartbeat = new GroupRequest.Heartbeat(
                asked.groupId(), sender(asked.memberId(), asked.groupInstanceId(), asked.generationId()));
        Function<GroupError, ApiMessage> response = error -> new HeartbeatResponseData().setErrorCode(codeOf(error));
        if (request.version() == RELAYED_HEARTBEAT) {
            calls.askAnywhere(request, heartbeat, response);
        } else {
            calls.ask(request, heartbeat, response);
        }
    }

    void leave(KafkaRequest request) {
        LeaveGroupRequestData asked = request.parse(new LeaveGroupRequestData());
        boolean batched = request.version() >= FIRST_BATCHED_LEAVE;
        List<MemberIdentity> leavers =
                batched ? asked.members() : List.of(new MemberIdentity().setMemberId(asked.memberId()));
        if (leavers.size() > MAX_LEAVERS) {
            request.answer(new LeaveGroupResponseData().setErrorCode(Errors.INVALID_REQUEST.code()));
            return;
        }
        var leave = new GroupRequest.Leave(
                asked.groupId(),
                leavers.stream()
                        .map(each -> sender(each.memberId(), each.groupInstanceId(), -1))
                        .toList(),
                leavers.stream().anyMatch(each -> GroupRequest.Leave.AFTER_A_FAULT.equals(each.reason())));
        boolean isOwn = leavers.size() == 1 && !leavers.get(0).memberId().isEmpty();
        // A gateway follows the group by itself.
        if (isOwn
                && (request.version() == 0 || request.lateness().senderRing() == Broker.NO_RING)
                && !leave.isAfterAFault()) {
            calls.askAnywhere(request, leave, left -> responseTo(leavers, batched, left));
        } else {
            calls.ask(request, leave, left -> responseTo(leavers, batched, left));
        }
    }

    /** A relayed leave's outcome comes as the whole group's. */
    private static LeaveGroupResponseData responseTo(
            List<MemberIdentity> leavers, boolean batched, GroupResponse.Left left) {
        LeaveGroupResponseData response = new LeaveGroupResponseData()
                .setErrorCode(codeOf(batched ? left.error() : PassedRequests.errorOfOne(left)));
        for (int i = 0; batched && left.error() == GroupError.NONE && i < leavers.size(); i++) {
            response.members()
                    .add(new MemberResponse()
                            .setMemberId(leavers.get(i).memberId())
                            .setGroupInstanceId(leavers.get(i).groupInstanceId())
                            .setErrorCode(codeOf(
                                    left.members().isEmpty()
                                            ? GroupError.NONE
                                            : left.members().get(i))));
        }
        return response;
    }
}
