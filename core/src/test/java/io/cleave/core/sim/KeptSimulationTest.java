package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.rewrite.RewriteLimits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Compacted and long-lived topics through many rounds of expiry, among splits and faults. {@link KeptRecords} checks. */
class KeptSimulationTest {
    static final long LEAST_RETENTION_MS = 1000;

    /** At the tiniest limits a pass reads a thousand batches one at a time, sixteen times over. */
    private static final long REWRITING_BOUND = 900 * SECOND;

    @Test
    void everyKeptRecordOutlivesItsLogAndNoDeletedKeyReturns() throws IOException {
        Seeds.runAll(300, "mvn -pl core test -Dtest=KeptSimulationTest", KeptSimulationTest::run);
    }

    private static void run(long seed, @Nullable Consumer<String> trace) {
        World world = new World(seed, trace);
        ClusterShape shape = ClusterShape.draw(world);
        Cluster cluster = new Cluster(world, shape.withLimits(shape.limits().withRewrites(tinyLimits(world))));
        world.trace(cluster.shape::toString);
        cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
        FakeExpiry expiry = cluster.fakeLogs().expiry;
        expiry.start(cluster, Duration.ofMillis(world.between(LEAST_RETENTION_MS, 3000)));
        List<String> names = IntStream.range(0, (int) world.between(1, 8))
                .mapToObj(i -> "kept/" + seed + "/" + i)
                .toList();
        List<KeptTopic> topics =
                names.stream().map(name -> new KeptTopic(cluster, name)).toList();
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
        int releases = expiry.releases();
        cluster.await("rounds finish again", () -> expiry.releases() > releases + 2, REWRITING_BOUND);
        awaitReads(cluster, topics);
        for (int seconds = 0; !topics.stream().allMatch(KeptTopic::isClean); seconds++) {
            world.require(seconds * SECOND < REWRITING_BOUND, () -> "old values or tombstones stay for ever");
            world.runFor(SECOND);
        }
        cluster.restartEverything();
        awaitReads(cluster, topics);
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

    private static void awaitReads(Cluster cluster, List<KeptTopic> topics) {
        long now = cluster.world.now();
        cluster.await(
                "every topic is kept and has been read",
                () -> topics.stream().allMatch(topic -> topic.wasReadSince(now)),
                REWRITING_BOUND);
    }
}
