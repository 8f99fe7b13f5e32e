package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.protocol.Passed;
import io.cleave.core.topic.Append;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Producers that have no sequence numbers and never retry write through splits, moves, merges and drains, and lose neither a batch nor
 * their order. {@link Simulation} runs them under faults.
 */
class PassingSimulationTest {
    private final AtomicInteger storedThroughOthers = new AtomicInteger();

    private final AtomicInteger ordersChecked = new AtomicInteger();

    @Test
    void noPlannedMoveShows() throws IOException {
        Seeds.runAll(
                100,
                "mvn -Dquick -pl core test -Dtest=PassingSimulationTest",
                (seed, trace) -> play(new World(seed, trace)));
        assertThat(Seeds.isReplay() || (storedThroughOthers.get() > 10_000 && ordersChecked.get() > 500))
                .isTrue();
    }

    private void play(World world) {
        Cluster cluster = new Cluster(world, ClusterShape.plain());
        cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
        cluster.traffic.touchAll();
        world.runFor(SECOND);
        double loss = world.chance(0.5) ? 0 : 0.02;
        cluster.wire.drop(packet -> packet.message() instanceof Passed && world.chance(loss));
        cluster.wire.setWeather(new BackgroundFaults(0, world.chance(0.5) ? 0 : 0.1, 0, 0, world.between(MS, 20 * MS)));
        List<String> topics = cluster.traffic.topics().subList(0, (int) world.between(1, 30));
        List<DirectProducer> producers = IntStream.range(0, 3)
                .mapToObj(i -> new DirectProducer(cluster, i / 2, Append.NO_PRODUCER, topics).expectingCalm())
                .toList();
        if (world.chance(0.3)) {
            producers.get(0).useOwnTimestamps();
        }
        producers.forEach(each -> each.start(world.between(2 * MS, 50 * MS), world.between(20 * MS, 3 * SECOND)));
        Operator operator = new Operator(cluster, topics, world.between(50 * MS, 500 * MS));
        world.runFor(6 * SECOND);

        operator.stop();
        producers.forEach(DirectProducer::stop);
        cluster.await(
                "every batch is answered",
                () -> producers.stream().allMatch(DirectProducer::isAnswered),
                Cluster.RECOVERY_BOUND);
        producers.forEach(each -> ordersChecked.addAndGet(each.requireOrder()));
        cluster.heal();
        cluster.settleAndReadBack();
        producers.forEach(each -> storedThroughOthers.addAndGet(each.storedThroughOthers()));
    }
}
