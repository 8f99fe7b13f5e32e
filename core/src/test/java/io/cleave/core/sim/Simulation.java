package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.Append;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One run, drawn wholly from its seed: a cluster under traffic, operators and faults, with safety checked at every
 * step; then healing, after which everything must finish and read back.
 */
final class Simulation {
    /** What a run got to do, which shows that passing means something. */
    record Reach(Set<ProtocolStep> moments, int acknowledged, long commits, int refusedWrites, long endedAtNanos) {}

    /** No other producer has this id. */
    private static final long DIRECT_PRODUCER = 1L << 40;

    /** Their lanes wake every 5 ms while a batch waits, which makes a run dearer. */
    private static final int SEEDS_PER_DIRECT_RUN = 20;

    private static final int SEEDS_PER_RELIEVING_RUN = 16;

    private static final int SEEDS_PER_COMPANY_RUN = 11;

    /** A third of the runs with logins have them. */
    private static final int SEEDS_PER_RUN_WITH_APPLICATIONS = 3 * SEEDS_PER_COMPANY_RUN;

    private Simulation() {}

    /** The seed of the nth run in which the policy relieves owners. */
    static long relieving(long nth) {
        return SEEDS_PER_RELIEVING_RUN * nth + 1;
    }

    static Reach run(long seed, @Nullable Consumer<String> trace) {
        return run(seed, FormatLevel.newest(), trace);
    }

    /** @param foundedAt the format level. If it is an earlier one, the operator raises it at some point among the faults. */
    static Reach run(long seed, int foundedAt, @Nullable Consumer<String> trace) {
        return run(seed, shape -> shape.foundedAt(foundedAt), trace);
    }

    static Reach run(long seed, UnaryOperator<ClusterShape> adapt, @Nullable Consumer<String> trace) {
        World world = new World(seed, trace);
        boolean relieves = seed % SEEDS_PER_RELIEVING_RUN == 1;
        ClusterShape drawn = ClusterShape.draw(world);
        ClusterShape shape = adapt.apply(relieves ? drawn.relievingAbove(1) : drawn);
        int foundedAt = shape.formatLevel();
        BackgroundFaults background = BackgroundFaults.draw(world);
        world.trace(() -> shape + " " + background);
        Cluster cluster = new Cluster(world, shape);
        boolean isDealtOut = world.chance(0.9);
        if (isDealtOut) {
            cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
        }
        cluster.traffic.touchAll();
        cluster.traffic.start(
                relieves ? world.between(50 * MS, 200 * MS) : world.between(10 * MS, 2 * SECOND),
                world.random.nextInt(5));
        if (relieves) {
            // The policy leaves a cluster alone that has only just started.
            world.runFor(15 * SECOND);
        }
        List<DirectProducer> direct = LongStream.of(Append.NO_PRODUCER, DIRECT_PRODUCER)
                .filter(id -> seed % SEEDS_PER_DIRECT_RUN == 0)
                .mapToObj(id -> new DirectProducer(cluster, id, id, cluster.traffic.topics()))
                .toList();
        direct.forEach(each -> each.start(world.between(50 * MS, 2 * SECOND), world.between(SECOND, 20 * SECOND)));
        boolean calm = world.chance(0.05);
        boolean calmAtFirst = !calm && shape.patience().hotAbove() > 0 && world.chance(0.15);
        if (calmAtFirst) {
            // A hot node's timeout shrinks only after a long time without pauses, which a run with faults never has.
            world.runFor(12 * shape.patience().nodeTimeout().toNanos());
        }
        Operator operator = new Operator(
                cluster, cluster.traffic.topics(), world.between(100 * MS, relieves ? 4 * SECOND : SECOND));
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
            cluster.nemesis.start(world.between(150 * MS, relieves ? 5 * SECOND : 1500 * MS));
        }
        Optional<CompanyClients> company =
                seed % SEEDS_PER_COMPANY_RUN == 5 ? Optional.of(new CompanyClients(cluster)) : Optional.empty();
        Optional<Applications> applications =
                seed % SEEDS_PER_RUN_WITH_APPLICATIONS == 5 && isDealtOut && foundedAt == FormatLevel.newest()
                        ? Optional.of(new Applications(cluster))
                        : Optional.empty();
        Optional<BusyHosts> busyHosts = relieves ? Optional.of(new BusyHosts(cluster)) : Optional.empty();
        world.runFor(world.between((relieves ? 12 : 4) * SECOND, 20 * SECOND));

        busyHosts.ifPresent(BusyHosts::stop);
        operator.stop();
        direct.forEach(DirectProducer::stop);
        cluster.heal();
        cluster.await(
                "every direct batch is answered",
                () -> direct.stream().allMatch(DirectProducer::isAnswered),
                Cluster.RECOVERY_BOUND);
        if (foundedAt < FormatLevel.newest()) {
            cluster.await(
                    "the format level is raised",
                    () -> cluster.store.table().formatLevel() == FormatLevel.newest(),
                    Cluster.RECOVERY_BOUND);
        }
        cluster.settleAndReadBack();
        company.ifPresent(CompanyClients::settle);
        applications.ifPresent(Applications::settle);
        if (world.chance(0.5)) {
            cluster.restartEverything();
            cluster.settleAndReadBack();
            applications.ifPresent(Applications::settle);
        }
        return new Reach(
                cluster.moments.seen(),
                cluster.history.acknowledgedCount(),
                cluster.store.table().version(),
                cluster.store.refusedWrites(),
                world.now());
    }
}
