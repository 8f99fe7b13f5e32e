package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupRequest.Sender;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Consumer groups while the ring changes under them. {@link GroupHistory} checks every answer. */
class GroupSimulationTest {
    /** Faults may cut a member off for the whole run, and then a rebalance would be right. */
    private static final int LONG_SESSION_MS = 600_000;

    private record Members(Cluster cluster, GroupHistory history, List<GroupConsumer> all) {
        static Members join(Cluster cluster, String group, int sessionTimeoutMs) {
            GroupHistory history = new GroupHistory(cluster.world);
            return new Members(
                    cluster,
                    history,
                    Stream.generate(() -> new GroupConsumer(cluster, group, history, sessionTimeoutMs))
                            .limit(3)
                            .toList());
        }

        void awaitWork() {
            int[] fetches = all.stream().mapToInt(GroupConsumer::fetches).toArray();
            int acknowledged = history.acknowledged();
            cluster.await(
                    "every member has its share, and offsets are committed and fetched",
                    () -> history.acknowledged() > acknowledged
                            && IntStream.range(0, fetches.length)
                                    .allMatch(i -> all.get(i).isAssignedIn(history.generation())
                                            && all.get(i).fetches() > fetches[i]),
                    2 * Cluster.RECOVERY_BOUND);
        }

        void sendOldCopies(String group) {
            OldGroupRequests copies = new OldGroupRequests(cluster, group, history);
            all.forEach(member -> member.tap(copies::keep));
        }

        int joins() {
            return all.stream().mapToInt(GroupConsumer::joins).sum();
        }
    }

    @Test
    void noFaultRebalancesASteadyGroupOrLosesACommitOrLetsAFencedMemberCommit() throws IOException {
        Seeds.runAll(
                600, "mvn -pl core test -Dtest=GroupSimulationTest#noFault*", (seed, trace) -> run(seed, trace, false));
    }

    @Test
    void oldCopiesOfRequestsDoNoneOfThatEither() throws IOException {
        Seeds.runAll(
                150,
                "mvn -pl core test -Dtest=GroupSimulationTest#oldCopies*",
                (seed, trace) -> run(seed, trace, true));
    }

    private static void run(long seed, @Nullable Consumer<String> trace, boolean withOldCopies) {
        World world = new World(seed, trace);
        Cluster cluster = new Cluster(world, ClusterShape.draw(world));
        cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
        Members steady = Members.join(cluster, "steady" + seed, LONG_SESSION_MS);
        Members changing = Members.join(cluster, "changing" + seed, GroupConsumer.SESSION_TIMEOUT_MS);
        if (withOldCopies) {
            steady.sendOldCopies("steady" + seed);
            changing.sendOldCopies("changing" + seed);
        }
        steady.awaitWork();
        int joins = steady.joins();

        changing.all().forEach(member -> member.setChangeChance(0.03));
        cluster.traffic.touchAll();
        cluster.traffic.start(world.between(10 * MS, 2 * SECOND), 0);
        Operator operator = new Operator(cluster, cluster.traffic.topics(), world.between(100 * MS, SECOND));
        cluster.wire.setWeather(BackgroundFaults.draw(world));
        cluster.nemesis.start(world.between(150 * MS, 1500 * MS));
        world.runFor(world.between(4 * SECOND, 20 * SECOND));

        operator.stop();
        changing.all().forEach(member -> member.setChangeChance(0));
        cluster.heal();
        cluster.settleAndReadBack();
        steady.awaitWork();
        cluster.restartEverything();
        steady.awaitWork();
        changing.awaitWork();
        world.require(steady.joins() == joins, () -> "the steady group rebalanced");
    }

    @Test
    void aGroupWithShortSessionsMovesAndFailsOverWithoutARebalanceAndStillNoticesADeath() {
        Scenario.busy(s -> {
            Members members = Members.join(s.cluster, "billing", GroupConsumer.SESSION_TIMEOUT_MS);
            members.awaitWork();
            int joins = members.joins();
            s.world.runFor(15 * SECOND);

            Partition first = partitionOf(s, "billing");
            s.start(new OperatorRequest.Move(
                    first.id(), List.of(), new Split.Terms(0, false, -1, "operator", ""), false));
            s.awaitRest();
            assertThat(partitionOf(s, "billing").owner()).isNotEqualTo(first.owner());
            members.awaitWork();
            s.cluster.hostOf(partitionOf(s, "billing").owner()).pause();
            s.world.runFor(15 * SECOND);
            members.awaitWork();
            assertThat(members.joins()).isEqualTo(joins);

            int generation = members.history().generation();
            members.all().get(0).stop();
            s.cluster.hostOf(partitionOf(s, "billing").owner()).crash();
            s.await(
                    "the heir removes the silent member",
                    () -> members.history().generation() > generation);
            members.all().forEach(GroupConsumer::stop);
        });
    }

    @Test
    void theLargestGroupsFitInLogEntriesAndStayWhole() {
        Scenario.idle(s -> {
            Map<String, Integer> sizes = new TreeMap<>();
            HashRange range = partitionOf(s, "large0").range();
            IntStream.iterate(0, i -> i + 1)
                    .mapToObj(i -> "large" + i)
                    .filter(id -> range.contains(GroupIds.hash(id)))
                    .limit(2)
                    .forEach(id -> sizes.put(id, fill(s, id)));
            s.world.runFor(2 * ClusterShape.CHECKPOINT_AGE.toNanos());
            s.start(new OperatorRequest.Move(
                    partitionOf(s, "large0").id(), List.of(), new Split.Terms(0, false, -1, "operator", ""), false));
            s.awaitRest();
            s.cluster.hostOf(partitionOf(s, "large0").owner()).crash();
            s.world.runFor(5 * SECOND);
            s.awaitRest();
            sizes.forEach((id, size) -> assertThat(
                            ask(s, new GroupRequest.FetchOffsets(id, null)).offsets())
                    .hasSize(size)
                    .hasSizeGreaterThan(500));
        });
    }

    @Test
    void watchingAGroupIsNoLoad() {
        Scenario.idle(s -> {
            assertThat(loadOfRepeating(s, new GroupRequest.WatchOffsets("watched")))
                    .isZero();
            assertThat(loadOfRepeating(s, new GroupRequest.FetchOffsets("watched", null)))
                    .isPositive();
        });
    }

    private static double loadOfRepeating(Scenario s, GroupRequest<?> request) {
        for (int i = 0; i < 30; i++) {
            ask(s, request);
            s.world.runFor(SECOND / 10);
        }
        return s.cluster.leader().overview().loads().values().stream()
                .mapToDouble(partition -> partition.load().total())
                .sum();
    }

    /** Commits until the group is full, and returns how many offsets it took. */
    private static int fill(Scenario s, String group) {
        int stored = 0;
        for (int batch = 512; batch > 0; batch /= 2) {
            Map<OffsetKey, CommittedOffset> offsets = new HashMap<>();
            IntStream.range(stored, stored + batch)
                    .forEach(i -> offsets.put(new OffsetKey("t", i), new CommittedOffset(i, -1, "m".repeat(4096))));
            GroupError error = ask(s, new GroupRequest.CommitOffsets(group, Sender.NO_MEMBER, offsets));
            assertThat(error).isIn(GroupError.NONE, GroupError.INVALID_COMMIT_OFFSET_SIZE);
            stored += error == GroupError.NONE ? batch : 0;
        }
        assertThat(stored).isLessThan(1023);
        return stored;
    }

    private static <R> R ask(Scenario s, GroupRequest<R> request) {
        return s.awaitAnswer(answer ->
                s.cluster.hostOf(partitionOf(s, request.groupId()).owner()).coordinate(request, () -> {}, answer));
    }

    private static Partition partitionOf(Scenario s, String group) {
        return s.table().partitionOf(GroupIds.hash(group));
    }
}
