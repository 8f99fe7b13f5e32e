package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.table.Child;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SplitLifeTest {
    private final ScriptedCluster stage = new ScriptedCluster();

    /** Prior art, bug 18: a catalogue updated in steps showed holes. */
    @Test
    void oneCommitReplacesTheParentWithAllItsChildren() {
        stage.heat.put(0L, 30_000.0);
        stage.run(200);
        Partition parent = stage.partition(0);
        long ring = stage.table.ringVersion();
        stage.nodes.forEach(node -> node.adopts = false);
        Split split = stage.await(
                stage.granted(ScriptedCluster.divide(OperatorRequest.BUSIEST, 3, ScriptedCluster.PLAIN)),
                Phase.CUTOVER);

        assertThat(stage.table.ringVersion()).isEqualTo(ring + 1);
        assertThat(stage.table.partition(0)).isEmpty();
        assertThat(split.children().stream()
                        .map(child -> stage.node(
                                        stage.partition(child.partition()).owner())
                                .info
                                .machine()))
                .containsExactlyInAnyOrder("m0", "m1", "m2");
        for (Child child : split.children()) {
            Partition made = stage.partition(child.partition());
            assertThat(made.isGivenBy(parent.owner())).isEqualTo(child.moves());
            assertThat(made.epoch()).isEqualTo(child.moves() ? ring + 1 : parent.epoch());
            assertThat(stage.node(made.owner()).toldVersion).isEqualTo(stage.table.version());
        }
        assertThat(stage.nodes).anyMatch(bystander -> bystander.toldVersion < stage.table.version());

        stage.nodes.forEach(node -> node.adopts = true);
        assertThat(stage.await(split, Phase.DONE).timeline().pauseMicros()).isEqualTo(1500);
    }

    @ParameterizedTest
    @CsvSource({"m1", "m2"})
    void aHotChildGoesToTheMachineWithMostCpuToSpare(String idlest) {
        stage.heat.put(0L, 30_000.0);
        stage.nodes.forEach(
                node -> node.machineBusyPercent = node.info.machine().equals(idlest) ? 30 : 60);
        stage.run(200);

        assertThat(stage.node(destination(stage.split(0))).info.machine()).isEqualTo(idlest);
    }

    @Test
    void splitsOpenAtOnceGoToDifferentNodes() {
        stage.heat.putAll(Map.of(0L, 9000.0, 3L, 9000.0));
        stage.copied = 0;
        assertThat(destination(stage.split(0))).isNotEqualTo(destination(stage.split(3)));
    }

    /** Prior art, bug 16: a split's update, made from a stale view, overwrote a newer election. */
    @ParameterizedTest
    @CsvSource({"INTENT,true", "INTENT,false", "CUTOVER,true", "CUTOVER,false"})
    void aSplitSurvivesEitherPartysFailureInEveryPhase(Phase phase, boolean sourceFails) {
        stage.copied = phase == Phase.INTENT ? 0.5 : 1;
        stage.nodes.forEach(node -> node.adopts = false);
        Split split = stage.await(stage.split(0), phase);
        Incarnation failed = sourceFails ? split.source() : destination(split);
        stage.node(failed).silent = true;
        stage.run(2000);
        stage.copied = 1;
        stage.nodes.forEach(node -> node.adopts = true);

        assertThat(stage.await(split, Phase.DONE).timeline().ending()).isEqualTo("completed");
        assertThat(stage.ownedBy(failed.node())).isEmpty();
        assertThat(split.children().stream()
                        .map(child -> stage.partition(child.partition()).owner()))
                .doesNotHaveDuplicates();
    }

    @Test
    void aNewDestinationGoesOnFromTheProgressThatWasNoted() {
        stage.copied = 0.6;
        Split split = stage.split(0);
        stage.run(600);
        stage.node(destination(split)).silent = true;
        stage.copied = 0.1;
        stage.run(2000);
        Child child = stage.now(split).moving().get(0);
        assertThat(child.destination()).isNotEqualTo(destination(split));
        assertThat(child.copied()).isEqualTo(300);
    }

    @Test
    void aLoneSurvivorIsNeverBothSourceAndDestination() {
        stage.copied = 0.5;
        Split split = stage.split(0);
        stage.nodes.forEach(node -> node.silent = node != stage.node(destination(split)));
        stage.run(14_000);
        assertThat(stage.now(split).source()).isEqualTo(destination(split));
        assertThat(destination(stage.now(split))).isNotEqualTo(destination(split));
        stage.nodes.forEach(node -> node.silent = false);
        stage.copied = 1;
        stage.await(split, Phase.DONE);
    }

    /** Prior art, bugs 20 and 22: completion depended on the caller, and recovery expected one open migration. */
    @Test
    void aSuccessorFinishesSeveralOpenSplitsFromTheTableAlone() {
        stage.nodes.forEach(node -> node.adopts = false);
        Split first = stage.await(stage.split(0), Phase.CUTOVER);
        stage.copied = 0.6;
        List<Split> splits = List.of(first, stage.split(1), stage.split(2));
        stage.replaceCoordinator();
        stage.nodes.forEach(node -> {
            node.run++;
            node.adopts = true;
        });
        stage.run(1000);
        stage.copied = 1;
        splits.forEach(split -> stage.await(split, Phase.DONE));
    }

    /** Prior art, bug 19: a rollback left the parent closed. Here an abort has nothing to reopen. */
    @ParameterizedTest
    @CsvSource({"0", "0.5", "1"})
    void anAbortAtAnyPointOfTheCopyLeavesTheParentAsItWas(double copied) {
        Partition parent = stage.partition(0);
        stage.copied = copied;
        Split split = stage.granted(ScriptedCluster.divide(0, 2, new Split.Terms(0, true, -1, "ada", "")));
        stage.run(1000);
        assertThat(stage.granted(new OperatorRequest.Abort(split.id(), "ada")).phase())
                .isEqualTo(Phase.ABORTED);
        assertThat(stage.partition(0)).isEqualTo(parent);
        stage.copied = 1;
        stage.await(stage.split(0), Phase.DONE);
    }

    /** Prior art, bug 21: cancelling needed locks that had been lost. */
    @Test
    void anAbortNeedsNeitherPartyAndOutlivesItsCoordinator() {
        stage.copied = 0;
        Split split = stage.split(0);
        stage.nodes.forEach(node -> node.silent = true);
        stage.replaceCoordinator();
        stage.granted(new OperatorRequest.Abort(split.id(), "ada"));
        stage.replaceCoordinator();
        assertThat(stage.granted(new OperatorRequest.Abort(split.id(), "ada")).phase())
                .isEqualTo(Phase.ABORTED);
    }

    /** Prior art, bug 8: a failed hand-over lifted the fence, and two brokers loaded one topic. */
    @Test
    void nothingGivesARangeBackToItsSourceAfterCutover() {
        stage.nodes.forEach(node -> node.adopts = false);
        Split split = stage.await(stage.split(0), Phase.CUTOVER);
        assertThat(stage.refused(new OperatorRequest.Abort(split.id(), "ada"), OperatorAnswer.Reason.CONFLICT))
                .contains("too late");

        assertThat(stage.await(split, Phase.DONE).timeline().ending()).startsWith("forced");
        assertThat(stage.table.isLive(destination(split))).isFalse();
        stage.run(2000);
        Partition child = stage.partition(split.moving().get(0).partition());
        assertThat(child.owner()).isNotEqualTo(split.source());
        assertThat(child.isGivenBy(split.source())).isTrue();

        stage.run(31_000);
        assertThat(stage.table.isLive(split.source()))
                .as("the source, once a second destination is stuck too")
                .isFalse();
    }

    @Test
    void aDestinationThatCannotReachItsSourceIsReplacedLongBeforeTheDeadline() {
        stage.nodes.forEach(node -> node.adopts = false);
        Split split = stage.await(stage.split(0), Phase.CUTOVER);
        stage.cutFromSource.add(destination(split));
        stage.run(2800);
        assertThat(stage.table.isLive(destination(split))).isTrue();
        stage.run(600);
        assertThat(stage.table.isLive(destination(split))).isFalse();
        stage.nodes.forEach(node -> node.adopts = true);
        assertThat(stage.await(split, Phase.DONE).timeline().ending()).isEqualTo("completed");
        assertThat(stage.table.isLive(split.source())).isTrue();
    }

    @Test
    void theDeadlineAddsUpAcrossTerms() {
        stage.copied = 0;
        Split split = stage.split(0);
        for (int term = 0; term < 2; term++) {
            stage.run(13_000);
            stage.freeze(60_000);
            stage.replaceCoordinator();
        }
        stage.run(3000);
        assertThat(stage.now(split).phase()).isEqualTo(Phase.INTENT);
        stage.run(7000);
        assertThat(stage.now(split).phase()).isEqualTo(Phase.ABORTED);
    }

    @Test
    void aSplitEndsEvenIfEveryNodeIsGone() {
        stage.nodes.forEach(node -> node.adopts = false);
        Split late = stage.await(stage.split(0), Phase.CUTOVER);
        stage.copied = 0;
        Split early = stage.split(1);
        stage.nodes.forEach(node -> node.silent = true);
        stage.run(45_000);
        assertThat(stage.now(late).phase()).isEqualTo(Phase.DONE);
        assertThat(stage.now(early).phase()).isEqualTo(Phase.ABORTED);
    }

    @Test
    void machinesThatReturnAfterTheirEvictionGiveASplitTheGraceOfARestart() {
        stage.copied = 0;
        Split split = stage.split(0);
        returnLateWithTheSource(split);
        stage.run(9000);
        stage.bookiesAnswer = true;
        stage.copied = 1;
        stage.run(4000);
        assertThat(stage.now(split).phase()).isEqualTo(Phase.DONE);
    }

    @Test
    void thatGraceEndsEvenIfTheirLogsStayUnreadable() {
        stage.copied = 0;
        Split split = stage.split(0);
        returnLateWithTheSource(split);
        stage.run(17_000);
        assertThat(stage.now(split).phase()).isEqualTo(Phase.ABORTED);
    }

    @Test
    void aSplitOutlivesTheFailoversThatFollowALongRestart() {
        stage.copied = 0;
        Split split = stage.split(0);
        restartWithoutTheSource(split, 65);
        stage.run(45_000);
        stage.bookiesAnswer = true;
        stage.copied = 1;
        stage.run(4000);
        assertThat(stage.now(split).phase()).isEqualTo(Phase.DONE);
    }

    @Test
    void itStillEndsInTimeIfThoseFailoversNeverDo() {
        for (int restartsFor : List.of(65, 125)) {
            stage.copied = 0;
            Split split = stage.split(0);
            restartWithoutTheSource(split, restartsFor);
            stage.run(1000 * (210 - restartsFor));
            assertThat(stage.now(split).phase()).isEqualTo(Phase.ABORTED);
            stage.bookiesAnswer = true;
            stage.nodes.forEach(node -> node.silent = false);
            stage.run(80_000);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void itEndsInTimeIfRestartsComeInWaves(int secondsBetween) {
        stage.copied = 0;
        Split split = stage.split(0);
        stage.bookiesAnswer = false;
        stage.node(split.source()).silent = true;
        stage.run(3000);
        int wave = 30 - secondsBetween;
        for (int i = 0; i < 7; i++) {
            restartWithoutTheSource(split, wave);
            stage.run(1000 * secondsBetween);
        }
        assertThat(stage.now(split).phase()).isEqualTo(Phase.ABORTED);
    }

    @ParameterizedTest
    @CsvSource({"7,9", "8,8"})
    void eachOfSomeRestartsAddsTwelveSecondsAtMost(int restarts, int secondsApart) {
        stage.copied = 0;
        Split split = stage.split(0);
        // The grace would be cut short if all were fit.
        stage.node(destination(split)).writable = false;
        for (int i = 0; i < restarts; i++) {
            restartWithoutTheSource(split, 1);
            stage.run(1000 * (secondsApart - 1));
        }
        stage.run(1000 * (30 + 12 * restarts - secondsApart * restarts));
        assertThat(stage.now(split).phase()).isEqualTo(Phase.ABORTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {55, 65, 75})
    void itEndsWithinAMinuteOfTheLastNodesReturn(int restartsFor) {
        stage.copied = 0;
        Split split = stage.split(0);
        restartWithoutTheSource(split, restartsFor);
        stage.run(60_000);
        assertThat(stage.now(split).phase()).isEqualTo(Phase.ABORTED);
    }

    @Test
    void aLongRestartGivesNoTimeToASplitThatBeginsAfterIt() {
        for (int second = 0; second < 62; second++) {
            stage.nodes.forEach(node -> node.run++);
            stage.run(1000);
        }
        stage.bookiesAnswer = false;
        stage.nodes.get((stage.partition(0).owner().node() + 1) % 6).silent = true;
        stage.run(3000);
        assertThat(stage.table.evicted()).isNotEmpty();
        stage.copied = 0;
        Split split = stage.split(0);
        stage.run(30_100);
        assertThat(stage.now(split).phase()).isEqualTo(Phase.ABORTED);
    }

    /** The others restart once a second, and no log can be closed. */
    private void restartWithoutTheSource(Split split, int seconds) {
        stage.bookiesAnswer = false;
        stage.node(split.source()).silent = true;
        for (int second = 0; second < seconds; second++) {
            stage.nodes.forEach(node -> node.run++);
            stage.run(1000);
        }
    }

    /** Two machines are evicted, their logs can't be closed, and they return 5 s before the deadline. */
    private void returnLateWithTheSource(Split split) {
        stage.bookiesAnswer = false;
        stage.nodes.forEach(
                node -> node.silent = (node.info.id() + 1) % 3 != split.source().node() % 3);
        stage.run(20_000);
        assertThat(stage.down()).hasSize(4);
        stage.runUntil(() -> stage.now(split).stalledMs() >= 25_000);
        stage.nodes.forEach(node -> node.silent = false);
    }

    @Test
    void neitherASlowCopyNorAHoldRunsOutOfTime() {
        stage.copied = 0;
        Split split = stage.split(0);
        for (int i = 1; i < 5; i++) {
            stage.run(20_000);
            stage.copied = i / 100.0;
        }
        stage.granted(new OperatorRequest.Hold(split.id(), true, "ada"));
        stage.copied = 1;
        stage.run(60_000);
        assertThat(stage.now(split).phase()).isEqualTo(Phase.INTENT);
        stage.granted(new OperatorRequest.Hold(split.id(), false, "ada"));
        stage.await(split, Phase.DONE);
    }

    @Test
    void aDecisionThatDidNotLandIsMadeAgain() {
        stage.copied = 0;
        Split split = stage.split(0);
        stage.storeAccepts = false;
        stage.copied = 1;
        stage.run(1000);
        assertThat(stage.now(split).phase()).isEqualTo(Phase.INTENT);
        stage.storeAccepts = true;
        stage.await(split, Phase.DONE);
    }

    private static Incarnation destination(Split split) {
        return split.moving().get(0).destination();
    }
}
