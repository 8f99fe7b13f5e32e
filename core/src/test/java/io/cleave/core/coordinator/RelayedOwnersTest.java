package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.table.Partition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A partition that needs relays is divided until it doesn't, where there are machines for that. */
class RelayedOwnersTest {
    private static final int MACHINES = 24;

    private NoisyCluster cluster = cluster(4 * MACHINES, MACHINES);

    @ParameterizedTest
    @CsvSource({"12000, 2, 1", "45000, 8, 1", "56000, 10, 6"})
    void itIsSpreadOverMachinesAndThenLeftAlone(double rate, int pieces, int changes) {
        cluster.hotRate = rate;
        cluster.run(35_000);
        cluster.hasManyWriters = true;
        cluster.run(120_000);

        assertThat(cluster.hotPartitions())
                .hasSize(pieces)
                .noneMatch(hot -> cluster.hasRelays(hot.owner().node()));
        assertThat(machines()).doesNotHaveDuplicates();
        assertThat(cluster.changes()).isEqualTo(changes);
    }

    @Test
    void relaysThatServeOnlyForAMomentDivideNothing() {
        cluster.run(35_000);
        for (int burst = 0; burst < 5; burst++) {
            cluster.hasManyWriters = true;
            cluster.run(4000);
            cluster.hasManyWriters = false;
            cluster.run(1000);
        }

        assertThat(cluster.splits()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"24, 4, 640", "24, 24, 6000"})
    void relaysStayWherePiecesWouldNeedThemToo(int nodes, int machines, double rateOfEachNode) {
        cluster = cluster(nodes, machines);
        cluster.rateOfEachNode = rateOfEachNode;
        cluster.hasManyWriters = true;
        cluster.run(60_000);

        assertThat(cluster.hotPartitions()).hasSize(1);
        assertThat(cluster.stage.overview().policy().reasons()).anyMatch(reason -> reason.contains("needs relays"));
    }

    @Test
    void aPinnedPartitionKeepsItsRelays() {
        cluster.stage.ask(new OperatorRequest.Pin(cluster.hotPartitions().get(0).id(), true, "ada"));
        cluster.hasManyWriters = true;
        cluster.run(60_000);

        assertThat(cluster.splits()).isEmpty();
    }

    @Test
    void piecesAreMergedOnceTheyHaveCooled() {
        cluster.hasManyWriters = true;
        cluster.run(40_000);
        assertThat(cluster.hotPartitions()).hasSize(8);

        cluster.hotRate = 3000;
        cluster.run(180_000);
        assertThat(cluster.hotPartitions()).hasSize(1);
    }

    @Test
    void aSmallPieceStillLeavesASlowMachineForOneThatHasNoOther() {
        cluster = cluster(400, MACHINES);
        cluster.hasManyWriters = true;
        cluster.run(40_000);
        cluster.stage.split(cluster.hotPartitions().get(0).id());
        cluster.run(5000);
        for (int spell = 0; spell < 4; spell++) {
            int slow = machines().get(0);
            cluster.stolenCores[slow] = 4;
            cluster.run(1000);
            assertThat(machines()).doesNotContain(slow).doesNotHaveDuplicates();
            cluster.stolenCores[slow] = 0;
            cluster.run(20_000);
        }
    }

    private List<Integer> machines() {
        return cluster.hotPartitions().stream()
                .map(Partition::owner)
                .map(owner -> owner.node() % MACHINES)
                .toList();
    }

    private static NoisyCluster cluster(int nodes, int machines) {
        NoisyCluster cluster = new NoisyCluster(nodes, machines);
        cluster.capacity = 100_000;
        return cluster;
    }
}
