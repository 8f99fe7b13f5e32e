package io.cleave.lab.interop;

import static io.cleave.lab.interop.GroupWire.offset;

import io.cleave.lab.interop.GroupWire.Member;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;

/** The group protocol, request by request, with every mistake that a member can make. */
final class GroupScript implements Script {
    private static final Member STRANGER = new Member("stranger", null, 1);

    @Override
    public void before(Session session) throws Exception {
        String topic = session.name("orders");
        session.create(new NewTopic(topic, Optional.of(2), Optional.empty()));
        try (GroupWire wire = GroupWire.connect(session.servers, session.name("missing"))) {
            everythingAs(session, wire, "in a missing group", STRANGER);
            session.ask("fetch from a missing group", wire::fetchAll);
            administer(session, "a missing group", wire.group());
            badJoins(session, wire);
        }
        try (GroupWire wire = GroupWire.connect(session.servers, session.name("group"))) {
            Member member = joinAndSync(session, wire);
            badCommits(session, wire, member);
            everythingAs(session, wire, "as a stranger", STRANGER);
            join(session, wire, "of another type", join -> join.setProtocolType("connect"));
            join(
                    session,
                    wire,
                    "with another assignor",
                    join -> join.protocols().forEach(protocol -> protocol.setName("other")));
        }
        try (GroupWire wire = GroupWire.connect(session.servers, session.name("static"))) {
            restartStaticMember(session, wire, 2);
        }
        try (GroupWire wire = GroupWire.connect(session.servers, session.name("partial"))) {
            restartStaticMember(session, wire, 1);
        }
    }

    @Override
    public void after(Session session) throws Exception {
        try (GroupWire wire = GroupWire.connect(session.servers, session.name("group"))) {
            var described = session.admin.describeConsumerGroups(List.of(wire.group()));
            var members = Objects.requireNonNull(described.all().get().get(wire.group()))
                    .members();
            Member member = new Member(members.iterator().next().consumerId(), null, 1);
            session.ask("fetch", wire::fetchAll);
            session.ask("heartbeat in a later generation", () -> wire.heartbeat(member.inGeneration(2)));
            administer(session, "a stable group", wire.group());
            everythingAs(session, wire, "as a member", member);
            everythingAs(session, wire, "after leaving", member);
            administer(session, "an empty group", wire.group());
            session.ask("fetch from a deleted group", wire::fetchAll);
        }
    }

    @Override
    public List<Difference> differences() {
        return List.of(
                Difference.of(
                        "join after a restart with 1 of 2 partitions",
                        "generation 2, assignor range, 1 members, leads: true, skips the assignment: false"),
                Difference.of("delete an offset of none from a stable group", "null"),
                Difference.of("delete an offset of none from an empty group", "null"));
    }

    private static void badJoins(Session session, GroupWire wire) throws Exception {
        join(session, wire, "without a group id", join -> join.setGroupId(""));
        join(session, wire, "with a short session", join -> join.setSessionTimeoutMs(5999));
        join(session, wire, "with a long session", join -> join.setSessionTimeoutMs(1_800_001));
        join(session, wire, "with a made-up id", join -> join.setMemberId("stranger"));
        join(session, wire, "without a type", join -> join.setProtocolType(""));
        join(session, wire, "without assignors", join -> join.protocols().clear());
    }

    private static Member joinAndSync(Session session, GroupWire wire) throws Exception {
        String topic = session.name("orders");
        String id = join(session, wire, "for an id", join -> {}).memberId();
        int generation =
                join(session, wire, "with the id", join -> join.setMemberId(id)).generationId();
        Member member = new Member(id, null, generation);
        session.ask("heartbeat before the sync", () -> wire.heartbeat(member));
        session.ask("commit before the sync", () -> wire.commit(member, topic, offset(1)));
        session.ask("sync in another generation", () -> wire.sync(wire.syncRequest(member.inGeneration(0), topic)));
        session.ask(
                "sync with another assignor",
                () -> wire.sync(wire.syncRequest(member, topic).setProtocolName("other")));
        session.ask("sync", () -> wire.sync(wire.syncRequest(member, topic)));
        return member;
    }

    private static void badCommits(Session session, GroupWire wire, Member member) throws Exception {
        String topic = session.name("orders");
        session.ask("commit a negative offset", () -> wire.commit(member, topic, offset(-5)));
        session.ask(
                "commit with metadata",
                () -> wire.commit(
                        member, topic, offset(7).setCommittedMetadata("note").setCommittedLeaderEpoch(0)));
        session.ask(
                "commit too much metadata",
                () -> wire.commit(member, topic, offset(8).setCommittedMetadata("x".repeat(4097))));
        session.ask("commit in an earlier generation", () -> wire.commit(member.inGeneration(0), topic, offset(8)));
        session.ask("commit as no member", () -> wire.commit(Member.NONE, topic, offset(8)));
        session.ask("commit for a missing topic", () -> wire.commit(member, session.name("none"), offset(8)));
        session.ask(
                "commit for a missing partition",
                () -> wire.commit(member, topic, offset(8).setPartitionIndex(2)));
    }

    private static void restartStaticMember(Session session, GroupWire wire, int assigned) throws Exception {
        String with = " with %d of 2 partitions".formatted(assigned);
        var first = join(session, wire, "as a static member" + with, join -> join.setGroupInstanceId("one"));
        Member earlier = new Member(first.memberId(), "one", first.generationId());
        String topic = session.name("orders");
        var partitions = List.of(new TopicPartition(topic, 0), new TopicPartition(topic, 1));
        wire.sync(wire.syncRequest(earlier, partitions.subList(0, assigned)));
        join(session, wire, "after a restart" + with, join -> join.setGroupInstanceId("one"));
        everythingAs(session, wire, "as a replaced member" + with, earlier);
        session.ask("remove an unknown instance" + with, () -> wire.leave(new Member("", "two", -1)));
        session.ask("remove an instance" + with, () -> wire.leave(new Member("", "one", -1)));
    }

    private static void everythingAs(Session session, GroupWire wire, String how, Member member) throws Exception {
        String topic = session.name("orders");
        session.ask("heartbeat " + how, () -> wire.heartbeat(member));
        session.ask("sync " + how, () -> wire.sync(wire.syncRequest(member, topic)));
        session.ask("commit " + how, () -> wire.commit(member, topic, offset(9)));
        session.ask("leave " + how, () -> wire.leave(member));
    }

    private static void administer(Session session, String which, String group) throws Exception {
        var admin = session.admin;
        session.ask("describe " + which, () -> {
            var described = Objects.requireNonNull(
                    admin.describeConsumerGroups(List.of(group)).all().get().get(group));
            return List.of(
                    described.groupState(),
                    described.type(),
                    described.partitionAssignor(),
                    described.members().stream()
                            .map(MemberDescription::assignment)
                            .toList());
        });
        for (String topic : List.of("orders", "none")) {
            var partitions = Set.of(new TopicPartition(session.name(topic), 0));
            session.ask(
                    "delete an offset of %s from %s".formatted(topic, which),
                    admin.deleteConsumerGroupOffsets(group, partitions).all()::get);
        }
        session.ask(
                "delete " + which, admin.deleteConsumerGroups(List.of(group)).all()::get);
    }

    private static JoinGroupResponseData join(
            Session session, GroupWire wire, String how, Consumer<JoinGroupRequestData> change) throws Exception {
        JoinGroupRequestData request = wire.joinRequest(Member.NONE, session.name("orders"));
        change.accept(request);
        JoinGroupResponseData joined = wire.join(request);
        session.ask(
                "join " + how,
                () -> joined.errorCode() != 0
                        ? Errors.forCode(joined.errorCode())
                        : "generation %d, assignor %s, %d members, leads: %b, skips the assignment: %b"
                                .formatted(
                                        joined.generationId(),
                                        joined.protocolName(),
                                        joined.members().size(),
                                        joined.leader().equals(joined.memberId()),
                                        joined.skipAssignment()));
        return joined;
    }
}
