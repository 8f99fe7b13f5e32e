package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.table.FormatLevel;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One run, drawn wholly from its seed: a cluster under traffic, operators and faults, with safety checked at every
 * step; then healing, after which everything must finish and read back.
 */
final class Simulation {
    /** What a run got to do, which shows that passing means something. */
    record Reach(Set<ProtocolStep> moments, int acknowledged, long commits, int refusedWrites, long endedAtNanos) {}

    private Simulation() {}

    static Reach run(long seed, @Nullable Consumer<String> trace) {
        return run(seed, FormatLevel.newest(), trace);
    }

    /** @param foundedAt the format level. If it is an earlier one, the operator raises it at some point among the faults. */
    static Reach run(long seed, int foundedAt, @Nullable Consumer<String> trace) {
        return run(seed, shape -> shape.foundedAt(foundedAt), trace);
    }

    static Reach run(long seed, UnaryOperator<ClusterShape> adapt, @Nullable Consumer<String> trace) {
        World world = new World(seed, trace);
        ClusterShape shape = adapt.apply(ClusterShape.draw(world));
        int foundedAt = shape.formatLevel();
        BackgroundFaults background = BackgroundFaults.draw(world);
        world.trace(() -> shape + " " + background);
        Cluster cluster = new Cluster(world, shape);
        if (world.chance(0.9)) {
            cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
        }
        cluster.traffic.touchAll();
        cluster.traffic.start(world.between(10 * MS, 2 * SECOND), world.random.nextInt(5));
        boolean calm = world.chance(0.05);
        boolean calmAtFirst = !calm && shape.patience().hotAbove() > 0 && world.chance(0.15);
        if (calmAtFirst) {
            // A hot node's timeout shrinks only after a long time without pauses, which a run with faults never has.
            world.runFor(12 * shape.patience().nodeTimeout().toNanos());
        }
        Operator operator = new Operator(cluster, cluster.traffic.topics(), world.between(100 * MS, SECOND));
        if (foundedAt < FormatLevel.newest()) {
            world.after(world.between(MS, 10 * SECOND), operator::raiseFormatLevel);
        }
        if (calmAtFirst) {
            world.runFor(world.between(MS, SECOND));
            // If any machine has two nodes, the first one's has.
            cluster.nemesis.strike(
                    Nemesis.Fault.SILENCE_MACHINE, cluster.nodes.get(0), world.between(500 * MS, 3 * SECOND));
            world.runFor(world.between(MS, SECOND));
        }
        if (calm) {
            cluster.audit.expectCalmFrom(0);
        } else {
            cluster.wire.setWeather(background);
            cluster.nemesis.start(world.between(150 * MS, 1500 * MS));
        }
        world.runFor(world.between(4 * SECOND, 20 * SECOND));

        operator.stop();
        cluster.heal();
        if (foundedAt < FormatLevel.newest()) {
            cluster.await(
                    "the format level is raised",
                    () -> cluster.store.table().formatLevel() == FormatLevel.newest(),
                    Cluster.RECOVERY_BOUND);
        }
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
