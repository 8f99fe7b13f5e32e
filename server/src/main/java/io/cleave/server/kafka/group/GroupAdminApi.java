package io.cleave.server.kafka.group;

import static io.cleave.server.kafka.group.GroupCalls.codeOf;
import static io.cleave.server.kafka.group.GroupCalls.orNull;

import io.cleave.common.RangeTags;
import io.cleave.core.access.Permission;
import io.cleave.core.group.Bytes;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupList;
import io.cleave.core.group.GroupMember;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupResponse;
import io.cleave.core.group.GroupState;
import io.cleave.core.group.ShownSubscriptions;
import io.cleave.core.ring.GroupIds;
import io.cleave.server.kafka.common.Unkeyed;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.listing.GroupShares;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.Errors;

/** ListGroups, DescribeGroups and DeleteGroups. */
record GroupAdminApi(GroupCalls calls, GroupShares shares) {
    /** Earlier versions describe a group that doesn't exist as a dead one. */
    private static final short FIRST_DESCRIBE_THAT_SAYS_NOT_FOUND = 6;

    /** As in Kafka, a client asks every node and joins the answers. A gateway checks for itself that no range is left out. */
    void list(KafkaRequest request) {
        ListGroupsRequestData asked = request.parse(new ListGroupsRequestData());
        request.memory()
                .holdEntries(
                        (long) asked.statesFilter().size() + asked.typesFilter().size());
        if (RangeTags.isIn(asked)) {
            calls.broker()
                    .listGroups(found -> request.on(calls.thread(), () -> {
                        ListGroupsResponseData response = listed(request, asked, found.map(GroupList::groups));
                        response.unknownTaggedFields()
                                .add(RangeTags.of(found.map(GroupList::served).orElse(List.of())));
                        request.answer(response);
                    }));
        } else {
            shares.find(
                    clientOf(request),
                    request::hasLostItsClient,
                    share -> request.on(calls.thread(), () -> {
                        if (share.isPresent()) {
                            request.answer(listed(request, asked, share));
                        } else {
                            // Some clients take an error for an empty list.
                            request.hangUp("its list of groups would not be whole just now");
                        }
                    }));
        }
    }

    private static long clientOf(KafkaRequest request) {
        return GroupIds.hash(request.clientHost() + " " + request.access().principalName() + " " + request.clientId());
    }

    private static ListGroupsResponseData listed(
            KafkaRequest request, ListGroupsRequestData asked, Optional<List<GroupResponse.Summary>> found) {
        Errors error = found.isPresent() ? Errors.NONE : Errors.COORDINATOR_LOAD_IN_PROGRESS;
        ListGroupsResponseData response = new ListGroupsResponseData().setErrorCode(error.code());
        ListFilter states = new ListFilter(asked.statesFilter());
        ListFilter types = new ListFilter(asked.typesFilter());
        for (GroupResponse.Summary group : found.orElse(List.of())) {
            String state = nameOf(group.state(), group.hasRoster());
            String type = group.hasRoster() ? "consumer" : "classic";
            if (request.access().scope().permits(Permission.DESCRIBE_GROUP, group.id())
                    && states.passes(state)
                    && types.passes(type)) {
                response.groups()
                        .add(new ListedGroup()
                                .setGroupId(group.id())
                                .setProtocolType(group.protocolType())
                                .setGroupState(state)
                                .setGroupType(type));
            }
        }
        return response;
    }

    void describe(KafkaRequest request) {
        List<String> ids = request.parse(new DescribeGroupsRequestData()).groups().stream()
                .distinct()
                .toList();
        calls.askEach(
                request,
                ids.stream().map(GroupRequest.Describe::new).toList(),
                (id, own) -> request.hasLostItsClient()
                        ? CompletableFuture.completedFuture(own)
                        : calls.orFromOwner(request, new GroupRequest.Describe(id), own),
                found -> {
                    DescribeGroupsResponseData response = new DescribeGroupsResponseData();
                    for (int i = 0; i < ids.size(); i++) {
                        response.groups()
                                .add(described(found.get(i), request.version()).setGroupId(ids.get(i)));
                    }
                    return response;
                });
    }

    static Bytes shownSubscription(GroupResponse.Subscriber member) {
        return member.subscription().size() <= ShownSubscriptions.MAX_BYTES_EACH ? member.subscription() : Bytes.EMPTY;
    }

    private static DescribedGroup described(GroupResponse.Description found, short version) {
        DescribedGroup group = new DescribedGroup().setErrorCode(codeOf(found.error()));
        if (found.error() == GroupError.GROUP_ID_NOT_FOUND) {
            group.setGroupState("Dead");
            return version >= FIRST_DESCRIBE_THAT_SAYS_NOT_FOUND
                    ? group.setErrorMessage("there is no such group")
                    : group.setErrorCode(Errors.NONE.code());
        }
        if (found.error() != GroupError.NONE) {
            return group;
        }
        boolean stable = found.state() == GroupState.STABLE;
        group.setGroupState(nameOf(found.state(), false))
                .setProtocolType(found.protocolType())
                .setProtocolData(stable ? found.protocol() : "");
        for (GroupResponse.Subscriber each : found.members()) {
            GroupMember member = each.member();
            group.members()
                    .add(new DescribedGroupMember()
                            .setMemberId(member.id())
                            .setGroupInstanceId(orNull(member.instanceId()))
                            .setClientId(member.client().id())
                            .setClientHost(member.client().host())
                            .setMemberMetadata((stable ? shownSubscription(each) : Bytes.EMPTY).array())
                            .setMemberAssignment((stable ? member.assignment() : Bytes.EMPTY).array()));
        }
        return group;
    }

    void delete(KafkaRequest request) {
        List<String> ids = request.parse(new DeleteGroupsRequestData()).groupsNames().stream()
                .distinct()
                .toList();
        BiFunction<String, GroupError, CompletableFuture<GroupError>> audit = (id, error) -> {
            if (error == GroupError.NONE) {
                request.access().audit(id, Errors.NONE);
            }
            return CompletableFuture.completedFuture(error);
        };
        calls.askEach(request, ids.stream().map(GroupRequest.Delete::new).toList(), audit, errors -> {
            DeleteGroupsResponseData response = new DeleteGroupsResponseData();
            for (int i = 0; i < ids.size(); i++) {
                response.results()
                        .add(Unkeyed.deletedGroup(i).setGroupId(ids.get(i)).setErrorCode(codeOf(errors.get(i))));
            }
            return response;
        });
    }

    static String nameOf(GroupState state, boolean inConsumerProtocol) {
        return switch (state) {
            case EMPTY -> "Empty";
            case PREPARING_REBALANCE -> inConsumerProtocol ? "Reconciling" : "PreparingRebalance";
            case COMPLETING_REBALANCE -> "CompletingRebalance";
            case STABLE -> "Stable";
        };
    }
}
