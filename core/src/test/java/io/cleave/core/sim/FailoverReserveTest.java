package io.cleave.core.sim;

import static io.cleave.core.sim.GroupMemoryTest.commit;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.group.GroupError;
import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.table.Incarnation;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** However the topics and groups of three full nodes have grown, two of them can inherit all that the third has. */
class FailoverReserveTest {
    private record Contents(NodeHost node, List<String> topics, String group) {}

    private final List<Contents> contents = new ArrayList<>();

    @Test
    void aFailoverFindsRoomAfterTheTopicsOfFullNodesHaveGrownLongHistories() {
        play(1, 3, s -> {
            for (Contents each : contents) {
                for (int round = 0; round < 255; round++) {
                    List<Append> batches = each.topics.stream()
                            .map(topic -> new Batch(0, topic, Append.NO_PRODUCER, -1, 1, 0).attempt(0))
                            .toList();
                    assertThat(s.appendAll(each.node, batches)).allMatch(answer -> answer.outcome() == Outcome.OK);
                }
            }

            failOver(s, Runnable::run);
        });
    }

    @Test
    void andAfterEachWasOfferedFourProducers() {
        play(8, 3, s -> {
            for (Contents each : contents) {
                List<Outcome> outcomes = offerProducers(s, each, 0, 4);

                assertThat(outcomes.subList(0, 2 * each.topics.size())).containsOnly(Outcome.OK);
                assertThat(outcomes).isSubsetOf(Outcome.OK, Outcome.TOO_MANY_PRODUCERS);
                assertThat(write(s, each.node, each.topics, 1, 1))
                        .as("known producers")
                        .containsOnly(Outcome.OK);
            }

            failOver(s, Runnable::run);
        });
    }

    @Test
    void andAfterTheirGroupsWereOfferedMoreOffsets() {
        play(8, 3, s -> {
            for (Contents each : contents) {
                GroupError atOnce = commit(s, each.node, each.group, 1000, 300, "");
                List<GroupError> singly = IntStream.range(1, 300)
                        .mapToObj(partition -> commit(s, each.node, each.group, partition, 1, ""))
                        .toList();

                assertThat(atOnce).isEqualTo(GroupError.COORDINATOR_NOT_AVAILABLE);
                assertThat(singly.stream().distinct())
                        .containsExactly(GroupError.NONE, GroupError.COORDINATOR_NOT_AVAILABLE);
                assertThat(each.node.logged).anyMatch(line -> line.contains("reserve for failovers"));
                assertThat(commit(s, each.node, each.group, 0, 50, "known")).isEqualTo(GroupError.NONE);
            }

            failOver(s, Runnable::run);
        });
    }

    @Test
    void butNotAfterCommitsOfKnownAndNewPartitionsTogether() {
        play(8, 3, s -> {
            contents.forEach(each ->
                    assertThat(commit(s, each.node, each.group, 0, 200, "")).isEqualTo(GroupError.NONE));

            failOver(s, check -> KnownBug.stillShows("kb21-holes-in-the-reserve", check::run));
        });
    }

    @Test
    void norIfAGrownNodeHasOnlyOnePartition() {
        play(1, 3, s -> {
            contents.forEach(each -> offerProducers(s, each, 0, 4));

            failOver(s, check -> KnownBug.stillShows("kb21-holes-in-the-reserve", check::run));
        });
    }

    @Test
    void aRestartGivesNoMoreRoomButADeletionDoes() {
        play(1, 0, s -> {
            Contents full = contents.get(0);
            contents.forEach(each -> offerProducers(s, each, 0, 4));
            s.world.runFor(3 * SECOND);
            Incarnation first = s.partitionOf(full.topics.get(0)).owner();

            full.node.crash();
            full.node.start();
            s.await("it has restarted", () -> s.table().isBuried(first) && s.cluster.isAtRest());

            assertThat(s.ownerOf(full.topics.get(0))).isEqualTo(full.node);
            assertThat(offerProducers(s, full, 4, 5)).containsOnly(Outcome.TOO_MANY_PRODUCERS);
            full.topics.subList(1, 5).forEach(topic -> s.delete(full.node, topic));
            assertThat(write(s, full.node, full.topics.subList(0, 1), 4, 0)).containsExactly(Outcome.OK);
        });
    }

    @Test
    void anHeirHasRoomForTheWritersThatRestart() {
        play(8, 0, s -> {
            contents.forEach(each -> offerProducers(s, each, 0, 1));
            List<String> estate = contents.get(0).topics;

            ProducerMemoryTest.loseOwnerOf(s, estate.get(0));

            for (String topic : estate) {
                assertThat(write(s, s.ownerOf(topic), List.of(topic), 1, 0)).containsExactly(Outcome.OK);
            }
        });
    }

    /** @param shortBy so many of each node's topics are deleted again */
    private void play(int partitionsEach, int shortBy, Consumer<Scenario> script) {
        ClusterShape small = TopicLimitTest.SMALL;
        Scenario.idle(
                new ClusterShape(3, 3, 1, 3 * partitionsEach, 3, Duration.ZERO, small.limits(), small.patience()),
                s -> {
                    contents.clear();
                    for (NodeHost node : s.cluster.nodes) {
                        String group =
                                GroupMemoryTest.groupsAt(s, node, "readers", 1).get(0);
                        assertThat(commit(s, node, group, 0, 1, "")).isEqualTo(GroupError.NONE);
                        List<String> filled = TopicLimitTest.fill(s, node);
                        filled.subList(0, shortBy).forEach(topic -> s.delete(node, topic));
                        contents.add(new Contents(node, filled.subList(shortBy, filled.size()), group));
                    }
                    script.accept(s);
                });
    }

    private void failOver(Scenario s, Consumer<Runnable> judge) {
        s.world.runFor(3 * SECOND);
        String topic = contents.get(0).topics.get(0);
        Incarnation dead = s.partitionOf(topic).owner();

        s.cluster.hostOf(dead).crash();
        s.world.runFor(20 * SECOND);

        judge.accept(() -> assertThat(s.table().partitions())
                .allMatch(
                        partition -> partition.isSettled() && !partition.owner().equals(dead)));
        s.cluster.hostOf(dead).start();
        s.awaitRest();
    }

    private static List<Outcome> offerProducers(Scenario s, Contents to, int first, int end) {
        return IntStream.range(first, end)
                .boxed()
                .flatMap(producer -> write(s, to.node, to.topics, producer, 0).stream())
                .toList();
    }

    private static List<Outcome> write(Scenario s, NodeHost node, List<String> topics, int producer, int sequence) {
        List<Append> batches = topics.stream()
                .map(topic -> new Batch(0, topic, producer, sequence, 1, 0).attempt(0))
                .toList();
        return s.appendAll(node, batches).stream().map(Appended::outcome).toList();
    }
}
