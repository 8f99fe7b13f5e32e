package io.cleave.server.log.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.log.DiskUsage;
import io.cleave.core.sim.Cluster;
import io.cleave.core.sim.Host;
import io.cleave.core.sim.Nemesis;
import io.cleave.core.sim.NodeHost;
import io.cleave.core.sim.Seeds;
import io.cleave.core.sim.World;
import io.cleave.core.table.Retention;
import io.cleave.server.log.retention.CopyReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Three disks fill, and three more are added while nodes are killed and paused. The records then take half of the room. */
@ExtendWith(QuietSimulation.class)
class GrowthSimulationTest {
    private static final String REPLAY = "mvn -Dquick -pl server -am test -Dtest=GrowthSimulationTest";
    private static final long ROOM_BYTES = 96 << 20;
    private static final int BLOCK_BYTES = 64 << 10;

    @Test
    void noDiskStaysNearlyFullOnceTheClusterHasRoom() throws IOException {
        Seeds.runAll(30, REPLAY, (seed, trace) -> new Run(new World(seed, trace)).play());
    }

    private static final class Run {
        private final World world;
        private final RealLogs logs;
        private final Cluster cluster;

        Run(World world) {
            this.world = world;
            logs = RealLogs.underNewCluster(
                    world,
                    Setup.SIX_QUIET_NODES,
                    new Setup(Retention.DEFAULT, Duration.ofSeconds(5), ROOM_BYTES, false, BLOCK_BYTES));
            cluster = logs.cluster;
        }

        void play() {
            List<NodeHost> added = cluster.nodes.subList(3, 6);
            added.forEach(Host::crash);
            await("the ring is dealt out", cluster::isAtRest);
            cluster.traffic.start(30 * MS, 0);
            await("the disks are full", () -> allDisksAre(DiskUsage.Level.FULL));
            cluster.traffic.stop();

            added.forEach(Host::start);
            long faultsEndIn = 0;
            for (int fault = 0; fault < 6; fault++) {
                long duration = world.between(MS, 12 * SECOND);
                Nemesis.Fault kind = world.chance(0.7) ? Nemesis.Fault.KILL : Nemesis.Fault.PAUSE;
                faultsEndIn += world.between(SECOND, 8 * SECOND);
                world.after(faultsEndIn, () -> cluster.nemesis.strike(kind, world.any(cluster.nodes), duration));
                faultsEndIn += duration;
            }
            world.runFor(faultsEndIn + SECOND);

            await("every disk has room, and every ledger its copies", this::isHealthy);
            await("every append is acknowledged", cluster.traffic::isDrained);
            cluster.settleAndReadBack();
        }

        private boolean isHealthy() {
            return allDisksAre(DiskUsage.Level.OK)
                    && CopyReport.of(logs.audit.allLedgers(), cluster.store.table())
                            .problems()
                            .isEmpty();
        }

        private boolean allDisksAre(DiskUsage.Level level) {
            return disks().stream().allMatch(disk -> disk.level() == level);
        }

        private List<DiskUsage> disks() {
            return logs.machines().stream()
                    .flatMap(machine -> machine.livingBookie().stream())
                    .map(bookie -> bookie.bookie().space().usage())
                    .toList();
        }

        private void await(String what, BooleanSupplier condition) {
            for (long end = world.now() + 120 * SECOND; !condition.getAsBoolean(); world.runFor(100 * MS)) {
                world.require(
                        world.now() < end,
                        () -> "stuck: waited until %s, and the disks hold %s MiB"
                                .formatted(
                                        what,
                                        disks().stream()
                                                .map(disk -> disk.recordBytes() >> 20)
                                                .toList()));
            }
        }
    }
}
