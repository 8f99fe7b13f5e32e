package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.Cut;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.load.Heaviest;
import io.cleave.core.metrics.Timings;
import io.cleave.core.protocol.Control;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FailoverTest {
    private final ScriptedCluster stage = new ScriptedCluster();

    @Test
    void aNewRingIsDealtOutEvenly() {
        assertThat(stage.nodes).allMatch(node -> stage.ownedBy(node.info.id()).size() == 4);
    }

    @Test
    void oneSilentMachineIsEvictedAfterTheTimeoutAndEverybodyIsTold() {
        silence(0, 3);
        stage.run(900);
        assertThat(stage.down()).isEmpty();
        stage.runUntil(() -> stage.ownedBy(0).isEmpty() && stage.ownedBy(3).isEmpty());
        assertThat(stage.wallMillis()).isLessThan(3000 + 1200);
        assertThat(stage.nodes).allMatch(node -> node.silent || node.toldVersion == stage.table.version());
    }

    @Test
    void routesChangeOnlyOnceTheLogIsClosed() {
        stage.bookiesAnswer = false;
        silence(0);
        stage.run(20_000);
        assertThat(stage.down()).containsExactly(0);
        assertThat(stage.ownedBy(0)).hasSize(4);
        stage.bookiesAnswer = true;
        stage.run(1000);
        assertThat(stage.ownedBy(0)).isEmpty();
        assertThat(stage.table.evicted()).isEmpty();
    }

    @Test
    void anEvictedOwnerCountsAsAWriterUntilItsLogIsClosed() {
        stage.bookiesAnswer = false;
        silence(0);
        stage.run(20_000);
        long version = stage.table.version();
        assertThat(stage.overview().allWhoCanWriteKnow(version)).isFalse();
        stage.bookiesAnswer = true;
        stage.run(2000);
        assertThat(stage.overview().allWhoCanWriteKnow(version)).isTrue();
    }

    @Test
    void thereAreFewHeirsAndTheHotPartitionGoesToALightOne() {
        stage.heat.putAll(Map.of(0L, 40_000.0, 1L, 900.0, 2L, 800.0, 3L, 700.0, 5L, 600.0));
        List<Partition> estate = stage.ownedBy(0);
        stage.run(200);
        silence(0);
        stage.run(1500);
        assertThat(stage.partition(0).owner().node()).isEqualTo(4);
        assertThat(estate.stream()
                        .map(partition -> stage.partition(partition.id()).owner())
                        .distinct())
                .hasSizeLessThanOrEqualTo(3);
    }

    @Test
    void theHeirIsWarnedBeforeTheEvictionAndInheritsThoughItIsNoLongerTheLightest() {
        stage.heat.putAll(Map.of(0L, 40_000.0, 1L, 900.0, 2L, 800.0, 5L, 600.0));
        stage.run(200);
        silence(0);
        stage.run(700);
        assertThat(stage.down()).isEmpty();
        // Node 3 is as light, but may be about to fall silent with its machine.
        assertThat(warned()).containsExactly(4);

        stage.heat.put(4L, 2_000.0);
        stage.run(800);
        assertThat(stage.partition(0).owner().node()).isEqualTo(4);
    }

    @Test
    void warningsEndWhenTheSuspectIsHeard() {
        silence(0);
        stage.run(700);
        stage.nodes.get(0).silent = false;
        stage.run(200);
        stage.nodes.forEach(node -> node.warnings = 0);
        stage.run(2000);
        assertThat(warned()).isEmpty();
    }

    @Test
    void nobodyIsWarnedWhenSeveralMachinesFallSilent() {
        silence(0, 1);
        stage.run(5000);
        assertThat(warned()).isEmpty();
    }

    @Test
    void severalSilentMachinesEarnABoundedGrace() {
        silence(0, 1);
        stage.run(10_000);
        assertThat(stage.down()).isEmpty();
        stage.run(3000);
        assertThat(stage.down()).containsExactly(0, 1);
    }

    @Test
    void aHiccupElsewhereEarnsADeadNodeNoGrace() {
        silence(0);
        stage.run(400);
        silence(1);
        stage.run(700);
        stage.nodes.get(1).silent = false;
        stage.run(200);
        assertThat(stage.down()).containsExactly(0);
    }

    @Test
    void nobodyIsEvictedWhileThereIsNoHeir() {
        silence(0, 1, 2, 3, 4, 5);
        stage.run(100_000);
        assertThat(stage.down()).isEmpty();
    }

    @Test
    void aCoordinatorThatHearsOnlyOneMachineMakesWay() {
        silence(0, 3);
        stage.run(20_000);
        assertThat(stage.shouldMakeWay(false)).isFalse();

        silence(1, 4);
        stage.run(4100);
        assertThat(stage.shouldMakeWay(false)).isTrue();
        assertThat(stage.shouldMakeWay(true)).isTrue();
    }

    @Test
    void aCoordinatorThatMadeWayInVainStaysUntilItsSplitsHaveEnded() {
        Split split = stage.granted(
                new OperatorRequest.Divide(0, new Cut.ByTopics(2), List.of(), ScriptedCluster.PLAIN, false));
        silence(0, 1, 2, 3, 4, 5);
        stage.replaceCoordinator();
        while (!stage.shouldMakeWay(true)) {
            stage.run(100);
        }
        assertThat(stage.table.openSplits()).noneMatch(open -> open.id() == split.id());
    }

    @Test
    void theCoordinatorsOwnPauseIsNobodysSilence() {
        stage.freeze(8000);
        silence(0);
        stage.run(400);
        stage.nodes.get(0).silent = false;
        stage.run(2000);
        assertThat(stage.commits).noneMatch(commit -> commit.why().contains("evicted"));
    }

    @Test
    void aNewTermWaitsOnlyBrieflyForOneMachine() {
        silence(0);
        stage.replaceCoordinator();
        stage.run(1900);
        assertThat(stage.down()).isEmpty();
        stage.run(300);
        assertThat(stage.down()).containsExactly(0);
    }

    @Test
    void aStalledLogCountsAsSilenceOnlyWhileOthersWork() {
        stage.nodes.forEach(node -> node.logStalledMs = 5000);
        stage.run(30_000);
        stage.nodes.stream().skip(1).forEach(node -> node.logStalledMs = 0);
        stage.run(1500);
        assertThat(stage.ownedBy(0)).hasSize(4);
        stage.run(1000);
        assertThat(stage.ownedBy(0)).isEmpty();
    }

    /** Prior art, bug 17: missed probes on busy nodes fed a loop of moves. */
    @Test
    void bug17_busyNodesWithLateHeartbeatsAreLeftAlone() {
        int before = stage.commits.size();
        for (int round = 0; round < 60; round++) {
            ScriptedCluster.Actor busy = stage.nodes.get(round % 6);
            busy.silent = true;
            busy.logStalledMs = 700;
            stage.run(800);
            busy.silent = false;
            stage.run(200);
            busy.logStalledMs = 0;
        }
        assertThat(stage.commits).hasSize(before);
    }

    @Test
    void aRestartedNodeGetsItsOwnPartitionsBack() {
        List<Long> own = ids(0);
        Incarnation old = stage.member(0).incarnation();
        stage.nodes.get(0).run++;
        stage.nodes.get(0).writable = false;
        stage.run(600);
        stage.nodes.get(0).writable = true;
        stage.run(400);
        assertThat(ids(0)).isEqualTo(own);
        assertThat(stage.ownedBy(0))
                .allMatch(
                        partition -> partition.isSettled() && !partition.owner().equals(old));
    }

    @Test
    void afterAFullRestartStragglersKeepTheirPartitionsUntilTheGraceEnds() {
        List<Long> own = ids(3);
        stage.replaceCoordinator();
        stage.nodes.forEach(node -> node.run++);
        silence(3);
        stage.nodes.get(0).writable = false;
        stage.run(8000);
        stage.nodes.get(3).silent = false;
        stage.run(500);
        assertThat(ids(3)).isEqualTo(own);
        assertThat(stage.ownedBy(3)).allMatch(partition -> stage.table.isLive(partition.owner()));
        assertThat(ids(0)).hasSize(4);
        stage.run(11_000);
        assertThat(ids(0)).isEmpty();
    }

    @Test
    void nodesThatKeepRestartingCannotProlongTheGraceForEver() {
        silence(0);
        for (int round = 0; round < 65; round++) {
            stage.nodes.get(1).run++;
            stage.nodes.get(2).run++;
            stage.run(1000);
        }
        assertThat(stage.down()).containsExactly(0);
    }

    @Test
    void aDelayedJoinDoesNotEndALaterIncarnation() {
        Incarnation current = stage.member(0).incarnation();
        stage.receive(new Control.Join(stage.nodes.get(0).info, 77, Incarnation.NONE));
        stage.run(500);
        assertThat(stage.table.isLive(current)).isTrue();
    }

    @Test
    void anAdoptionFromAnotherTenureSettlesNothing() {
        stage.nodes.forEach(node -> node.adopts = false);
        silence(0);
        stage.run(1500);
        Partition passed = stage.partition(0);
        Incarnation other = passed.lineage().get(0).holder();
        stage.receive(adoption(passed.owner(), passed.epoch() - 1));
        stage.receive(adoption(other, passed.epoch()));
        stage.run(500);
        assertThat(stage.partition(0).isSettled()).isFalse();
    }

    @Test
    void aNodeThatReturnsLateIsGivenItsShareByMoves() {
        silence(0);
        stage.run(3000);
        stage.nodes.get(0).silent = false;
        stage.run(10_000);
        assertThat(stage.nodes).allMatch(node -> stage.ownedBy(node.info.id()).size() == 4);
        assertThat(stage.table.splits()).hasSize(4).allMatch(split -> split.kind() == Split.Kind.REBALANCE);
    }

    @Test
    void fourHundredNodesJoinAndRestartInAFewWrites() {
        IntStream.range(6, 400).forEach(id -> stage.nodes.add(new ScriptedCluster.Actor(id)));
        int before = stage.commits.size();
        stage.run(400);
        stage.nodes.forEach(node -> node.run++);
        stage.run(1000);
        assertThat(stage.table.evicted()).isEmpty();
        assertThat(stage.commits.size() - before).isLessThan(15);
    }

    private static Control.Heartbeat adoption(Incarnation from, long epoch) {
        return new Control.Heartbeat(
                from,
                0,
                0,
                true,
                0,
                List.of(),
                Heaviest.NOBODY,
                List.of(),
                List.of(new Control.Adoption(0, epoch, 0)),
                List.of(),
                ScriptedCluster.ROOMY,
                Control.Storage.UNKNOWN,
                Incarnation.NONE,
                0,
                Timings.UNKNOWN);
    }

    private List<Long> ids(int node) {
        return stage.ownedBy(node).stream().map(Partition::id).toList();
    }

    private List<Integer> warned() {
        return stage.nodes.stream()
                .filter(node -> node.warnings > 0)
                .map(node -> node.info.id())
                .toList();
    }

    private void silence(int... nodes) {
        Arrays.stream(nodes).forEach(node -> stage.nodes.get(node).silent = true);
    }
}
