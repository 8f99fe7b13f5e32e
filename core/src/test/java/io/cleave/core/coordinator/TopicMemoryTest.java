package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorAnswer.Reason;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.protocol.Control;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Change;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.core.topic.TopicMemory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No decision sends a node more topics than it has memory for. Each of the six nodes starts with four partitions. */
class TopicMemoryTest {
    private static final Split.Terms HELD = new Split.Terms(0, true, -1, "ada", "");

    private final ScriptedCluster stage = new ScriptedCluster();

    @Test
    void aSplitGoesToANodeWithRoomThoughOthersAreLessBusy() {
        limitAllTo(4);
        limit(5, 5);
        stage.heat.put(firstOf(5), 1000.0);
        stage.run(500);

        assertThat(stage.split(firstOf(0)).moving())
                .allMatch(child -> child.destination().node() == 5);
    }

    @Test
    void aSplitOrMoveThatFitsNowhereIsRefused() {
        limitAllTo(4);

        assertThat(stage.refused(ScriptedCluster.divide(firstOf(0), 2, ScriptedCluster.PLAIN), Reason.CONFLICT))
                .contains("no other node has memory for 500 more topics");
        assertThat(stage.refused(
                        new OperatorRequest.Move(firstOf(0), List.of(3), ScriptedCluster.PLAIN, false),
                        Reason.CONFLICT))
                .contains("node 3 has no memory for 1000 more topics");
    }

    @Test
    void aCopyUnderWayCountsAgainstItsDestination() {
        limitAllTo(5);
        stage.copied = 0.5;
        stage.granted(new OperatorRequest.Move(firstOf(0), List.of(3), ScriptedCluster.PLAIN, false));

        stage.refused(new OperatorRequest.Move(firstOf(1), List.of(3), ScriptedCluster.PLAIN, false), Reason.CONFLICT);
    }

    @Test
    void aHeldCopyCountsWithWhatItsPartitionHasGainedSince() {
        limitAllTo(6);
        long growing = firstOf(0);
        stage.granted(new OperatorRequest.Move(growing, List.of(3), HELD, false));
        stage.growth.put(growing, 2L);
        stage.run(2000);

        stage.refused(new OperatorRequest.Move(firstOf(1), List.of(3), ScriptedCluster.PLAIN, false), Reason.CONFLICT);
    }

    @Test
    void aHeldCopyThatOutgrowsItsDestinationsReserveIsAborted() {
        limitAllTo(5);
        long growing = firstOf(0);
        long move = stage.granted(new OperatorRequest.Move(growing, List.of(3), HELD, false))
                .id();

        stage.growth.put(growing, 6L);
        stage.run(2000);
        assertThat(stage.table.split(move).orElseThrow().phase()).isEqualTo(Phase.INTENT);

        stage.growth.put(growing, 7L);
        stage.run(2000);
        assertThat(stage.table.split(move).orElseThrow().timeline().ending()).contains("node 3 has no memory");
    }

    @Test
    void aDrainWaitsForRoomAndSaysSo() {
        limitAllTo(4);
        limit(1, 5);
        stage.ask(new OperatorRequest.Drain(0, true, "ada"));
        stage.run(3000);
        assertThat(partitionCounts()).containsExactly(3, 5, 4, 4, 4, 4);
        assertThat(stage.overview().waitingFor()).singleElement().asString().contains("node 0 can't be emptied");

        limit(2, 7);
        stage.run(3000);

        assertThat(partitionCounts()).containsExactly(0, 5, 7, 4, 4, 4);
        assertThat(stage.overview().waitingFor()).isEmpty();
    }

    @Test
    void aNodeThatIsStoppedHandsOverIntoTheReserve() {
        limitAllTo(4);
        stage.receive(new Control.Leaving(stage.member(0).incarnation()));

        stage.runUntil(() -> stage.ownedBy(0).isEmpty());

        assertThat(stage.closedLogs).isEmpty();
    }

    @Test
    void aSmallNodeIsFilledOnlyToItsLimitAndHoldsUpNoOther() {
        stage.nodes.add(new ScriptedCluster.Actor(6));
        stage.nodes.add(new ScriptedCluster.Actor(7));
        limit(6, 1);

        stage.run(20_000);

        assertThat(stage.ownedBy(6)).hasSize(1);
        assertThat(stage.ownedBy(7)).hasSize(3);
    }

    @Test
    void moreHeirsAreChosenRatherThanUseTheirReserves() {
        limitAllTo(5);

        lose(0);

        assertThat(partitionCounts()).containsExactlyInAnyOrder(0, 5, 5, 5, 5, 4);
    }

    @Test
    void fullNodesInheritIntoTheirReservesJustWhatTheyWereWarnedOf() {
        limitAllTo(4);
        List<Partition> estate = stage.ownedBy(0);
        stage.nodes.get(0).silent = true;
        stage.runUntil(() -> stage.nodes.stream().anyMatch(node -> node.warnings > 0));
        stage.heat.put(firstOf(1), 1000.0);

        lose(0);

        for (Partition was : estate) {
            assertThat(stage.node(stage.partition(was.id()).owner()).warnedOf).contains(was.range());
        }
        assertThat(stage.nodes.stream().mapToInt(node -> node.warnedOf.size()).sum())
                .isEqualTo(estate.size());
    }

    @Test
    void whatFitsInNoReserveWaitsForItsOwnNode() {
        limitAllTo(2);
        limit(1, 3);

        lose(0);
        assertThat(partitionCounts()).containsExactly(2, 6, 4, 4, 4, 4);
        assertThat(stage.overview().waitingFor()).singleElement().asString().contains("a node with memory");

        limit(0, 0);
        stage.nodes.get(0).silent = false;
        stage.run(3000);
        assertThat(stage.table.evicted()).isEmpty();
        assertThat(partitionCounts()).containsExactly(2, 6, 4, 4, 4, 4);
    }

    @Test
    void aNewLeaseHolderTakesPartitionsThatItNeverMeasuredToBeAverage() {
        limitAllTo(2);
        stage.nodes.get(0).silent = true;
        stage.replaceCoordinator();

        stage.run(15_000);

        assertThat(stage.down()).containsExactly(0);
        assertThat(partitionCounts()).containsOnly(4);
    }

    @Test
    void aPartitionThatWasNeverMeasuredIsTakenToBeAsLargeAsItsRangeIsWide() {
        PartitionLoads loads = new PartitionLoads(new TermClock(stage));
        Incarnation heard = stage.member(1).incarnation();
        loads.heard(stage.heartbeat(stage.nodes.get(1), heard), new TableIndex(stage.table));

        // The 24 partitions are equally wide.
        assertThat(loads.heapBytesOf(new Partition(-1, HashRange.evenShare(0, 2), heard, 0, List.of())))
                .isEqualTo(12 * ScriptedCluster.PARTITION_BYTES);
    }

    @Test
    void largePartitionsOfSeveralLostNodesDoNotOverfillAnHeir() {
        loseTwoNodesWithLargePartitions(3, () -> {});

        assertThat(heldByNodeFive()).isBetween(5L, 24L);
    }

    @Test
    void norDoTheyIfTheLeaseHolderIsNew() {
        loseTwoNodesWithLargePartitions(3, stage::replaceCoordinator);

        assertThat(heldByNodeFive()).isBetween(22L, 24L);
    }

    @Test
    void norIfTheyAreSixTimesAsLargeAsTheirRangesSuggest() {
        loseTwoNodesWithLargePartitions(6, stage::replaceCoordinator);

        KnownBug.stillShows(
                "kb21-holes-in-the-reserve", () -> assertThat(heldByNodeFive()).isLessThanOrEqualTo(24));
    }

    @Test
    void fromLevelTwoOnSuchSizesAreNotedOnceForTheSuccessor() {
        stage.commit(new Change.RaiseFormatLevel(FormatLevel.SECOND), stage.table.ringVersion());
        stage.replaceCoordinator();
        limitAllTo(12);
        stage.run(6000);
        assertThat(notes()).as("in an even cluster").isZero();
        List.of(0, 3).forEach(node -> stage.ownedBy(node).forEach(large -> stage.growth.put(large.id(), 6L)));
        stage.run(20_000);
        assertThat(notes()).isOne();

        loseTwoNodesWithLargePartitions(6, stage::replaceCoordinator);

        assertThat(heldByNodeFive()).isBetween(10L, 24L);
    }

    private long notes() {
        return stage.commits.stream()
                .filter(commit -> commit.why().contains("the sizes of"))
                .count();
    }

    @Test
    void aNewLeaseHolderStillUsesTheReservesOfNodesThatAreJustOverTheirLimits() {
        stage.nodes.forEach(node -> node.memory = new TopicMemory(7 * ScriptedCluster.PARTITION_BYTES));
        stage.run(500);
        List.of(0, 3).forEach(node -> stage.nodes.get(node).silent = true);
        stage.replaceCoordinator();

        stage.run(15_000);

        assertThat(partitionCounts()).containsExactly(0, 6, 6, 0, 6, 6);
    }

    /** Only node 5 has room, for 24 partitions of the usual size. */
    private void loseTwoNodesWithLargePartitions(long size, Runnable meanwhile) {
        limitAllTo(2);
        limit(5, 12);
        List.of(0, 3).forEach(node -> limit(node, 4 * (int) size));
        List.of(0, 3).forEach(node -> stage.ownedBy(node).forEach(large -> stage.growth.put(large.id(), size)));
        stage.run(500);
        List.of(0, 3).forEach(node -> stage.nodes.get(node).silent = true);
        meanwhile.run();
        stage.run(15_000);
        assertThat(stage.down()).containsExactly(0, 3);
    }

    private long heldByNodeFive() {
        return stage.ownedBy(5).stream()
                .mapToLong(partition -> stage.growth.getOrDefault(partition.id(), 1L))
                .sum();
    }

    private void lose(int node) {
        stage.nodes.get(node).silent = true;
        stage.run(3000);
    }

    private void limitAllTo(int partitions) {
        IntStream.range(0, stage.nodes.size()).forEach(node -> limit(node, partitions));
        stage.run(500);
    }

    /** Its reserve holds as many again. */
    private void limit(int node, int partitions) {
        stage.nodes.get(node).memory = new TopicMemory(2 * partitions * ScriptedCluster.PARTITION_BYTES);
    }

    private long firstOf(int node) {
        return stage.ownedBy(node).get(0).id();
    }

    private List<Integer> partitionCounts() {
        return IntStream.range(0, stage.nodes.size())
                .mapToObj(node -> stage.ownedBy(node).size())
                .toList();
    }
}
