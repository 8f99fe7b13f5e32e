package io.cleave.core.sim;

import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.access.Quota;
import io.cleave.core.access.Right;
import io.cleave.core.access.Scope;
import io.cleave.core.access.Token;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.group.Bytes;
import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.GroupBroker;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupMember;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupResponse.Joined;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.group.Subscriptions;
import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.ClientConnection;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.TransactionalIds;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicMemory;
import io.cleave.core.transaction.ProducerEpoch;
import io.cleave.core.transaction.TransactionError;
import io.cleave.core.transaction.TransactionRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One tenant's groups must leave a node's memory for the groups and topics of others. */
class GroupMemoryTest {
    private static final int CAPACITY_BYTES = 200_000;
    private static final ClusterShape SMALL = new ClusterShape(
            5,
            5,
            1,
            30,
            100,
            Duration.ZERO,
            ClusterShape.plain().limits().withMemory(new TopicMemory(CAPACITY_BYTES)),
            ClusterShape.plain().patience());

    private static final String TOPIC = "newcomer";

    @Test
    void aTenantsNewGroupsLeaveRoomForAnothers() {
        Scenario.idle(SMALL, s -> {
            NodeHost node = addTenants(s);

            assertThat(groupsAt(s, node, "a.", 100).stream().map(group -> commit(s, node, group, 0, 1, "")))
                    .contains(GroupError.NONE, GroupError.INVALID_COMMIT_OFFSET_SIZE);

            assertThat(groupsAt(s, node, "b.", 5))
                    .allMatch(group -> commit(s, node, group, 0, 1, "") == GroupError.NONE);
        });
    }

    @Test
    void aTenantsTransactionalIdsLeaveRoomForAnothersIdsGroupsAndTopics() {
        Scenario.idle(SMALL, s -> {
            NodeHost node = addTenants(s);
            assertThat(namesAt(s, node, "a.", 100, TransactionalIds::hash).stream()
                            .map(id -> init(s, node, id)))
                    .contains(TransactionError.NONE, TransactionError.COORDINATOR_NOT_AVAILABLE);
            s.world.runFor(SECOND);

            assertThat(namesAt(s, node, "b.", 3, TransactionalIds::hash))
                    .allMatch(id -> init(s, node, id) == TransactionError.NONE);
            assertThat(commit(s, node, groupsAt(s, node, "b.", 1).get(0), 0, 1, ""))
                    .isEqualTo(GroupError.NONE);
            assertThat(s.append(node, TOPIC)).isEqualTo(Outcome.OK);
        });
    }

    @Test
    void noTransactionalIdIsStoredBelowItsFormatLevel() {
        Scenario.idle(SMALL.foundedAt(FormatLevel.THIRD), s -> {
            NodeHost node = s.ownerOf(TOPIC);
            assertThat(init(
                            s,
                            node,
                            namesAt(s, node, "any", 1, TransactionalIds::hash).get(0)))
                    .isEqualTo(TransactionError.CLUSTER_AUTHORIZATION_FAILED);
        });
    }

    @Test
    void aTenantsGrowingGroupLeavesRoomForAnothersGroupsAndTopics() {
        Scenario.idle(SMALL, s -> {
            NodeHost node = addTenants(s);
            String greedy = groupsAt(s, node, "a.", 1).get(0);

            IntStream.range(0, 100).forEach(round -> commit(s, node, greedy, 10 * round, 10, ""));
            s.world.runFor(SECOND);

            assertThat(s.append(node, TOPIC)).isEqualTo(Outcome.OK);
            assertThat(commit(s, node, groupsAt(s, node, "b.", 1).get(0), 0, 1, ""))
                    .isEqualTo(GroupError.NONE);
            assertThat(commit(s, node, greedy, 0, 10, "short")).isEqualTo(GroupError.NONE);
        });
    }

    @Test
    void refusedRequestsAboutMissingGroupsLeaveRoomForTopics() {
        Scenario.idle(SMALL, s -> {
            NodeHost node = s.ownerOf(TOPIC);
            List<String> missing = groupsAt(s, node, "missing", 20);
            deleteMissingOffsets(s, missing, 30_000);
            assertThat(s.append(node, s.spareTopicIn(s.partitionOf(TOPIC).range())))
                    .isEqualTo(Outcome.OK);
            for (int client = 0; client < 150; client++) {
                deleteMissingOffsets(s, missing, 1);
            }

            assertThat(s.append(node, TOPIC)).isEqualTo(Outcome.OK);
        });
    }

    @Test
    void requestsThatChangeNothingInTheirGroupsLeaveRoomForTopics() {
        Scenario.idle(SMALL, s -> {
            NodeHost node = s.ownerOf(TOPIC);
            List<String> groups = groupsAt(s, node, "small", 20);
            groups.forEach(group -> commit(s, node, group, 0, 1, ""));
            deleteMissingOffsets(s, groups, 1000);

            assertThat(s.append(node, TOPIC)).isEqualTo(Outcome.OK);
        });
    }

    private static void deleteMissingOffsets(Scenario s, List<String> groups, int partitions) {
        List<OffsetKey> keys = IntStream.range(0, partitions)
                .mapToObj(i -> new OffsetKey("missing", i))
                .toList();
        new StockScript(s)
                .changeAll(
                        groups.stream()
                                .map(group -> new GroupRequest.DeleteOffsets(group, keys))
                                .toList(),
                        List.of());
    }

    @Test
    void longerMetadataNeedsMemoryToo() {
        Scenario.idle(SMALL, s -> {
            NodeHost node = s.ownerOf(TOPIC);
            String group = groupsAt(s, node, "any", 1).get(0);
            commit(s, node, group, 0, 200, "");

            long stored = IntStream.range(0, 200)
                    .filter(partition -> commit(s, node, group, partition, 1, "m".repeat(4000)) == GroupError.NONE)
                    .count();

            assertThat(stored * 4000).isBetween(4000L, CAPACITY_BYTES / 2L);
        });
    }

    @Test
    void aTenantsJoinsLeaveRoomForAnothers() {
        Scenario.idle(SMALL, s -> {
            NodeHost node = addTenants(s);
            String greedy = groupsAt(s, node, "a.", 1).get(0);

            assertThat(IntStream.range(0, 100).mapToObj(i -> askForId(s, node, greedy)))
                    .contains(GroupError.MEMBER_ID_REQUIRED, GroupError.GROUP_MAX_SIZE_REACHED);

            assertThat(askForId(s, node, groupsAt(s, node, "b.", 1).get(0))).isEqualTo(GroupError.MEMBER_ID_REQUIRED);
        });
    }

    @Test
    void aCommitSaysHowMuchItHasWrittenSoThatItsTenantCanBeCharged() {
        Scenario.idle(SMALL, s -> {
            NodeHost node = s.ownerOf(TOPIC);
            String group = groupsAt(s, node, "any", 1).get(0);

            assertThat(writtenByCommit(s, node, group, 1)).as("a new group").isBetween(1000, 1200);
            assertThat(writtenByCommit(s, node, group, 2)).isBetween(1000, 1100);
            assertThat(writtenByCommit(s, node, group, 2)).as("no change").isZero();
        });
    }

    private static int writtenByCommit(Scenario s, NodeHost node, String group, long offset) {
        var commit = new GroupRequest.CommitOffsets(
                group,
                GroupRequest.Sender.NO_MEMBER,
                Map.of(new OffsetKey("t", 0), new CommittedOffset(offset, -1, "m".repeat(1000))));
        AtomicInteger written = new AtomicInteger();
        GroupError error = s.awaitAnswer(answer ->
                node.call(broker -> ((GroupBroker) broker).coordinate(0, commit, written::addAndGet, answer)));
        assertThat(error).isEqualTo(GroupError.NONE);
        return written.get();
    }

    static NodeHost addTenants(Scenario s) {
        for (String name : List.of("a", "b")) {
            s.ask(new OperatorRequest.AddToken(
                    new Token(name, Right.CLIENT, name.repeat(64), Scope.under(name + "."), Quota.NONE, false, false),
                    "ada"));
        }
        s.world.runFor(SECOND);
        return s.ownerOf(TOPIC);
    }

    static List<String> groupsAt(Scenario s, NodeHost node, String prefix, int count) {
        return namesAt(s, node, prefix, count, GroupIds::hash);
    }

    private static List<String> namesAt(
            Scenario s, NodeHost node, String prefix, int count, ToLongFunction<String> hash) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> prefix + i)
                .filter(id -> s.cluster
                        .hostOf(s.table().partitionOf(hash.applyAsLong(id)).owner())
                        .equals(node))
                .limit(count)
                .toList();
    }

    static GroupError commit(Scenario s, NodeHost node, String group, int first, int count, String metadata) {
        Map<OffsetKey, CommittedOffset> offsets = new HashMap<>();
        IntStream.range(first, first + count)
                .forEach(partition -> offsets.put(new OffsetKey("t", partition), new CommittedOffset(1, -1, metadata)));
        var commit = new GroupRequest.CommitOffsets(group, GroupRequest.Sender.NO_MEMBER, offsets);
        return s.awaitAnswer(answer -> node.coordinate(commit, () -> {}, answer));
    }

    private static TransactionError init(Scenario s, NodeHost node, String id) {
        var request = new TransactionRequest.Init(id, ProducerEpoch.NONE, 60_000);
        Attempt attempt = Attempt.arrivingAt(node.nanos(), ClientConnection.NOBODY);
        return s.<TransactionRequest.Answer>awaitAnswer(answer ->
                        node.call(broker -> node.transactors().transact(0, request, attempt, bytes -> {}, answer)))
                .error();
    }

    private static GroupError askForId(Scenario s, NodeHost node, String group) {
        var join = new GroupRequest.Join(
                group,
                GroupRequest.Sender.NO_MEMBER,
                new GroupMember.Client("client", "", 600_000, 600_000),
                "consumer",
                Subscriptions.of(Map.of("range", Bytes.wrap(new byte[10]))),
                true,
                true);
        return s.<Joined>awaitAnswer(answer -> node.coordinate(join, () -> {}, answer))
                .error();
    }
}
