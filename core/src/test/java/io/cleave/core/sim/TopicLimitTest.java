package io.cleave.core.sim;

import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.node.state.Broker;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicMemory;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Five nodes with six partitions each, and memory for about 390 topics besides the reserve. */
class TopicLimitTest {
    static final ClusterShape SMALL = new ClusterShape(
            5,
            5,
            1,
            30,
            100,
            Duration.ZERO,
            ClusterShape.plain().limits().withMemory(new TopicMemory(200_000)),
            ClusterShape.plain().patience());

    static final int MOST_PRODUCERS = 1 << 17;

    private static final Pattern REPLAY = Pattern.compile(".* the log of (\\S+): .* keeping (\\d+) topics");

    @Test
    void aFullNodeRefusesNewTopicsAndServesTheOthers() {
        Scenario.idle(SMALL, s -> {
            NodeHost node = s.ownerOf(s.cluster.traffic.topics().get(0));
            List<String> created = fill(s, node);
            String another = namesOf(s, node, "another/").findFirst().orElseThrow();

            assertThat(created).hasSizeBetween(340, 390);
            assertThat(s.append(node, another)).isEqualTo(Outcome.TOO_MANY_TOPICS);
            assertThat(s.manage(node, TopicAction.CHECK, another)).isEqualTo(Outcome.NO_SUCH_TOPIC);
            assertThat(s.append(node, created.get(0))).isEqualTo(Outcome.OK);

            created.subList(1, 5).forEach(topic -> s.delete(node, topic));
            assertThat(s.append(node, another)).isEqualTo(Outcome.OK);
        });
    }

    @Test
    void aFloodOfGroupsIsRefusedWhileThereIsStillRoomForTopics() {
        Scenario.idle(SMALL, s -> {
            NodeHost node = s.ownerOf(s.cluster.traffic.topics().get(0));
            List<String> groups = IntStream.iterate(0, i -> i + 1)
                    .mapToObj(i -> "group" + i)
                    .filter(id -> s.cluster
                            .hostOf(s.table().partitionOf(GroupIds.hash(id)).owner())
                            .equals(node))
                    .limit(100)
                    .toList();

            assertThat(groups.stream().map(group -> commit(s, node, group, 1)).distinct())
                    .containsExactly(GroupError.NONE, GroupError.INVALID_COMMIT_OFFSET_SIZE);
            assertThat(commit(s, node, groups.get(0), 2)).isEqualTo(GroupError.NONE);
            assertThat(fill(s, node)).hasSizeGreaterThan(110);
        });
    }

    private static GroupError commit(Scenario s, NodeHost node, String group, long offset) {
        var offsets = Map.of(new OffsetKey("t", 0), new CommittedOffset(offset, -1, ""));
        var commit = new GroupRequest.CommitOffsets(group, GroupRequest.Sender.NO_MEMBER, offsets);
        return s.awaitAnswer(answer -> node.coordinate(commit, () -> {}, answer));
    }

    @Test
    void theHeirsOfAFullNodeEachHoldOnlyTheirShare() {
        Scenario.idle(SMALL, s -> {
            List<String> created = new ArrayList<>();
            s.cluster.nodes.forEach(node -> created.addAll(fill(s, node)));
            s.world.runFor(3 * SECOND);
            NodeHost victim = s.ownerOf(created.get(0));
            Incarnation dead = s.partitionOf(created.get(0)).owner();
            List<String> estate = Stream.concat(created.stream(), s.cluster.traffic.topics().stream())
                    .filter(topic -> s.ownerOf(topic).equals(victim))
                    .toList();

            victim.crash();
            s.await(
                    "the heirs have adopted",
                    () -> s.table().isBuried(dead)
                            && estate.stream()
                                    .allMatch(topic -> s.partitionOf(topic).isSettled()));

            assertThat(estate.stream().map(s::ownerOf).distinct()).hasSize(3);
            for (NodeHost node : s.cluster.nodes) {
                List<String> share = estate.stream()
                        .filter(topic -> s.ownerOf(topic).equals(node))
                        .toList();
                assertThat(mostKeptBy(node, dead)).isEqualTo(share.size());
                share.forEach(topic ->
                        assertThat(s.manage(node, TopicAction.CHECK, topic)).isEqualTo(Outcome.OK));
            }
        });
    }

    @Test
    void anHeirThatWasGivenTooMuchByAGuessHoldsWhatFitsAndTheRestWaitsForRoom() {
        ClusterShape unnoted = new ClusterShape(
                3,
                3,
                1,
                3,
                3,
                Duration.ZERO,
                SMALL.limits(),
                new CoordinatorSettings(Duration.ofSeconds(1), Duration.ofSeconds(2), Duration.ofSeconds(5), 3),
                FormatLevel.FIRST);
        Scenario.idle(unnoted, s -> {
            String heavy = "shared";
            NodeHost victim = s.ownerOf(heavy);
            s.cluster.nodes.stream()
                    .filter(node -> !node.equals(victim))
                    .forEach(node -> s.manageAll(
                            node,
                            TopicAction.CREATE,
                            namesOf(s, node, "filler/").limit(220).toList()));
            s.manage(victim, TopicAction.CREATE, heavy);
            String group = GroupMemoryTest.groupsAt(s, victim, "readers", 1).get(0);
            GroupMemoryTest.commit(s, victim, group, 0, 1, "");
            // Producers may grow beyond the limit, and so may a commit that has a known partition.
            s.appendAll(
                    victim,
                    fill(s, victim).stream()
                            .flatMap(topic -> IntStream.range(0, 4)
                                    .mapToObj(producer -> new Batch(0, topic, producer, 0, 1, 0).attempt(0)))
                            .toList());
            GroupMemoryTest.commit(s, victim, group, 0, 281, "");
            s.world.runFor(4 * SECOND);

            victim.crash();
            s.cluster.leader().crash();
            s.cluster.leader().start();
            s.await("it has an heir", () -> !s.ownerOf(heavy).equals(victim));
            NodeHost heir = s.ownerOf(heavy);
            Incarnation first = s.partitionOf(heavy).owner();
            s.world.runFor(60 * SECOND);

            assertThat(s.partitionOf(heavy).isSettled()).isFalse();
            assertThat(heir.logged).anyMatch(line -> line.contains("has no memory for partition"));
            assertThat(s.table().isLive(first)).isTrue();

            victim.start();
            s.await("its own node has it back", () -> s.ownerOf(heavy).equals(victim) && s.cluster.isAtRest());
            assertThat(s.manage(victim, TopicAction.CHECK, heavy)).isEqualTo(Outcome.OK);
        });
    }

    @Test
    void newProducersCannotFillTheHeapEither() {
        Scenario.idle(SMALL, s -> {
            String topic = "shared";

            List<Outcome> outcomes = ProducerMemoryTest.startFleets(s, topic, 0, 3000);

            // The limit has room for 780, less what the other topics take. The reserve isn't for them.
            assertThat(outcomes.get(500)).isEqualTo(Outcome.OK);
            assertThat(outcomes.subList(780, 3000)).containsOnly(Outcome.TOO_MANY_PRODUCERS);
        });
    }

    /**
     * The limit only tells a few looks at the crowd, which take seconds, from one for each batch, which take minutes. It is on
     * this thread's work, since the simulations beside it compete for the cores. The timeout only ends a hang.
     */
    @Test
    @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aCrowdOfProducersIsNotSearchedAgainForEachRefusedBatch() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long workedBefore = threads.getCurrentThreadCpuTime();
        Runnable checkWork = () -> assertThat(Duration.ofNanos(threads.getCurrentThreadCpuTime() - workedBefore))
                .isPositive()
                .isLessThan(Duration.ofSeconds(60));
        Scenario.idle(ClusterShape.plain(), s -> {
            NodeHost node = s.ownerOf("shared");
            List<Append> crowd = IntStream.range(0, MOST_PRODUCERS)
                    .mapToObj(producer -> new Batch(0, "shared", producer, 0, 1, 0).attempt(0))
                    .toList();
            s.<List<Appended>>awaitAnswer(answer -> node.call(broker -> broker.append(Broker.NO_RING, crowd, answer)));
            List<Append> flood =
                    Collections.nCopies(100_000, new Batch(0, "shared", MOST_PRODUCERS, 0, 1, 0).attempt(0));

            for (int request = 0; request < 50; request++) {
                List<Appended> answers =
                        s.awaitAnswer(answer -> node.call(broker -> broker.append(Broker.NO_RING, flood, answer)));
                assertThat(Set.copyOf(answers)).containsExactly(Appended.without(Outcome.TOO_MANY_PRODUCERS));
                checkWork.run();
            }
        });
        checkWork.run();
    }

    /** Returns the topics that there was room for. */
    static List<String> fill(Scenario s, NodeHost node) {
        List<String> names = namesOf(s, node, "filler/").limit(800).toList();
        List<Outcome> outcomes = s.manageAll(node, TopicAction.CREATE, names);
        assertThat(outcomes).containsOnly(Outcome.OK, Outcome.TOO_MANY_TOPICS);
        return names.subList(0, outcomes.indexOf(Outcome.TOO_MANY_TOPICS));
    }

    private static Stream<String> namesOf(Scenario s, NodeHost node, String prefix) {
        return Stream.iterate(0, i -> i + 1)
                .map(i -> prefix + i)
                .filter(topic -> s.ownerOf(topic).equals(node));
    }

    private static int mostKeptBy(NodeHost heir, Incarnation dead) {
        return heir.logged.stream()
                .map(REPLAY::matcher)
                .filter(Matcher::matches)
                .filter(line -> line.group(1).equals(dead.toString()))
                .mapToInt(line -> Integer.parseInt(line.group(2)))
                .max()
                .orElse(0);
    }
}
