package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.rewrite.RewriteLimits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Compacted and long-lived topics through many rounds of expiry, among splits and faults. {@link KeptRecords} checks. */
class KeptSimulationTest {
    static final long LEAST_RETENTION_MS = 1000;

    private static final long ROUND_TRIP = BackgroundFaults.FAIR.maxLatency();

    /** A pass of compaction whose keys don't fit into memory reads its records this often. */
    private static final int MOST_READS_OF_A_RECORD = 18;

    @Test
    void everyKeptRecordOutlivesItsLogAndNoDeletedKeyReturns() throws IOException {
        Seeds.runAll(300, "mvn -pl core test -Dtest=KeptSimulationTest", (seed, trace) -> run(seed, trace, false));
    }

    @Test
    void theSameHoldsWithPacks() throws IOException {
        Seeds.runAll(
                100, "mvn -pl core test -Dtest=KeptSimulationTest#*Packs", (seed, trace) -> run(seed, trace, true));
    }

    private static void run(long seed, @Nullable Consumer<String> trace, boolean packs) {
        World world = new World(seed, trace);
        ClusterShape shape = ClusterShape.draw(world);
        Cluster cluster = new Cluster(
                world,
                shape.withLimits(shape.limits().withRewrites(tinyLimits(world).withPacks(packs))));
        world.trace(cluster.shape::toString);
        cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
        FakeExpiry expiry = cluster.fakeLogs().expiry;
        expiry.start(cluster, Duration.ofMillis(world.between(LEAST_RETENTION_MS, 3000)));
        List<String> names = IntStream.range(0, (int) world.between(1, 8))
                .mapToObj(i -> "kept/" + seed + "/" + i)
                .toList();
        List<KeptTopic> topics =
                names.stream().map(name -> new KeptTopic(cluster, name)).toList();
        if (world.chance(0.5)) {
            expiry.ageUnevenly();
            cluster.fakeLogs().stalledReads = 1.0 / world.between(100, 10_000);
        }
        expiry.onRelease(released -> {
            // What was promised must have been durable.
            if (cluster.nemesis.isAtWork() && world.chance(0.1)) {
                cluster.nemesis.strike(Nemesis.Fault.KILL, world.any(cluster.nodes), world.between(MS, SECOND));
            }
            world.any(topics).lookEverywhere();
        });

        Operator operator = new Operator(cluster, names, world.between(300 * MS, 5 * SECOND));
        cluster.wire.setWeather(BackgroundFaults.draw(world));
        cluster.nemesis.start(world.between(500 * MS, 8 * SECOND));
        world.runFor(world.between(10 * SECOND, 30 * SECOND));

        operator.stop();
        topics.forEach(KeptTopic::stopChanging);
        cluster.heal();
        cluster.fakeLogs().stalledReads = 0;
        int releases = expiry.releases();
        long readsOfAPass = MOST_READS_OF_A_RECORD
                * topics.stream().mapToLong(KeptTopic::recordsWritten).sum();
        awaitRewrites(
                "rounds finish again",
                () -> expiry.releases() > releases + 2,
                Cluster.RECOVERY_BOUND,
                readsOfAPass,
                cluster);
        awaitReads(cluster, topics);
        awaitRewrites(
                "old values and tombstones go",
                () -> topics.stream().allMatch(KeptTopic::isClean),
                90 * SECOND,
                0,
                cluster);
        cluster.restartEverything();
        awaitReads(cluster, topics);
    }

    static ClusterShape drawWithoutPacks(World world) {
        return ClusterShape.draw(world).withoutPacks();
    }

    static RewriteLimits tinyLimits(World world) {
        int block = (int) world.between(20, 1000);
        int segment = block * (int) world.between(1, 8);
        return new RewriteLimits(
                block,
                (int) world.between(500, 20_000),
                (int) world.between(1, segment),
                segment,
                (int) world.between(2, 8),
                (int) world.between(100, 4000),
                (int) world.between(50, 5000),
                (int) world.between(4, 300),
                world.between(256 << 10, 64 << 20));
    }

    /** At tiny limits a rewrite reads one batch at a time. The bound leaves out those round trips, up to {@code mostReads}. */
    private static void awaitRewrites(String what, BooleanSupplier done, long bound, long mostReads, Cluster cluster) {
        World world = cluster.world;
        long deadline = world.now() + bound;
        long readBefore = cluster.fakeLogs().recordsRead;
        while (!done.getAsBoolean()) {
            long reads = Math.min(mostReads, cluster.fakeLogs().recordsRead - readBefore);
            world.require(world.now() < deadline + reads * ROUND_TRIP, () -> "stuck: waited too long until " + what);
            world.runFor(100 * MS);
        }
    }

    private static void awaitReads(Cluster cluster, List<KeptTopic> topics) {
        long now = cluster.world.now();
        cluster.await(
                "every topic is kept and has been read",
                () -> topics.stream().allMatch(topic -> topic.wasReadSince(now)),
                2 * Cluster.RECOVERY_BOUND);
    }
}
