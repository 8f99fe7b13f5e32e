package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.table.FormatLevel;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Members' records reach their feed through splits, failures, trims and deletions. {@link FeedClients} checks. */
class FeedSimulationTest {
    @Test
    void anAcknowledgedRecordIsInTheFeedOnceAndInOrderAtAStableOffset() throws IOException {
        Seeds.runAll(100, "mvn -pl core test -Dtest=FeedSimulationTest", FeedSimulationTest::run);
    }

    private static void run(long seed, @Nullable Consumer<String> trace) {
        World world = new World(seed, trace);
        Cluster cluster = new Cluster(world, ClusterShape.draw(world).foundedAt(FormatLevel.newest()));
        cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
        CarrierClients carrier = new CarrierClients(cluster);
        FeedClients clients = new FeedClients(cluster, world.random.nextInt(1, 4));
        boolean isDeclaredFirst = world.chance(0.7);
        if (isDeclaredFirst) {
            clients.declareToAll();
        } else {
            world.after(world.between(MS, 3 * SECOND), clients::declare);
        }
        clients.start(world.between(10 * MS, 100 * MS), isDeclaredFirst);
        carrier.start(500 * MS);
        cluster.traffic.touchAll();
        Operator operator = new Operator(cluster, cluster.traffic.topics(), world.between(100 * MS, SECOND));
        cluster.wire.setWeather(BackgroundFaults.draw(world));
        cluster.nemesis.start(world.between(300 * MS, 5 * SECOND));
        world.runFor(world.between(3 * SECOND, 15 * SECOND));

        operator.stop();
        cluster.heal();
        carrier.stop();
        clients.stop();
        cluster.restartEverything();
        cluster.settleAndReadBack();
        clients.check(carrier.read(CarrierClients.MEMBERS - 1));
        clients.recreateAll();
    }
}
