package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A real coordinator sheds load among the scripted nodes of a {@link NoisyCluster}. */
class SheddingTest {
    private static final int RECORDED_MACHINES = 50;
    private static final Split.Terms PACED = new Split.Terms(10, false, -1, "ada", "");

    private NoisyCluster cluster = calm(true);

    @Test
    void aSlowOwnerLosesItsHotPartitionWholeWithinASecond() {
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
    void nothingIsShedUnlessThatIsTurnedOn() {
        cluster = calm(false);
        cluster.stolenCores[0] = 4;
        cluster.run(10_000);

        assertThat(cluster.changes()).isZero();
    }

    @Test
    void aFullOwnersPartitionIsSpreadUntilNoQueueIsLeft() {
        cluster.hotRate = 400_000;
        cluster.run(1000);
        assertThat(cluster.hotPartitions()).hasSizeGreaterThanOrEqualTo(4);

        cluster.run(10_000);
        long changes = cluster.changes();
        assertThat(cluster.hasBacklog()).isFalse();
        cluster.run(30_000);
        assertThat(cluster.changes()).isEqualTo(changes).isLessThanOrEqualTo(8);
    }

    @Test
    void aPartitionThatSlowsEachOwnerDownIsDividedAndNotChased() {
        for (int step = 0; step < 300; step++) {
            Arrays.fill(cluster.stolenCores, 0);
            if (cluster.hotPartitions().size() == 1) {
                cluster.stolenCores[cluster.hotPartitions().get(0).owner().node() % cluster.stolenCores.length] = 2.8;
            }
            cluster.run(100);
        }

        assertThat(cluster.hotPartitions()).hasSize(4);
        assertThat(cluster.changes()).isLessThanOrEqualTo(3);
    }

    @Test
    void aPacedSplitIsHurriedAndNotAborted() {
        cluster.stage.copied = 0.1;
        Split split = cluster.stage.granted(
                ScriptedCluster.divide(cluster.hotPartitions().get(0).id(), 2, PACED));
        cluster.stolenCores[0] = 4;
        cluster.run(1000);

        assertThat(cluster.stage.now(split).phase()).isEqualTo(Phase.INTENT);
        assertThat(cluster.stage.now(split).terms().topicsPerSecond()).isZero();
    }

    @Test
    void withEvenLoadOnHealthyMachinesNothingMovesInTenMinutes() {
        cluster = new NoisyCluster(12, 6, true);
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
        assertThat(cluster.stage.overview().policy().reasons())
                .singleElement()
                .asString()
                .contains("add nodes");
    }

    /** Without shedding, 40% and 48% of the hot appends meet trouble on the recordings' machine 7. */
    @ParameterizedTest
    @CsvSource({"400, 2", "1000, 1"})
    void theRecordedSlowMachinesCauseFewMovesAndNoEviction(int nodes, int recording) throws IOException {
        List<String> seconds = Files.readAllLines(Path.of("../workloads/stolen-cores-" + recording + ".csv"));
        cluster = new NoisyCluster(nodes, RECORDED_MACHINES, true);
        long ringBefore = cluster.stage.table.ringVersion();
        for (String second : seconds.subList(1, seconds.size())) {
            String[] cores = second.split(",", -1);
            Arrays.setAll(
                    cluster.stolenCores, machine -> Double.parseDouble(cores[1 + (machine + 7) % RECORDED_MACHINES]));
            cluster.run(1000);
        }

        assertThat(cluster.troubledShare()).isLessThan(0.1);
        assertThat(cluster.changes()).isBetween(1L, 12L);
        assertThat(cluster.stage.table.ringVersion() - ringBefore).isLessThanOrEqualTo(12);
        assertThat(cluster.stage.commits).noneMatch(commit -> commit.why().contains("evicted"));
    }

    private static NoisyCluster calm(boolean shedsLoad) {
        NoisyCluster calm = new NoisyCluster(24, 12, shedsLoad);
        calm.run(35_000);
        return calm;
    }
}
