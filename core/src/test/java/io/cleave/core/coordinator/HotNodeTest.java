package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.Address;
import io.cleave.core.table.Child;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Split;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A hot node is evicted before the usual timeout, but only where that is unlikely to be a mistake. */
class HotNodeTest {
    private static final long CALM_MS = 40_000;

    private final ScriptedCluster stage = new ScriptedCluster();

    HotNodeTest() {
        stage.heat.put(0L, 40_000.0);
        stage.durableEntries = () -> 7;
        stage.nodes.get(0).heartbeatMs = 40;
        stage.run(CALM_MS);
    }

    @Test
    void onlyAHotNodeIsAskedForFasterHeartbeats() {
        assertThat(stage.nodes)
                .extracting(node -> node.toldTimeoutMs)
                .containsExactly(250L, 1000L, 1000L, 1000L, 1000L, 1000L);
    }

    @Test
    void itsHeirIsWarnedAndThenInheritsWithinAThirdOfTheTimeout() {
        stage.nodes.get(0).silent = true;
        stage.run(160);
        assertThat(stage.down()).isEmpty();
        assertThat(stage.nodes).anyMatch(node -> node.warnings > 0);
        stage.run(160);
        assertThat(stage.node(stage.partition(0).owner()).warnings).isPositive();
    }

    @Test
    void aShortPauseIsCountedAsAFalseSuspicion() {
        assertThat(isEvictedAfter(160, 0)).isFalse();
        assertThat(stage.overview().falseSuspicions()).isEqualTo(1);
    }

    @Test
    void aQuietNodeKeepsTheUsualTimeout() {
        assertThat(isEvictedAfter(800, 1)).isFalse();
    }

    @Test
    void aLogThatStillGrowsSavesItsWriter() {
        stage.durableEntries = stage::wallMillis;
        assertThat(isEvictedAfter(900, 0)).isFalse();
    }

    @Test
    void bookiesThatDoNotAnswerAreNoWitnesses() {
        stage.durableEntries = () -> 0;
        assertThat(isEvictedAfter(900, 0)).isFalse();
    }

    @Test
    void anotherNodesPauseLengthensTheTimeoutForAWhile() {
        assertThat(isEvictedAfter(500, 1)).isFalse();
        assertThat(isEvictedAfter(700, 0)).isFalse();
        stage.run(CALM_MS);
        assertThat(isEvictedAfter(320, 0)).isTrue();
    }

    @Test
    void aWholeMachinesSilenceIsNotExcusedByPausesOfSingleProcesses() {
        assertThat(isEvictedAfter(500, 1)).isFalse();
        assertThat(isEvictedAfter(460, 0, 3)).isTrue();
    }

    @Test
    void theRestOfASilentMachineIsEvictedWithIt() {
        stage.nodes.get(0).silent = true;
        stage.nodes.get(3).silent = true;
        stage.run(460);

        assertThat(stage.down()).containsExactly(0, 3);
        assertThat(stage.ownedBy(3)).isEmpty();
    }

    @Test
    void aNodeThatJoinsFromAMachineThatWasGivenUpIsNotEvictedAgain() {
        stage.nodes.get(0).silent = true;
        stage.nodes.get(3).silent = true;
        stage.run(1200);
        stage.nodes.get(0).run++;
        stage.nodes.get(0).heartbeatMs = 200;
        stage.nodes.get(0).silent = false;
        stage.run(1000);

        assertThat(stage.commits)
                .filteredOn(commit -> commit.why().contains("evicted 0@"))
                .hasSize(1);
    }

    @Test
    void itsNeighboursStayWhileTheyAreHeard() {
        assertThat(isEvictedAfter(900, 0)).isTrue();
        assertThat(stage.commits).noneMatch(commit -> commit.why().contains("evicted 3@"));
    }

    @Test
    void aFalseAlarmIsNotRepeated() {
        assertThat(isEvictedAfter(400, 0)).isTrue();
        stage.nodes.forEach(node -> node.heartbeatMs = 40);
        stage.run(10 * CALM_MS);
        assertThat(isEvictedAfter(700, stage.partition(0).owner().node())).isFalse();
    }

    @Test
    void aTrueAlarmLeavesTheTimeoutShort() {
        assertThat(isEvictedAfter(8000, 0)).isTrue();
        stage.nodes.forEach(node -> node.heartbeatMs = 40);
        stage.run(5000);
        assertThat(isEvictedAfter(320, stage.partition(0).owner().node())).isTrue();
    }

    @Test
    void aNewTermKnowsNoPausesYetAndSoBeginsWithTheUsualTimeout() {
        stage.replaceCoordinator();
        stage.run(3000);
        assertThat(isEvictedAfter(800, 0)).isFalse();
    }

    @Test
    void itIsNotHurriedOutWhileAnotherMachineIsSilentToo() {
        stage.nodes.get(1).silent = true;
        stage.run(400);
        assertThat(isEvictedAfter(500, 0)).isFalse();
    }

    @Test
    void aNodeWhoseLoadHasEndedKeepsTheUsualTimeout() {
        stage.heat.clear();
        stage.run(200);
        assertThat(isEvictedAfter(900, 0)).isFalse();
    }

    @Test
    void hotNodesThatStallTogetherOnTwoMachinesAreWaitedFor() {
        stage.heat.put(1L, 40_000.0);
        stage.nodes.get(1).heartbeatMs = 40;
        stage.run(3000);
        assertThat(isEvictedAfter(460, 0, 1)).isFalse();
    }

    @Test
    void aSuspectWhoseSplitGoesToAllOtherNodesIsNotToldToReadItsOwnLog() {
        stage.copied = 0.5;
        Split split = stage.granted(ScriptedCluster.divide(0, 6, ScriptedCluster.PLAIN));
        assertThat(split.moving().stream().map(Child::destination).distinct()).hasSize(5);
        assertThat(isEvictedAfter(160, 0)).isFalse();
        assertThat(stage.nodes).anyMatch(node -> node.warnings > 0);
        assertThat(List.of(stage.nodes.get(0), stage.nodes.get(3))).allMatch(node -> node.warnings == 0);
    }

    @Test
    void aFollowerInheritsEvenIfTheNodeIsBackFirst() {
        ScriptedCluster.Actor follower = stage.nodes.stream()
                .filter(node -> node.following.node() == 0)
                .findFirst()
                .orElseThrow();
        stage.bookiesAnswer = false;
        stage.nodes.get(0).run++;
        stage.run(400);
        stage.bookiesAnswer = true;
        stage.runUntil(() -> stage.table.evicted().isEmpty());
        assertThat(stage.node(stage.partition(0).owner())).isSameAs(follower);
    }

    @Test
    void aFewBadMachinesAmongManyLengthenOnlyTheirOwnTimeouts() {
        assertThat(isEvictedAmongManyAfterPausesOf(5, 9)).isTrue();
        assertThat(isEvictedAmongManyAfterPausesOf(5, 9, 13)).isFalse();
        assertThat(isEvictedAmongManyAfterPausesOf(16)).isFalse();
    }

    /** Node 0 is the hot one, and node 16 its neighbour, among 16 machines. */
    private static boolean isEvictedAmongManyAfterPausesOf(int... paused) {
        List<ScriptedCluster.Actor> founders = IntStream.range(0, 32)
                .mapToObj(id -> new ScriptedCluster.Actor(id, Address.ANY_DISK, "m" + id % 16))
                .toList();
        ScriptedCluster many = new ScriptedCluster(founders, 32, FormatLevel.newest());
        many.heatOf = partition -> partition.owner().node() == 0 ? 40_000.0 : 0;
        founders.get(0).heartbeatMs = 40;
        many.durableEntries = () -> 7;
        many.run(CALM_MS);
        for (int node : paused) {
            founders.get(node).silent = true;
            many.run(600);
            founders.get(node).silent = false;
            many.run(200);
        }
        founders.get(0).silent = true;
        many.run(320);
        return many.down().contains(0);
    }

    /** Silences the nodes for so long, and says whether the first was evicted meanwhile. */
    private boolean isEvictedAfter(long silenceMs, int... nodes) {
        Arrays.stream(nodes).forEach(node -> stage.nodes.get(node).silent = true);
        stage.run(silenceMs);
        boolean evicted = stage.down().contains(nodes[0]);
        Arrays.stream(nodes).forEach(node -> stage.nodes.get(node).silent = false);
        stage.run(200);
        return evicted;
    }
}
