package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.log.DiskUsage;
import io.cleave.core.protocol.Control;
import io.cleave.core.ring.Address;
import io.cleave.core.table.FormatLevel;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Six disks of 1,000 GiB. Node n is in zone n % 3 where there are zones. */
class DiskEvenerTest {
    private static final long GIB = 1L << 30;

    @Test
    void aNewDiskTakesFromTheFullestUntilThatIsEvenAndThenFromTheNext() {
        ScriptedCluster stage = cluster(false, FormatLevel.THIRD);

        assertThat(ordersAt(stage, 600, 700, 600, 500, 600, 0)).isEqualTo(Map.of(1, 5));
        assertThat(ordersAt(stage, 600, 550, 600, 500, 600, 150)).isEqualTo(Map.of(1, 5));
        assertThat(ordersAt(stage, 600, 490, 610, 500, 600, 200)).isEqualTo(Map.of(2, 5));
        assertThat(ordersAt(stage, 560, 490, 500, 500, 500, 450)).isEqualTo(Map.of(0, 5));
        assertThat(ordersAt(stage, 520, 490, 500, 500, 500, 490)).isEmpty();
        assertThat(ordersAt(stage, 560, 490, 500, 500, 500, 450))
                .as("a small difference")
                .isEmpty();
    }

    @Test
    void aGiverThatHasNothingToMoveMakesWay() {
        ScriptedCluster stage = cluster(false, FormatLevel.THIRD);
        stage.receive(new Control.NothingToShed(1, 5));

        assertThat(ordersAt(stage, 650, 700, 600, 500, 600, 0)).isEqualTo(Map.of(0, 5));
    }

    @Test
    void aHugeNewDiskIsNotFilledFromOneGiverAlone() {
        ScriptedCluster stage = cluster(false, FormatLevel.THIRD);
        stage.nodes.get(3).storage = new Control.Storage(
                new DiskUsage(100_000 * GIB, 99_700 * GIB, 300 * GIB, DiskUsage.Level.OK), false, List.of());

        assertThat(ordersAt(stage, 900, 750, 750)).isEqualTo(Map.of(0, 3));
        assertThat(ordersAt(stage, 590, 910, 900)).isEqualTo(Map.of(1, 3));
    }

    @Test
    void copiesStayInTheirZone() {
        assertThat(ordersAt(cluster(true, FormatLevel.THIRD), 600, 700, 300, 600, 700, 0))
                .isEqualTo(Map.of(2, 5));
    }

    @Test
    void nothingMovesWhileTheClusterCanStillGoBackToAnEarlierRelease() {
        assertThat(ordersAt(cluster(false, FormatLevel.SECOND), 600, 700, 600, 500, 600, 0))
                .isEmpty();
    }

    /** The taker by giver. */
    private static Map<Integer, Integer> ordersAt(ScriptedCluster stage, int... heldGib) {
        for (int node = 0; node < heldGib.length; node++) {
            stage.nodes.get(node).storage = new Control.Storage(
                    new DiskUsage(1000 * GIB, (1000 - heldGib[node]) * GIB, heldGib[node] * GIB, DiskUsage.Level.OK),
                    false,
                    List.of());
        }
        stage.run(1000);
        stage.takerByGiver.clear();
        stage.run(2000);
        return stage.takerByGiver;
    }

    private static ScriptedCluster cluster(boolean zoned, int formatLevel) {
        return new ScriptedCluster(
                IntStream.range(0, 6)
                        .mapToObj(id ->
                                new ScriptedCluster.Actor(id, Address.ANY_DISK, "m" + id, zoned ? "z" + id % 3 : ""))
                        .toList(),
                24,
                formatLevel);
    }
}
