package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run, drawn wholly from its seed: a cluster under traffic, operators and faults, with safety checked at every
 * step; then healing, after which everything must finish and read back.
 */
final class Simulation {
    /** What a run got to do, which shows that passing means something. */
    record Reach(Set<Moment> moments, int acknowledged, long commits, int refusedWrites, long endedAtNanos) {}

    private Simulation() {}

    static Reach run(long seed, @Nullable Consumer<String> trace) {
        World world = new World(seed, trace);
        Shape shape = Shape.draw(world);
        Weather weather = Weather.draw(world);
        world.trace(() -> shape + " " + weather);
        Cluster cluster = new Cluster(world, shape);
        if (world.chance(0.9)) {
            cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
        }
        cluster.traffic.touchAll();
        cluster.traffic.start(world.between(10 * MS, 2 * SECOND), world.random.nextInt(5));
        Operator operator = new Operator(cluster, cluster.traffic.topics(), world.between(100 * MS, SECOND));
        if (world.chance(0.05)) {
            cluster.audit.expectCalmFrom(0);
        } else {
            cluster.wire.setWeather(weather);
            cluster.nemesis.start(world.between(150 * MS, 1500 * MS));
        }
        world.runFor(world.between(4 * SECOND, 20 * SECOND));

        operator.stop();
        cluster.heal();
        cluster.settleAndReadBack();
        if (world.chance(0.5)) {
            cluster.restartEverything();
            cluster.settleAndReadBack();
        }
        return new Reach(
                cluster.moments.seen(),
                cluster.history.acknowledgedCount(),
                cluster.store.table().version(),
                cluster.store.refusedWrites(),
                world.now());
    }
}
