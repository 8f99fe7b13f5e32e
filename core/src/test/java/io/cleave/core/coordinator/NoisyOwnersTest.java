package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.table.Partition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A hot partition leaves a machine whose waits grow, before that is named as slow. */
class NoisyOwnersTest {
    private static final int MACHINES = 16;

    private NoisyCluster cluster = calm(MACHINES);

    @Test
    void itLeavesAMachineThatIsNotYetSlow() {
        cluster.stolenCores[0] = 1.3;
        cluster.run(10_000);

        assertThat(cluster.stage.overview().policy().deeds())
                .singleElement()
                .matches(deed -> deed.what().contains("its machine's waits have grown"));
        assertThat(hotMachine(MACHINES)).isNotZero();
    }

    @Test
    void itStaysWhereThereAreFewMachines() {
        cluster = calm(8);
        cluster.stolenCores[0] = 1.3;
        cluster.run(30_000);

        assertThat(cluster.splits()).isEmpty();
    }

    @Test
    void noiseThatFollowsThePartitionMovesItEverMoreRarely() {
        for (int step = 0; step < 1200; step++) {
            Arrays.fill(cluster.stolenCores, 0);
            cluster.stolenCores[hotMachine(MACHINES)] = 1.3;
            cluster.run(500);
        }

        assertThat(cluster.changes()).isBetween(3L, 8L);
    }

    /** Without this rule, they do in 22% and 36% of the seconds. */
    @ParameterizedTest
    @CsvSource({"1, 0.1", "2, 0.25"})
    void onTheRecordedMachinesItsPiecesSeldomMeetALargeLoss(int recording, double mostShareOfSeconds)
            throws IOException {
        cluster = new NoisyCluster(4 * NoisyCluster.RECORDED_MACHINES, NoisyCluster.RECORDED_MACHINES);

        assertThat(shareOfSecondsThatMeetALargeLoss(recording)).isLessThan(mostShareOfSeconds);
        assertThat(cluster.changes()).isLessThan(30);
    }

    @ParameterizedTest
    @CsvSource({"400, 2", "1000, 1"})
    void withOneOwnerToAMachineTheRecordingsCauseFewChangesAndCallUpFewSpares(int nodes, int recording)
            throws IOException {
        cluster = new NoisyCluster(
                nodes,
                NoisyCluster.RECORDED_MACHINES,
                2048,
                usual -> usual.withLeastOwners(CoordinatorSettings.USUAL_LEAST_OWNERS)
                        .relayingAbove(25_000));
        cluster.rateOfEachNode = 255_000.0 / nodes;
        long ringBefore = cluster.stage.table.ringVersion();
        long ownersBefore = owners();

        double share = shareOfSecondsThatMeetALargeLoss(recording);
        assertThat(share).isLessThan(0.15);
        assertThat(cluster.hotPartitions())
                .noneMatch(hot -> cluster.hasRelays(hot.owner().node()));
        assertThat(cluster.changes()).isLessThan(20);
        assertThat(cluster.stage.table.ringVersion() - ringBefore).isLessThan(200);
        assertThat(owners()).isLessThanOrEqualTo(ownersBefore + 4);
        assertThat(cluster.stage.commits).noneMatch(commit -> commit.why().contains("evicted"));
    }

    /** In which the machine of any piece has lost over two cores, after a warm-up. */
    private double shareOfSecondsThatMeetALargeLoss(int recording) throws IOException {
        cluster.hasManyWriters = true;
        List<Boolean> meets = new ArrayList<>();
        for (String second : NoisyCluster.recording(recording)) {
            cluster.steal(second, 0);
            meets.add(cluster.hotPartitions().stream()
                    .anyMatch(hot -> cluster.stolenFrom(hot.owner().node()) > 2));
            cluster.run(1000);
        }
        return meets.stream().skip(30).mapToInt(met -> met ? 1 : 0).average().orElseThrow();
    }

    private long owners() {
        return cluster.stage.table.partitions().stream()
                .map(Partition::owner)
                .distinct()
                .count();
    }

    private int hotMachine(int machines) {
        return cluster.hotPartitions().get(0).owner().node() % machines;
    }

    private static NoisyCluster calm(int machines) {
        NoisyCluster calm = new NoisyCluster(2 * machines, machines);
        calm.hotRate = 20_000;
        calm.run(35_000);
        return calm;
    }
}
