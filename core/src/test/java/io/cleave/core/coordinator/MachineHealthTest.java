package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.metrics.NodeLatencies;
import io.cleave.core.metrics.StageMeter;
import io.cleave.core.protocol.Control;
import io.cleave.core.table.Commit;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process that is known to have gone is evicted early, and one that is probably only slow is evicted late. */
class MachineHealthTest {
    private final ScriptedCluster stage = new ScriptedCluster();

    /** Nodes report how late they were run. They are stopped while they are silent, and between heartbeats that come late. */
    MachineHealthTest() {
        Map<ScriptedCluster.Actor, StageMeter> meters = new LinkedHashMap<>();
        stage.nodes.forEach(node -> meters.put(node, new StageMeter(new NodeLatencies(), stage)));
        stage.eachStep = () -> meters.forEach((node, meter) -> {
            if (!node.silent && (node.heartbeatMs <= 200 || stage.wallMillis() % node.heartbeatMs == 0)) {
                meter.running(stage.nanos(), stage.nanos() + 200_000_000);
                node.timings = meter.report(List.of(), List.of());
            }
        });
    }

    @Test
    void theProcessesOfOneMachineAreNotWaitedForOnceTheyHaveGone() {
        kill(0, 3);
        stage.run(200);

        assertThat(stage.ownedBy(0)).isEmpty();
        assertThat(stage.ownedBy(3)).isEmpty();
        assertThat(stage.commits).anyMatch(commit -> commit.why().contains("its process has gone"));
    }

    @Test
    void aMachineThatIsSlowButStillHeardLosesItsPartitions() {
        stage.nodes.get(0).heartbeatMs = 700;
        stage.nodes.get(3).heartbeatMs = 700;
        stage.run(120_000);
        assertThat(stage.down()).isEmpty();

        assertThat(stage.ownedBy(0)).isEmpty();
        assertThat(stage.ownedBy(3)).isEmpty();
        assertThat(stage.overview().waitingFor()).singleElement().asString().contains("is slow");

        stage.nodes.forEach(node -> node.heartbeatMs = 100);
        stage.run(120_000);
        assertThat(stage.ownedBy(0)).isNotEmpty();
        assertThat(stage.overview().waitingFor()).isEmpty();
    }

    @Test
    void soDoesOneThatIsAlsoHot() {
        stage.ask(new OperatorRequest.RaiseFormatLevel(FormatLevel.newest(), "ada"));
        stage.heat.put(0L, 40_000.0);
        stage.run(20_000);
        List.of(0, 3).forEach(node -> stage.nodes.get(node).heartbeatMs = 400);
        long hash = stage.partition(0).range().first();
        stage.run(3000);

        assertThat(stage.table.partitionOf(hash).owner().node()).isNotIn(0, 3);
    }

    @Test
    void aPartitionThatSlowsEachOwnerDownIsNotChasedRoundTheCluster() {
        long hash = stage.ownedBy(0).get(0).range().first();
        List<String> machines = new ArrayList<>();
        for (int second = 0; second < 900; second++) {
            String slowed =
                    stage.node(stage.table.partitionOf(hash).owner()).info.machine();
            if (machines.isEmpty() || !machines.get(machines.size() - 1).equals(slowed)) {
                machines.add(slowed);
            }
            stage.nodes.forEach(node -> node.heartbeatMs = node.info.machine().equals(slowed) ? 700 : 100);
            stage.run(1000);
        }

        assertThat(machines)
                .as("away, and perhaps back as its machine is filled again")
                .hasSizeBetween(2, 3);
        assertThat(stage.ownedBy(0)).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 6})
    void nothingMovesIfOneNodeOfAMachineIsLateOrAllMachinesAre(int lateNodes) {
        stage.nodes.subList(0, lateNodes).forEach(node -> node.heartbeatMs = 400);
        List<Partition> owned = stage.ownedBy(3);
        stage.run(120_000);

        assertThat(stage.ownedBy(3)).containsAll(owned);
    }

    /** As on one crowded host, where chance decides which machine is the latest for a while. */
    @ParameterizedTest
    @ValueSource(doubles = {0.2, 0.4, 0.6, 0.8})
    void nothingMovesIfAllMachinesAreHeldUpAboutAsOften(double chance) {
        Random random = new Random(1);
        int commits = stage.commits.size();
        for (int turn = 0; turn < 1500; turn++) {
            for (int machine = 0; machine < 3; machine++) {
                boolean heldUp = random.nextDouble() < chance;
                stage.nodes.get(machine).silent = heldUp;
                stage.nodes.get(machine + 3).silent = heldUp;
            }
            stage.run(400);
            stage.nodes.forEach(node -> node.silent = false);
            stage.run(400);
        }

        assertThat(stage.commits.subList(commits, stage.commits.size()))
                .extracting(Commit::why)
                .isEmpty();
    }

    @Test
    void aSlowMachineStandsOutAmongOthersThatAreSometimesLate() {
        stage.nodes.get(0).heartbeatMs = 700;
        stage.nodes.get(3).heartbeatMs = 700;
        for (int turn = 0; turn < 30; turn++) {
            silenceFor(400, 1, 2, 4, 5);
            stage.run(3400);
        }

        assertThat(stage.ownedBy(0)).isEmpty();
    }

    @Test
    void aHealthyNodeThatIsHeldUpForJustOverTheTimeoutIsEvictedAndJoinsAgain() {
        stage.nodes.get(0).silent = true;
        stage.run(1200);
        stage.nodes.get(0).silent = false;
        stage.run(3000);
        assertThat(stage.down()).isEmpty();

        assertThat(stage.commits).anyMatch(commit -> commit.why().contains("evicted"));
    }

    @Test
    void anHeirWhoseLogStallsIsEvictedInTimeThoughItsReplayGoesOn() {
        long orphan = stage.ownedBy(0).get(0).id();
        stage.nodes.forEach(node -> node.adopts = false);
        kill(0);
        stage.runUntil(() -> stage.ownedBy(0).isEmpty());
        Incarnation heir = stage.partition(orphan).owner();
        stage.node(heir).replays = true;
        stage.node(heir).logStalledMs = 1000;
        stage.run(2500);

        assertThat(stage.table.isLive(heir)).isFalse();
    }

    @Test
    void aHeartbeatRefutesTheReport() {
        stage.run(80);
        stage.vanish(0);
        stage.run(3000);

        assertThat(stage.commits).noneMatch(commit -> commit.why().contains("evicted"));
    }

    @Test
    void machinesThatAreKilledTogetherKeepTheirGrace() {
        kill(0);
        stage.run(20);
        kill(1);
        stage.run(10_000);

        assertThat(stage.down()).isEmpty();
    }

    @Test
    void ofMachinesKilledOneAfterAnotherOnlyTheFirstIsEvictedEarly() {
        kill(0, 3);
        stage.run(300);
        kill(1, 4);
        stage.run(300);
        kill(2);
        stage.run(9000);

        assertThat(stage.down()).containsExactly(0, 3);
    }

    @Test
    void aNewTermHearsTheOtherMachinesFirst() {
        stage.replaceCoordinator();
        kill(0);
        stage.nodes.get(1).silent = true;
        stage.run(1900);
        assertThat(stage.down()).isEmpty();
    }

    @Test
    void aNewTermThatHasHeardTheOtherMachinesDoesNotWaitForAProcessThatHasGone() {
        stage.replaceCoordinator();
        kill(0);
        stage.run(200);
        assertThat(stage.ownedBy(0)).isEmpty();
    }

    @Test
    void norDoesItWaitToSeeWhetherThatProcessWasTheFirstOfMany() {
        stage.nodes.forEach(node -> node.heartbeatMs = 20);
        stage.replaceCoordinator();
        kill(0);
        stage.run(40);

        assertThat(stage.down()).containsExactly(0);
    }

    @Test
    void aNewTermThatFindsSeveralMachinesGoneKeepsItsGrace() {
        stage.replaceCoordinator();
        kill(0, 1);
        stage.run(10_000);
        assertThat(stage.down()).isEmpty();
    }

    @Test
    void theWarmUpReachesTheEndOfAFailover() {
        assertThat(FailoverWarmup.play(ScriptedCluster.SETTINGS, stage.table))
                .anyMatch(commit -> commit.why().contains("passed to"));
    }

    @Test
    void aNodeThatWasBeingStoppedGetsTheWholeTimeout() {
        stage.receive(new Control.Leaving(stage.member(0).incarnation()));
        kill(0);
        stage.run(900);

        assertThat(stage.down()).isEmpty();
    }

    @Test
    void aNodeOnAMachineThatHasBeenLateGetsHalfATimeoutMore() {
        silenceFor(700, 3);
        silenceFor(1300, 0);
        assertThat(stage.commits).noneMatch(commit -> commit.why().contains("evicted"));

        stage.nodes.get(0).silent = true;
        stage.run(1600);
        assertThat(stage.down()).containsExactly(0);
    }

    @Test
    void latenessSavesNeitherALostMachineNorAnotherMachinesNode() {
        silenceFor(700, 3);
        stage.nodes.get(0).silent = true;
        stage.nodes.get(3).silent = true;
        stage.run(1100);
        assertThat(stage.down()).containsExactly(0, 3);

        stage.nodes.get(1).silent = true;
        stage.run(1100);
        assertThat(stage.down()).containsExactly(0, 1, 3);
    }

    @Test
    void latenessIsForgotten() {
        silenceFor(700, 3);
        stage.run(10_000);
        stage.nodes.get(0).silent = true;
        stage.run(1100);

        assertThat(stage.down()).containsExactly(0);
    }

    @Test
    void aHotPartitionsHeirIsNotNextToAnotherHotOne() {
        // Node 4 carries the least, but shares a machine with node 1.
        stage.heat.putAll(Map.of(0L, 40_000.0, 1L, 20_000.0, 2L, 300.0, 5L, 200.0));
        stage.run(200);
        kill(0);
        stage.run(200);

        assertThat(stage.partition(0).owner().node()).isEqualTo(5);
    }

    private void kill(int... nodes) {
        for (int node : nodes) {
            stage.nodes.get(node).silent = true;
            stage.vanish(node);
        }
    }

    private void silenceFor(long ms, int... nodes) {
        IntStream.of(nodes).forEach(node -> stage.nodes.get(node).silent = true);
        stage.run(ms);
        IntStream.of(nodes).forEach(node -> stage.nodes.get(node).silent = false);
        stage.run(200);
    }
}
