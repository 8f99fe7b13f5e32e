package io.cleave.lab.interop;

import static io.cleave.lab.interop.GroupWire.offset;

import io.cleave.lab.interop.GroupWire.Member;
import io.cleave.lab.kafka.RawClient;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListGroupsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;

/** Every field of the requests that describe groups in each state, and their offsets. */
final class DescribeGroupsScript implements Script.Repeated {
    private static final List<String> GROUPS = List.of("stable", "unsynced", "left", "memberless", "missing");

    @Override
    public void prepare(Session session) throws Exception {
        String topic = session.name("read");
        session.create(new NewTopic(topic, Optional.of(1), Optional.empty()));
        try (GroupWire wire = GroupWire.connect(session.servers, session.name("stable"))) {
            Member member = join(wire, topic);
            wire.sync(wire.syncRequest(member, topic));
            wire.commit(member, topic, offset(7).setCommittedMetadata("note").setCommittedLeaderEpoch(0));
        }
        try (GroupWire wire = GroupWire.connect(session.servers, session.name("unsynced"))) {
            join(wire, topic);
        }
        try (GroupWire wire = GroupWire.connect(session.servers, session.name("left"))) {
            Member member = join(wire, topic);
            wire.sync(wire.syncRequest(member, topic));
            wire.commit(member, topic, offset(8).setCommittedMetadata(null));
            wire.leave(member);
        }
        try (GroupWire wire = GroupWire.connect(session.servers, session.name("memberless"))) {
            wire.commit(Member.NONE, topic, offset(9));
        }
    }

    @Override
    public void ask(Session session) throws Exception {
        for (String group : GROUPS) {
            try (GroupWire wire = GroupWire.connect(session.servers, session.name(group))) {
                describe(session, "DescribeGroups of " + group, wire, false, 6);
                fetch(session, "OffsetFetch of " + group, wire, session.name("read"), 7);
                session.askFields("OffsetFetch of all of " + group, wire.fetchAll(), 7);
            }
        }
        try (GroupWire wire = GroupWire.connect(session.servers, session.name("missing"))) {
            describe(session, "DescribeGroups 5 of missing", wire, false, 5);
        }
        try (GroupWire wire = GroupWire.connect(session.servers, session.name("left"))) {
            describe(session, "DescribeGroups with permissions", wire, true, 6);
            fetch(session, "OffsetFetch 1", wire, session.name("read"), 1);
            fetch(session, "OffsetFetch of a missing topic", wire, session.name("none"), 7);
            find(session, wire.client());
        }
        list(session, "all", new ListGroupsOptions());
        list(session, "the empty ones", new ListGroupsOptions().inGroupStates(Set.of(GroupState.EMPTY)));
        list(session, "the classic ones", new ListGroupsOptions().withTypes(Set.of(GroupType.CLASSIC)));
        list(session, "the share groups", new ListGroupsOptions().withTypes(Set.of(GroupType.SHARE)));
    }

    @Override
    public List<Difference> differences() {
        return List.of(Difference.of("*.authorizedOperations", Integer.MIN_VALUE));
    }

    private static Member join(GroupWire wire, String topic) throws Exception {
        var joined = wire.join(wire.joinRequest(new Member("", "one", -1), topic));
        return new Member(joined.memberId(), "one", joined.generationId());
    }

    private static void describe(Session session, String question, GroupWire wire, boolean permissions, int version)
            throws Exception {
        var request = new DescribeGroupsRequestData()
                .setGroups(List.of(wire.group()))
                .setIncludeAuthorizedOperations(permissions);
        var response = wire.client().call(request, new DescribeGroupsResponseData(), version);
        // These hold the session's prefix, which can't be taken out of their bytes.
        response.groups()
                .forEach(group -> group.members()
                        .forEach(member -> member.setMemberMetadata(new byte[member.memberMetadata().length])
                                .setMemberAssignment(new byte[member.memberAssignment().length])));
        session.askFields(question, response, version);
    }

    private static void fetch(Session session, String question, GroupWire wire, String topic, int version)
            throws Exception {
        var partitions = new OffsetFetchRequestTopic().setName(topic).setPartitionIndexes(List.of(0, 1));
        var request = new OffsetFetchRequestData().setGroupId(wire.group()).setTopics(List.of(partitions));
        session.askFields(question, wire.client().call(request, new OffsetFetchResponseData(), version), version);
    }

    private static void find(Session session, RawClient client) throws Exception {
        var one = new FindCoordinatorRequestData().setKey(session.name("stable"));
        session.askFields("FindCoordinator 3", client.call(one, new FindCoordinatorResponseData(), 3), 3);
        var several = new FindCoordinatorRequestData().setCoordinatorKeys(List.of(session.name("stable"), ""));
        session.askFields("FindCoordinator 4", client.call(several, new FindCoordinatorResponseData(), 4), 4);
    }

    private static void list(Session session, String which, ListGroupsOptions options) throws Exception {
        session.ask(
                "list " + which,
                () -> session.admin.listGroups(options).all().get().stream()
                        .filter(group -> group.groupId().startsWith(session.name("")))
                        .map(GroupListing::toString)
                        .sorted()
                        .toList());
    }
}
