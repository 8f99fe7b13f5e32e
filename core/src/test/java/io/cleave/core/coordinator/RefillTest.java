package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.protocol.Control;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Child;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node gets when it comes back from a clean stop. */
class RefillTest {
    @ParameterizedTest
    @ValueSource(ints = {14, 67, 98})
    void threeBusyPartitionsAreOnThreeNodesAgainAfterEachRestart(int partitions) {
        ScriptedCluster stage = cluster(3, partitions);
        List<Long> busy = IntStream.range(0, 3)
                .mapToObj(node -> stage.ownedBy(node).get(0).range().first())
                .toList();

        for (int node : List.of(2, 1, 0, 2, 1, 0)) {
            restart(stage, node, busy);

            assertThat(busy.stream()
                            .map(hash -> stage.table.partitionOf(hash).owner().node()))
                    .as("after node %d's restart", node)
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void itGetsBackTheRangesThatItHad() {
        ScriptedCluster stage = cluster(6, 24);
        List<HashRange> own = stage.ownedBy(2).stream().map(Partition::range).toList();

        restart(stage, 2, List.of());

        assertThat(stage.ownedBy(2)).map(Partition::range).isEqualTo(own);
    }

    @Test
    void busyMachinesAreFilledMoreSlowlyButFilled() {
        assertThat(msToFillANewNode(95)).isGreaterThan(msToFillANewNode(20) + 2000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWideSplitsChildrenStayUntilANodeComes(boolean leaseMoves) {
        ScriptedCluster stage = cluster(4, 8);
        stage.run(20_000);
        Split split =
                stage.granted(ScriptedCluster.divide(stage.ownedBy(0).get(0).id(), 16, ScriptedCluster.PLAIN));
        stage.await(split, Phase.DONE);
        if (leaseMoves) {
            stage.replaceCoordinator();
        }
        stage.run(60_000);
        assertThat(stage.table.partitions())
                .map(Partition::id)
                .containsAll(split.children().stream().map(Child::partition).toList());

        stage.nodes.add(new ScriptedCluster.Actor(4));
        stage.runUntil(() -> stage.ownedBy(4).size() == 4);
    }

    @Test
    void aStoppingNodeIsNotEvictedWhileItPassesAppendsOn() {
        ScriptedCluster stage = cluster(4, 8);
        stage.run(500);
        Incarnation leaver = stage.member(2).incarnation();

        stage.receive(new Control.Leaving(leaver, true));
        stage.run(20_000);
        assertThat(stage.ownedBy(2)).isEmpty();
        assertThat(stage.table.isLive(leaver)).isTrue();

        stage.receive(new Control.Leaving(leaver, false));
        stage.runUntil(() -> !stage.table.isLive(leaver));
    }

    private static long msToFillANewNode(int busyPercent) {
        ScriptedCluster stage = cluster(40, 410);
        stage.nodes.add(new ScriptedCluster.Actor(40));
        stage.nodes.forEach(node -> node.machineBusyPercent = busyPercent);
        stage.runUntil(() -> stage.ownedBy(40).size() == 10);
        return stage.wallMillis();
    }

    private static ScriptedCluster cluster(int nodes, int partitions) {
        return new ScriptedCluster(
                IntStream.range(0, nodes).mapToObj(ScriptedCluster.Actor::new).toList(),
                partitions,
                FormatLevel.newest());
    }

    private static void restart(ScriptedCluster stage, int node, List<Long> busyHashes) {
        run(stage, 500, busyHashes);
        stage.receive(new Control.Leaving(stage.member(node).incarnation()));
        run(stage, 40_000, busyHashes);
        assertThat(stage.table.openSplits()).isEmpty();
    }

    /** A move gives a partition a new id. */
    private static void run(ScriptedCluster stage, long ms, List<Long> busyHashes) {
        for (long passed = 0; passed < ms; passed += 20) {
            busyHashes.forEach(
                    hash -> stage.heat.put(stage.table.partitionOf(hash).id(), 300.0));
            stage.run(20);
        }
    }
}
