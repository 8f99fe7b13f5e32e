package io.cleave.lab.interop;

import static io.cleave.lab.interop.GroupWire.offset;
import static org.awaitility.Awaitility.await;

import io.cleave.lab.interop.GroupWire.Member;
import io.cleave.lab.kafka.Stock;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData.TopicPartitions;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Single requests of the consumer protocol, with the mistakes that a member can make. Epochs' values aren't compared. */
final class ConsumerProtocolScript implements Script.Repeated {
    private static final int PARTITIONS = 2;

    @Override
    public void prepare(Session session) throws Exception {
        session.create(new NewTopic(session.name("read"), Optional.of(PARTITIONS), Optional.empty()));
    }

    @Override
    public void ask(Session session) throws Exception {
        String topic = session.name("read");
        try (GroupWire wire = GroupWire.connect(session.servers, session.name(session.stage()))) {
            session.ask("describe a missing group", () -> describe(wire));
            RawMember first = new RawMember(wire, "first", "one", topic);
            RawMember second = new RawMember(wire, "second", null, topic);
            session.ask("an unknown assignor", () -> first.join(join -> join.setServerAssignor("none")));
            session.ask("a bad pattern", () -> first.join(join -> join.setSubscribedTopicRegex("(")));
            session.ask("a join without a timeout", () -> first.join(join -> join.setRebalanceTimeoutMs(-1)));
            session.ask("a join without an id", () -> first.join(join -> join.setMemberId("")));
            session.ask("a join", () -> first.join(join -> {}));
            first.beatUntilItHolds(PARTITIONS);
            int epochWithBoth = first.epoch;
            session.ask("describe one member", () -> describeOnceStable(wire, first));
            askAboutMistakes(session, first, topic);

            session.ask("a second join", () -> second.join(join -> {}));
            await().atMost(Stock.TIMEOUT).until(() -> second.beat() + first.beat() == 1);
            session.ask("before the first has let go, the second holds", second::beat);
            await().atMost(Stock.TIMEOUT).until(() -> first.beat() == 1 && second.beat() == 1);
            session.ask("describe two members", () -> describeOnceStable(wire, first, second));
            var lost =
                    offset(3).setPartitionIndex(second.held.get(0).partitions().get(0));
            session.ask(
                    "a late commit of a partition that has moved",
                    () -> commit(wire, first.member().inGeneration(epochWithBoth), topic, lost));

            session.ask("a static member's leave", () -> first.send(first.beatIn(-2)));
            RawMember heir = new RawMember(wire, "heir", "one", topic);
            session.ask("its next process's join", () -> heir.join(join -> {}));
            heir.beatUntilItHolds(1);
            session.ask("the heir has the same partition", () -> heir.held.equals(first.held));
            session.ask("the earlier process's heartbeat", () -> first.send(first.beatIn(1)));
            session.ask("a leave", () -> second.send(second.beatIn(-1)));
            session.ask("a leave again", () -> second.send(second.beatIn(-1)));
            session.ask("a commit after leaving", () -> commit(wire, new Member("second", null, 1), topic, offset(4)));
        }
        try (GroupWire wire = GroupWire.connect(session.servers, session.name("classic-" + session.stage()))) {
            wire.join(wire.joinRequest(new Member("", "one", -1), topic));
            session.ask("describe a classic group", () -> describe(wire));
        }
    }

    @Override
    public Map<String, String> kafkasAnswers() {
        return Map.of(
                "before the move: before the first has let go, the second holds", "0",
                "before the move: the heir has the same partition", "true");
    }

    private static void askAboutMistakes(Session session, RawMember member, String topic) throws Exception {
        GroupWire wire = member.wire;
        session.ask(
                "a stranger's heartbeat",
                () -> member.send(member.beatIn(1).setMemberId("x").setInstanceId(null)));
        session.ask("a heartbeat in a later epoch", () -> member.send(member.beatIn(member.epoch + 5)));
        session.ask("a taken instance id", () -> new RawMember(wire, "twin", "one", topic).join(join -> {}));
        session.ask("a member's commit", () -> commit(wire, member.member(), topic, offset(1)));
        session.ask(
                "a commit in a later epoch",
                () -> commit(wire, member.member().inGeneration(member.epoch + 5), topic, offset(2)));
        session.ask("an outsider's commit", () -> commit(wire, Member.NONE, topic, offset(2)));
        session.ask("a classic heartbeat", () -> wire.heartbeat(new Member("x", null, 1)));
        session.ask(
                "delete the group",
                () -> session.admin
                        .deleteConsumerGroups(List.of(wire.group()))
                        .all()
                        .get());
    }

    /** Kafka demands version 9 of such a group's members, and Cleave ends at version 8. */
    private static Errors commit(GroupWire wire, Member member, String topic, OffsetCommitRequestPartition offset)
            throws IOException {
        var offered = wire.client().call(new ApiVersionsRequestData(), new ApiVersionsResponseData(), 0);
        int newest = offered.apiKeys().find(ApiKeys.OFFSET_COMMIT.id).maxVersion();
        return wire.commitInVersion(Math.min(9, newest), member, topic, offset);
    }

    private static String describeOnceStable(GroupWire wire, RawMember... members) {
        return await().atMost(Stock.TIMEOUT)
                .until(
                        () -> {
                            for (RawMember member : members) {
                                member.beat();
                            }
                            return describe(wire);
                        },
                        text -> text.contains("Stable"));
    }

    private static String describe(GroupWire wire) throws IOException {
        var request = new ConsumerGroupDescribeRequestData().setGroupIds(List.of(wire.group()));
        var group = wire.client()
                .call(request, new ConsumerGroupDescribeResponseData(), 1)
                .groups()
                .get(0);
        List<String> members = group.members().stream()
                .map(each -> "%s %s of type %d wants %s and holds %s, which is its target: %s"
                        .formatted(
                                each.memberId(),
                                each.instanceId(),
                                each.memberType(),
                                each.subscribedTopicNames(),
                                each.assignment().topicPartitions().stream()
                                        .map(topic -> topic.topicName() + " "
                                                + topic.partitions().size())
                                        .toList(),
                                each.assignment().equals(each.targetAssignment())))
                .sorted()
                .toList();
        return String.join(
                "; ", Errors.forCode(group.errorCode()).name(), group.groupState(), group.assignorName(), "" + members);
    }

    /** It takes each assignment at once, and says so in its next heartbeat. */
    private static final class RawMember {
        final GroupWire wire;
        private final String id;
        private final @Nullable String instance;
        private final String topic;
        int epoch;
        List<TopicPartitions> held = List.of();

        RawMember(GroupWire wire, String id, @Nullable String instance, String topic) {
            this.wire = wire;
            this.id = id;
            this.instance = instance;
            this.topic = topic;
        }

        Member member() {
            return new Member(id, instance, epoch);
        }

        Errors join(Consumer<ConsumerGroupHeartbeatRequestData> edit) throws IOException {
            var join = beatIn(0).setRebalanceTimeoutMs(60_000).setSubscribedTopicNames(List.of(topic));
            edit.accept(join);
            return send(join);
        }

        /** Returns how many partitions it may read. */
        int beat() throws IOException {
            Errors error = send(beatIn(epoch));
            if (error != Errors.NONE) {
                throw error.exception();
            }
            return held.stream().mapToInt(each -> each.partitions().size()).sum();
        }

        void beatUntilItHolds(int partitions) throws IOException {
            await().atMost(Stock.TIMEOUT).until(() -> beat() == partitions);
            beat();
        }

        ConsumerGroupHeartbeatRequestData beatIn(int claimed) {
            return new ConsumerGroupHeartbeatRequestData()
                    .setGroupId(wire.group())
                    .setMemberId(id)
                    .setInstanceId(instance)
                    .setMemberEpoch(claimed)
                    .setTopicPartitions(held);
        }

        Errors send(ConsumerGroupHeartbeatRequestData request) throws IOException {
            var response = wire.client().call(request, new ConsumerGroupHeartbeatResponseData(), 1);
            if (response.errorCode() == Errors.NONE.code() && request.memberEpoch() >= 0) {
                epoch = response.memberEpoch();
                if (response.assignment() != null) {
                    held = response.assignment().topicPartitions().stream()
                            .map(each -> new TopicPartitions()
                                    .setTopicId(each.topicId())
                                    .setPartitions(each.partitions()))
                            .toList();
                }
            }
            return Errors.forCode(response.errorCode());
        }
    }
}
