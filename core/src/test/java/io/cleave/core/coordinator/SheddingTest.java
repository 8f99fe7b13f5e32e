package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Child;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import io.cleave.core.topic.TopicMemory;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A real coordinator sheds load among the scripted nodes of a {@link NoisyCluster}. */
class SheddingTest {
    private static final double BEARABLE_IF_STARVED = 25_000;
    private static final Split.Terms PACED = new Split.Terms(10, false, -1, "ada", "");

    private NoisyCluster cluster = calm();

    @Test
    void aSlowOwnerLosesItsHotPartitionWholeWithinASecond() {
        cluster.hotRate = BEARABLE_IF_STARVED;
        cluster.stolenCores[0] = 2.8;
        cluster.run(1000);

        assertThat(cluster.hotPartitions())
                .singleElement()
                .matches(hot -> cluster.stolenFrom(hot.owner().node()) == 0);
        assertThat(cluster.stage.overview().policy().deeds())
                .singleElement()
                .matches(deed -> deed.what().contains("its threads wait to be run"));
    }

    @Test
    void nothingIsShedOnceThePolicyIsOff() {
        cluster.stage.ask(new OperatorRequest.SetPolicy(Policy.OFF, "ada"));
        cluster.stage.replaceCoordinator();
        cluster.stolenCores[0] = 4;
        cluster.run(40_000);

        assertThat(cluster.splits()).isEmpty();
    }

    @Test
    void aPinnedPartitionStaysUntilItIsUnpinned() {
        Partition hot = cluster.hotPartitions().get(0);
        cluster.stage.ask(new OperatorRequest.Pin(hot.id(), true, "ada"));
        cluster.stage.ask(new OperatorRequest.SetPolicy(new Policy(20_000, 0, 1000, 1000, 2), "ada"));
        cluster.stolenCores[0] = 4;
        cluster.run(40_000);
        assertThat(cluster.hotPartitions()).containsExactly(hot);
        assertThat(cluster.stage.overview().policy().reasons()).anyMatch(reason -> reason.contains("pinned"));

        cluster.stage.ask(new OperatorRequest.Pin(hot.id(), false, "ada"));
        cluster.run(1000);
        assertThat(cluster.hotPartitions()).doesNotContain(hot);
    }

    @Test
    void onlyAHotOwnerIsToldToAvoidAMachineThatHasLatelyBeenSlow() {
        cluster.stolenCores[5] = 4;
        cluster.run(10_000);
        cluster.stolenCores[5] = 0;
        cluster.run(3000);

        assertThat(cluster.stage.nodes.get(0).toldSlow).containsExactly(5, 17);
        assertThat(cluster.stage.nodes.get(1).toldSlow).isEmpty();
    }

    @Test
    void aNewNodeOnASlowMachineIsNotFilled() {
        cluster = new NoisyCluster(24, 12);
        cluster.hotRate = 100;
        cluster.rateOfEachNode = 100;
        cluster.stolenCores[5] = 4;
        cluster.stage.nodes.get(5).silent = true;
        cluster.run(3000);
        cluster.stage.nodes.get(5).silent = false;
        cluster.run(60_000);
        assertThat(cluster.stage.ownedBy(5)).isEmpty();

        cluster.stolenCores[5] = 0;
        cluster.run(180_000);
        assertThat(cluster.stage.ownedBy(5)).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aNodeThatIsNearlyOutOfMemoryLosesTopicsOnce(int grownPartitions) {
        cluster.hotRate = 100;
        cluster.stage.nodes.forEach(node -> node.memory = TopicMemory.withLimit(22 * ScriptedCluster.PARTITION_BYTES));
        cluster.stage.ownedBy(3).stream()
                .limit(grownPartitions)
                .forEach(each -> cluster.stage.growth.put(each.id(), 1L + 16 / grownPartitions));
        cluster.run(10_000);

        assertThat(cluster.splits())
                .singleElement()
                .matches(split -> split.source().node() == 3 && split.phase() == Phase.DONE)
                .matches(split -> split.kind() == (grownPartitions == 1 ? Split.Kind.SPLIT : Split.Kind.MOVE));
    }

    @Test
    void aHotPartitionGoesToTheQuickestOfMachinesThatAreNeverNamed() {
        cluster.hotRate = BEARABLE_IF_STARVED;
        Arrays.fill(cluster.stolenCores, 0.6);
        cluster.stolenCores[1] = 1.6;
        cluster.stolenCores[9] = 0;
        cluster.run(30_000);
        assertThat(cluster.stage.nodes.get(1).following)
                .as("its first follower")
                .isEqualTo(Incarnation.NONE);
        cluster.stolenCores[0] = 4;
        cluster.run(1000);

        assertThat(cluster.hotPartitions())
                .singleElement()
                .matches(hot -> hot.owner().node() % 12 == 9);
    }

    @Test
    void aLoadThatAStarvedNodeCannotCarryIsDividedAndAllOfItLeaves() {
        cluster.stolenCores[0] = 4;
        cluster.run(1000);
        assertThat(cluster.hotPartitions()).hasSize(3);
        assertThat(cluster.hasBacklog()).isFalse();

        cluster.run(1000);
        assertThat(cluster.hotPartitions())
                .allMatch(hot -> cluster.stolenFrom(hot.owner().node()) == 0);
    }

    @Test
    void oneHiccupMovesNothing() {
        cluster.hotRate = 10_000;
        cluster.stolenCores[0] = 6;
        cluster.run(200);
        cluster.stolenCores[0] = 0;
        cluster.run(5000);

        assertThat(cluster.splits()).isEmpty();
    }

    @Test
    void aClimbingLoadIsSplitBeforeAnythingQueues() {
        cluster.hotRate = 7500;
        cluster.run(5000);
        for (int step = 0; step < 100; step++) {
            cluster.hotRate += 3000;
            cluster.run(100);
            assertThat(cluster.hasBacklog())
                    .as("a backlog at %s", cluster.hotRate)
                    .isFalse();
        }

        assertThat(cluster.stage.commits).anyMatch(commit -> commit.why().contains("its load is climbing"));
    }

    @Test
    void heatThatMovesOnIsSpreadOverAllNodesWhileTheyStillReportTheOldHeat() {
        cluster = new NoisyCluster(9, 3);
        HashRange next = cluster.stage.ownedBy(4).get(0).range();
        cluster.otherHeat.put(next, 7500.0);
        cluster.hotRate = 7500;
        cluster.run(35_000);
        for (int step = 0; step < 150; step++) {
            cluster.hotRate = Math.min(400_000, cluster.hotRate + 7000);
            cluster.run(100);
        }
        Map<Partition, Double> old = cluster.hotPartitions().stream()
                .filter(hot -> hot.owner().node() != 4)
                .collect(Collectors.toMap(hot -> hot, cluster::rateOf));

        cluster.hotRate = 7500;
        cluster.stage.heatOf = partition -> old.getOrDefault(partition, cluster.rateOf(partition));
        for (int step = 0; step < 12; step++) {
            cluster.otherHeat.merge(next, 7000.0, Double::sum);
            cluster.run(100);
            assertThat(cluster.hasBacklog()).isFalse();
        }
        assertThat(cluster.stage.table.partitions())
                .filteredOn(piece -> next.contains(piece.range().first()))
                .extracting(Partition::owner)
                .hasSize(8)
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource({"0, 8", "20000, 6"})
    void noNodeGetsTwoPiecesOfASoaringLoadThoughSomeAreSlow(int slowForMs, int ways) {
        cluster = new NoisyCluster(9, 9);
        cluster.rateOfEachNode = 100;
        cluster.hotRate = 7500;
        cluster.run(35_000);
        Arrays.fill(cluster.stolenCores, 6, 9, 3);
        cluster.run(slowForMs);
        for (int step = 0; step < 30 && cluster.hotPartitions().size() == 1; step++) {
            cluster.hotRate += 7000;
            cluster.run(100);
        }

        assertThat(cluster.hotPartitions())
                .extracting(Partition::owner)
                .hasSize(ways)
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource({"65000, 9000", "80000, 0"})
    void whatReadersFillIsDividedOnlyOnceThatHasLastedOrItsWritersAreBehind(int rate, int wholeForMs) {
        cluster.stage.readsOf = partition -> 4 * cluster.rateOf(partition);
        cluster.hotRate = rate;
        cluster.run(wholeForMs);
        assertThat(cluster.hotPartitions()).hasSize(1);

        cluster.run(4000);
        assertThat(cluster.hotPartitions()).hasSizeGreaterThan(1);
    }

    @Test
    void whatItHasSplitIsMergedOnceItHasCooledAndAnOperatorsSplitIsNot() {
        int partitions = cluster.stage.table.partitions().size();
        cluster.stage.split(cluster.stage.ownedBy(5).get(0).id());
        cluster.hotRate = 150_000;
        cluster.run(10_000);
        assertThat(cluster.hotPartitions()).hasSizeGreaterThan(2);

        cluster.stage.replaceCoordinator();
        cluster.hotRate = 100;
        cluster.run(120_000);
        assertThat(cluster.hotPartitions()).hasSize(1);
        assertThat(cluster.stage.table.partitions()).hasSize(partitions + 1);
    }

    @Test
    void thePiecesOfAnOperatorsSplitAreLeftAsTheyAreForACooldown() {
        cluster.hotRate = 150_000;
        cluster.run(10_000);
        Split split = cluster.stage.split(cluster.hotPartitions().get(1).id());
        cluster.run(1000);
        List<HashRange> pieces = split.children().stream().map(Child::range).toList();

        cluster.hotRate = 100;
        cluster.run(200_000);
        assertThat(cluster.hotPartitions()).extracting(Partition::range).containsAll(pieces);
        cluster.run(200_000);
        assertThat(cluster.hotPartitions()).hasSize(2);
    }

    @Test
    void aLoadThatHasRisenAndLeftRoomMovesWholeOffASlowMachine() {
        cluster = new NoisyCluster(24, 12);
        cluster.hotRate = 2000;
        cluster.run(35_000);
        cluster.hotRate = BEARABLE_IF_STARVED;
        cluster.run(2000);
        cluster.stolenCores[0] = 2.8;
        cluster.run(1000);

        assertThat(cluster.hotPartitions())
                .singleElement()
                .matches(hot -> cluster.stolenFrom(hot.owner().node()) == 0);
    }

    @Test
    void anOperatorsSplitFollowsAPartitionThatHasJustBeenMoved() {
        cluster.hotRate = BEARABLE_IF_STARVED;
        long known = cluster.hotPartitions().get(0).id();
        cluster.stolenCores[0] = 2.8;
        cluster.run(1000);
        long moved = cluster.hotPartitions().get(0).id();

        assertThat(cluster.stage.split(known).parent()).isEqualTo(moved).isNotEqualTo(known);
    }

    @Test
    void whatAnOperatorHasAbortedIsNotBegunAgainAtOnce() {
        cluster.stage.copied = 0.1;
        cluster.stolenCores[0] = 2.8;
        cluster.run(1000);
        cluster.stage.granted(new OperatorRequest.Abort(cluster.splits().get(0).id(), "ada"));
        cluster.run(20_000);

        assertThat(cluster.changes()).isEqualTo(1);
    }

    @Test
    void aSlowMachineOfAnEvenlyLoadedClusterIsEmptiedAndLaterFilledAgain() {
        cluster = new NoisyCluster(6, 6);
        cluster.rateOfEachNode = 2000;
        cluster.hotRate = 500;
        cluster.run(20_000);
        cluster.stolenCores[0] = 4;
        cluster.run(4000);
        assertThat(cluster.stage.ownedBy(0)).isEmpty();

        cluster.run(120_000);
        assertThat(cluster.stage.ownedBy(0)).isEmpty();
        cluster.stolenCores[0] = 0;
        cluster.run(180_000);
        assertThat(cluster.stage.ownedBy(0)).isNotEmpty();
    }

    @Test
    void aSlowNodeWithManyPartitionsLosesSeveralInEachRingVersion() {
        cluster = new NoisyCluster(120, 120, 120 * 40, usual -> usual);
        cluster.hotRate = 20;
        cluster.run(5000);
        long ringBefore = cluster.stage.table.ringVersion();
        cluster.stolenCores[0] = 4;
        cluster.run(36_000);

        assertThat(cluster.stage.ownedBy(0)).isEmpty();
        assertThat(cluster.stage.table.ringVersion() - ringBefore).isLessThanOrEqualTo(25);
    }

    @Test
    void inALargeClusterANodeWithRoomKeepsItsOtherPartitionsBesideAHotOne() {
        cluster = new NoisyCluster(32, 32, 32 * 40, usual -> usual);
        cluster.rateOfEachNode = 5000;
        cluster.hotRate = 7000;
        cluster.run(5000);
        cluster.stage.nodes.get(9).silent = true;
        cluster.run(3000);
        cluster.stage.nodes.get(9).silent = false;
        cluster.run(70_000);

        assertThat(cluster.stage.ownedBy(9)).hasSizeGreaterThan(30);
        assertThat(cluster.stage.ownedBy(0)).hasSizeGreaterThanOrEqualTo(39);
    }

    @Test
    void aPieceThatHasJustGrownOnlyMovesWhenItsSlowOwnerFallsBehind() {
        cluster = new NoisyCluster(24, 12);
        cluster.rateOfEachNode = 5000;
        cluster.capacity = 22_000;
        cluster.hotRate = 1500;
        cluster.run(35_000);
        cluster.hotRate = 7000;
        cluster.run(2000);
        cluster.stolenCores[0] = 4.5;
        cluster.run(1500);

        assertThat(cluster.hotPartitions())
                .singleElement()
                .matches(hot -> cluster.stolenFrom(hot.owner().node()) == 0);
    }

    @Test
    void aFullOwnersPartitionIsSpreadUntilNoQueueIsLeft() {
        cluster.hotRate = 400_000;
        cluster.run(1000);
        assertThat(cluster.hotPartitions()).hasSizeGreaterThanOrEqualTo(4);

        cluster.run(10_000);
        List<Split> early = cluster.splits();
        assertThat(early).hasSizeLessThanOrEqualTo(8);
        for (int second = 0; second < 120; second++) {
            assertThat(cluster.hasBacklog()).isFalse();
            cluster.run(1000);
        }
        assertThat(cluster.splits())
                .as("only pieces that weren't needed are merged")
                .allMatch(split -> early.contains(split) || split.kind() == Split.Kind.MERGE);
    }

    @Test
    void aPartitionThatSlowsEachOwnerDownIsDividedAndNotChased() {
        cluster.hotRate = BEARABLE_IF_STARVED;
        for (int step = 0; step < 300; step++) {
            Arrays.fill(cluster.stolenCores, 0);
            if (cluster.hotPartitions().size() == 1) {
                cluster.stolenCores[cluster.hotPartitions().get(0).owner().node() % cluster.stolenCores.length] = 2.8;
            }
            cluster.run(100);
        }

        assertThat(cluster.hotPartitions()).hasSize(2);
        assertThat(cluster.changes()).isLessThanOrEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPacedOrHeldSplitGoesOnAsItWasWithAQuickSource(boolean held) {
        cluster.stage.copied = 0.1;
        Split.Terms terms = new Split.Terms(10, held, -1, "ada", "");
        Split split = cluster.stage.granted(
                ScriptedCluster.divide(cluster.hotPartitions().get(0).id(), 2, terms));
        cluster.stolenCores[0] = 4;
        cluster.run(1000);

        Split now = cluster.stage.now(split);
        assertThat(now.phase()).isEqualTo(Phase.INTENT);
        assertThat(now.terms()).isEqualTo(terms);
        assertThat(now.source()).isEqualTo(cluster.hotPartitions().get(0).owner());
        assertThat(cluster.stolenFrom(now.source().node())).isZero();
    }

    @Test
    void aPaceIsLiftedOnlyWhenNoOneNodeHasCaughtUpForSeconds() {
        cluster.stage.copied = 0.1;
        Split split = cluster.stage.granted(
                ScriptedCluster.divide(cluster.hotPartitions().get(0).id(), 2, PACED));
        cluster.hotRate = 90_000;
        cluster.run(4000);
        assertThat(cluster.stage.now(split).terms()).isEqualTo(PACED);

        cluster.run(2000);
        assertThat(cluster.stage.now(split).terms().topicsPerSecond()).isZero();
    }

    @Test
    void withEvenLoadOnHealthyMachinesNothingMovesInTenMinutes() {
        cluster = new NoisyCluster(12, 6);
        cluster.rateOfEachNode = 20_000;
        cluster.hotRate = 5000;
        cluster.run(600_000);

        assertThat(cluster.splits()).isEmpty();
    }

    @Test
    void norDoesAnythingWhenEveryMachineIsSlow() {
        Arrays.fill(cluster.stolenCores, 2.5);
        cluster.run(30_000);

        assertThat(cluster.changes()).isZero();
    }

    @Test
    void aFullClusterSaysSoAndStopsMoving() {
        cluster.rateOfEachNode = 90_000;
        cluster.run(2000);
        long changes = cluster.changes();
        cluster.run(30_000);

        assertThat(cluster.changes()).isEqualTo(changes).isLessThanOrEqualTo(1);
        assertThat(cluster.stage.overview().waitingFor())
                .singleElement()
                .asString()
                .contains("add nodes");
    }

    /** Without shedding, 40% and 48% of the hot appends meet trouble on the recordings' machine 7. */
    @ParameterizedTest
    @CsvSource({"400, 2, 170", "1000, 1, 185"})
    void theRecordedSlowMachinesCauseFewMovesAndNoEviction(int nodes, int recording, int mostRingVersions)
            throws IOException {
        cluster = new NoisyCluster(nodes, NoisyCluster.RECORDED_MACHINES);
        long ringBefore = cluster.stage.table.ringVersion();
        for (String second : NoisyCluster.recording(recording)) {
            cluster.steal(second, 7);
            cluster.run(1000);
        }

        assertThat(cluster.troubledShare()).isLessThan(0.1);
        assertThat(cluster.changes()).isBetween(1L, 12L);
        assertThat(cluster.stage.table.ringVersion() - ringBefore)
                .as("with the machines that are emptied")
                .isLessThanOrEqualTo(mostRingVersions);
        assertThat(cluster.stage.commits).noneMatch(commit -> commit.why().contains("evicted"));
    }

    private static NoisyCluster calm() {
        NoisyCluster calm = new NoisyCluster(24, 12);
        calm.run(35_000);
        return calm;
    }
}
