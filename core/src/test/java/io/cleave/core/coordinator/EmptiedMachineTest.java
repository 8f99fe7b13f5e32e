package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Split;
import org.junit.jupiter.api.Test;

/** A machine that has been emptied for being slow, and has just been let back. */
class EmptiedMachineTest {
    private static final int SLOW = 20;

    @Test
    void itGetsNoPieceOfAHotPartitionThoughItIsTheLightest() {
        NoisyCluster cluster = new NoisyCluster(32, 32, 32 * 10, usual -> usual);
        cluster.rateOfEachNode = 5000;
        cluster.hotRate = 11_000;
        cluster.run(35_000);
        cluster.stolenCores[SLOW] = 4;
        cluster.run(36_000);
        cluster.stolenCores[SLOW] = 0;
        cluster.run(65_000);
        assertThat(cluster.stage.ownedBy(SLOW)).isEmpty();

        Split split = cluster.stage.split(cluster.hotPartitions().get(0).id());

        assertThat(split.moving())
                .singleElement()
                .matches(child -> child.destination().node() != SLOW);
    }
}
