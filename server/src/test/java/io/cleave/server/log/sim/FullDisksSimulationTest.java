package io.cleave.server.log.sim;

import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.sim.Cluster;
import io.cleave.core.sim.NodeHost;
import io.cleave.core.sim.Seeds;
import io.cleave.core.sim.World;
import io.cleave.core.table.Retention;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(QuietSimulation.class)
class FullDisksSimulationTest {
    private static final String REPLAY = "mvn -Dquick -pl server -am test -Dtest=FullDisksSimulationTest";

    @Test
    void aNodeThatWritesNothingLearnsThatTheDisksAreFull() throws IOException {
        Seeds.runAll(10, REPLAY, (seed, trace) -> {
            World world = new World(seed, trace);
            Setup setup = new Setup(Retention.DEFAULT, Duration.ofMinutes(1), 1 << 30, false);
            RealLogs logs = RealLogs.underNewCluster(world, Setup.SIX_QUIET_NODES, setup);
            Cluster cluster = logs.cluster;
            cluster.await("the ring is dealt out", cluster::isAtRest, 30 * SECOND);
            world.runFor(20 * SECOND);

            logs.machines().forEach(machine -> machine.disk.fillUp());

            cluster.await(
                    "every node refuses appends",
                    () -> cluster.nodes.stream().allMatch(NodeHost::isRefusingAppends),
                    4 * SECOND);
        });
    }
}
