package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.ScriptedCluster.Actor;
import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.protocol.Control;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.topic.TopicMemory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sixteen nodes on four machines, of which one on each machine is to own its partitions. Node n is on machine n % 4. */
class SpareNodesTest {
    private static final long MINUTE = 60_000;
    private static final int PARTITIONS = 48;

    private final ScriptedCluster cluster = new ScriptedCluster(
            IntStream.range(0, 16)
                    .mapToObj(id -> new Actor(id, 0, "m" + id % 4))
                    .toList(),
            PARTITIONS,
            FormatLevel.newest(),
            settings -> settings.withLeastOwners(4));

    @Test
    void theRingGoesToOneNodeOfEachMachineAndStaysThere() {
        cluster.heatOf = partition -> 100;
        int commits = cluster.commits.size();
        cluster.run(10 * MINUTE);

        assertThat(owners()).containsExactly(0, 1, 2, 3);
        assertThat(owners())
                .allSatisfy(node -> assertThat(cluster.ownedBy(node)).hasSize(PARTITIONS / 4));
        assertThat(cluster.commits.subList(commits, cluster.commits.size()))
                .noneMatch(commit -> commit.toString().contains("PutSplit"));
    }

    @Test
    void aSpareTakesTheDeadOwnersPlaceAndThatIsASpareWhenItReturns() {
        cluster.nodes.get(1).silent = true;
        cluster.run(MINUTE);
        assertThat(owners()).containsExactly(0, 2, 3, 5);
        assertThat(cluster.ownedBy(5)).hasSize(PARTITIONS / 4);

        cluster.nodes.get(1).silent = false;
        cluster.run(MINUTE);
        assertThat(owners()).containsExactly(0, 2, 3, 5);
    }

    @Test
    void aLostMachinesPartitionsGoToTheOtherOwners() {
        List.of(1, 5, 9, 13).forEach(node -> cluster.nodes.get(node).silent = true);
        cluster.run(MINUTE);

        assertThat(owners()).containsExactly(0, 2, 3);
    }

    @Test
    void sparesInheritWhatTheOwnersHaveNoMemoryFor() {
        long full = ScriptedCluster.PARTITION_BYTES * PARTITIONS / 4;
        TopicMemory small = IntStream.iterate(1 << 20, heap -> heap + (1 << 16))
                .mapToObj(TopicMemory::ofHeap)
                .filter(memory -> memory.capacityBytes() >= full)
                .findFirst()
                .orElseThrow();
        List.of(0, 2, 3).forEach(node -> cluster.nodes.get(node).memory = small);
        cluster.run(3000);
        List.of(1, 5, 9, 13).forEach(node -> cluster.nodes.get(node).silent = true);
        cluster.run(MINUTE);

        assertThat(owners()).doesNotContain(1).hasSizeGreaterThan(3);
        assertThat(owners().stream()
                        .mapToInt(node -> cluster.ownedBy(node).size())
                        .sum())
                .isEqualTo(PARTITIONS);
    }

    @Test
    void aPieceGoesToAnOwnerWithRoom() {
        cluster.heatOf = partition -> 100;
        cluster.run(MINUTE);
        cluster.await(cluster.split(0), Phase.DONE);

        assertThat(owners()).containsExactly(0, 1, 2, 3);
    }

    @Test
    void aPieceGoesToASpareIfAllOwnersAreBusy() {
        cluster.heatOf = partition -> 2500;
        cluster.run(MINUTE);
        cluster.await(cluster.split(0), Phase.DONE);

        assertThat(owners()).hasSize(5);
    }

    @Test
    void moreAreFilledWhenAllOwnersAreBusyWithSmallPartitions() {
        cluster.heatOf = partition -> 4000;
        cluster.run(MINUTE);

        assertThat(owners()).hasSize(8);
    }

    @Test
    void aShortBurstCallsUpNoSpare() {
        cluster.heatOf = partition -> 100;
        cluster.run(MINUTE);
        cluster.heatOf = partition -> 4000;
        cluster.run(5000);
        cluster.heatOf = partition -> 100;
        cluster.run(MINUTE);

        assertThat(owners()).containsExactly(0, 1, 2, 3);
    }

    @ParameterizedTest
    @CsvSource({"32, 4, 32", "48, 6, 36", "100, 50, 50", "120, 5, 35", "400, 20, 60", "400, 50, 50"})
    void aClusterHasAtLeast32OwnersAndOneForEightNodes(int nodes, int machines, int owners) {
        ScriptedCluster large = new ScriptedCluster(
                IntStream.range(0, nodes)
                        .mapToObj(id -> new Actor(id, 0, "m" + id % machines))
                        .toList(),
                1024,
                FormatLevel.newest(),
                settings -> settings.withLeastOwners(CoordinatorSettings.USUAL_LEAST_OWNERS));

        assertThat(large.table.partitions().stream().map(Partition::owner).distinct())
                .hasSize(owners);
    }

    @Test
    void aRollingRestartLeavesOneOwnerOnEachMachine() {
        for (int node = 0; node < 16; node++) {
            int restarted = node;
            var before = cluster.member(node).incarnation();
            cluster.receive(new Control.Leaving(before));
            cluster.runUntil(() -> !cluster.member(restarted).incarnation().equals(before));
            cluster.run(2000);
        }
        cluster.run(MINUTE);

        assertThat(owners().stream().map(node -> node % 4)).containsExactlyInAnyOrder(0, 1, 2, 3);
    }

    private List<Integer> owners() {
        return cluster.table.partitions().stream()
                .map(partition -> partition.owner().node())
                .distinct()
                .sorted()
                .toList();
    }
}
