package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A hot partition leaves a machine whose waits grow, before that is named as slow. */
class NoisyOwnersTest {
    private static final int MACHINES = 16;
    private static final int RECORDED_MACHINES = 50;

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
        List<String> seconds = Files.readAllLines(Path.of("../workloads/stolen-cores-" + recording + ".csv"));
        cluster = new NoisyCluster(4 * RECORDED_MACHINES, RECORDED_MACHINES);
        cluster.hasManyWriters = true;
        int warmUp = 30;
        int met = 0;
        for (int second = 1; second < seconds.size(); second++) {
            String[] cores = seconds.get(second).split(",", -1);
            Arrays.setAll(cluster.stolenCores, machine -> Double.parseDouble(cores[1 + machine]));
            boolean meets = cluster.hotPartitions().stream()
                    .anyMatch(hot -> cluster.stolenFrom(hot.owner().node()) > 2);
            met += second > warmUp && meets ? 1 : 0;
            cluster.run(1000);
        }

        assertThat((double) met / (seconds.size() - warmUp)).isLessThan(mostShareOfSeconds);
        assertThat(cluster.changes()).isLessThan(seconds.size() / 5);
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
