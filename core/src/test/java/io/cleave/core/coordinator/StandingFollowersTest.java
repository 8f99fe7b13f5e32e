package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.metrics.Strain;
import io.cleave.core.metrics.Timings;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Child;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Split;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each node has one partition and a machine of its own, and a log is followed from twice the usual topics on. */
class StandingFollowersTest {
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5, 6, 7})
    void everyLargeNodeOfAnEvenClusterHasAFollower(int nodes) {
        ScriptedCluster stage = clusterOf(nodes);
        stage.heatOf = partition -> 20_000;
        // They grow one after another, so the first ones follow each other.
        for (long partition = 0; partition < nodes; partition++) {
            stage.growth.put(partition, 4L);
            stage.run(4000);
        }
        assertThat(stage.nodes)
                .allMatch(node -> followersOf(stage, node.info.id()).size() == 1);
    }

    @Test
    void aLargeBusyNodeKeepsThreeThroughAStallAndIsSplitToThem() {
        ScriptedCluster stage = withALargeBusyNode();
        int writer = stage.partition(0).owner().node();
        List<Integer> followers = followersOf(stage, writer);
        assertThat(followers).hasSize(3);

        stage.heat.put(0L, 0.0);
        stage.run(2000);
        assertThat(followersOf(stage, writer)).isEqualTo(followers);

        stage.heat.put(0L, 40_000.0);
        stage.run(200);
        Split split = stage.granted(ScriptedCluster.divide(0, 4, ScriptedCluster.PLAIN));
        assertThat(split.moving().stream().map(Child::destination).map(Incarnation::node))
                .containsExactlyInAnyOrderElementsOf(followers);
    }

    @Test
    void aFirstFollowerGoesBeforeAnotherNodesThird() {
        ScriptedCluster stage = withALargeBusyNode();
        LongStream.range(0, 7).forEach(partition -> stage.growth.put(partition, 4L));
        stage.run(10_000);
        assertThat(stage.nodes)
                .allMatch(node -> followersOf(stage, node.info.id()).size() == 1);
    }

    @Test
    void aNodesFollowersAreOnThreeMachinesEvenIfOneMachineIsIdle() {
        List<ScriptedCluster.Actor> founders = IntStream.range(0, 20)
                .mapToObj(id -> new ScriptedCluster.Actor(id, Address.ANY_DISK, "m" + id % 5))
                .toList();
        ScriptedCluster stage = new ScriptedCluster(
                founders, 20, FormatLevel.newest(), usual -> usual.followingFrom((int) (2 * ScriptedCluster.TOPICS)));
        long busy = stage.ownedBy(0).get(0).id();
        stage.growth.put(busy, 4L);
        stage.heatOf = each -> each.id() == busy ? 40_000 : each.owner().node() % 5 == 1 ? 0 : 500;
        stage.run(20_000);

        assertThat(followersOf(stage, 0).stream().map(node -> node % 5).distinct())
                .hasSize(3);
    }

    @Test
    void aNodeBeginsToFollowOnlyOnceItHasWorkedOffItsBacklog() {
        ScriptedCluster stage = clusterOf(2);
        int writer = stage.partition(0).owner().node();
        ScriptedCluster.Actor other = stage.nodes.get(1 - writer);
        other.timings = new Timings(Timings.UNKNOWN.stages(), List.of(), List.of(), new Strain(100, 0, 0));
        stage.growth.put(0L, 4L);
        stage.run(4000);
        assertThat(followersOf(stage, writer)).isEmpty();

        other.timings = Timings.UNKNOWN;
        stage.run(2000);
        assertThat(followersOf(stage, writer)).containsExactly(other.info.id());
    }

    private static ScriptedCluster withALargeBusyNode() {
        ScriptedCluster stage = clusterOf(7);
        stage.growth.put(0L, 4L);
        stage.heat.put(0L, 40_000.0);
        stage.run(20_000);
        return stage;
    }

    private static ScriptedCluster clusterOf(int nodes) {
        List<ScriptedCluster.Actor> founders = IntStream.range(0, nodes)
                .mapToObj(id -> new ScriptedCluster.Actor(id, Address.ANY_DISK, "m" + id))
                .toList();
        return new ScriptedCluster(
                founders,
                nodes,
                FormatLevel.newest(),
                usual -> usual.followingFrom((int) (2 * ScriptedCluster.TOPICS)));
    }

    private static List<Integer> followersOf(ScriptedCluster stage, int writer) {
        return stage.nodes.stream()
                .filter(node -> node.following.node() == writer)
                .map(node -> node.info.id())
                .toList();
    }
}
