package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.table.Split;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Four of twelve nodes come back, and things fail while they are filled by moves that share their commits. */
class ManyMovesSimulationTest {
    private static final int NODES = 12;
    private static final ClusterShape SHAPE = new ClusterShape(
            NODES,
            3,
            2,
            48,
            150,
            Duration.ZERO,
            ClusterShape.plain().limits(),
            new CoordinatorSettings(Duration.ofSeconds(1), Duration.ofSeconds(2), Duration.ofSeconds(5), NODES));

    private final AtomicInteger runsWithSharedCutovers = new AtomicInteger();

    @Test
    void everyPromiseIsKept() throws IOException {
        Seeds.runAll(
                60,
                "mvn -Dquick -pl core test -Dtest=ManyMovesSimulationTest",
                (seed, trace) -> play(new World(seed, trace)));
        assertThat(Seeds.isReplay() || runsWithSharedCutovers.get() > 0).isTrue();
    }

    private void play(World world) {
        Cluster cluster = new Cluster(world, SHAPE);
        cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
        cluster.traffic.touchAll();
        cluster.traffic.start(world.between(20 * MS, 100 * MS), 2);
        String machine = world.any(cluster.nodes).machine();
        List<NodeHost> lost = cluster.nodes.stream()
                .filter(node -> node.machine().equals(machine))
                .toList();
        lost.forEach(Host::crash);
        world.runFor(6 * SECOND);
        lost.forEach(Host::start);
        cluster.await(
                "many moves are open", () -> cluster.store.table().openSplits().size() > 2, Cluster.RECOVERY_BOUND);

        cluster.wire.setWeather(BackgroundFaults.draw(world));
        cluster.nemesis.start(world.between(100 * MS, SECOND));
        world.runFor(3 * SECOND);
        List<Long> cutovers = cluster.store.table().splits().stream()
                .map(Split::timeline)
                .map(Split.Timeline::cutoverAtMs)
                .filter(at -> at > 0)
                .toList();
        runsWithSharedCutovers.addAndGet(cutovers.stream().distinct().count() < cutovers.size() ? 1 : 0);
        cluster.heal();
        cluster.settleAndReadBack();
    }
}
