package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.log.DiskUsage;
import io.cleave.core.protocol.Control;
import io.cleave.core.table.Family;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Retention;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Topics without settings while the reclaim age and the retention change, so that they are kept at times and plain at others. */
class ReclaimSimulationTest {
    private static final long EXPIRY_BOUND = 180 * SECOND;

    @Test
    void anOrdinaryRecordLivesForTheRetentionWhateverTheReclaimAge() throws IOException {
        Seeds.runAll(
                200,
                "mvn -pl core test -Dtest=ReclaimSimulationTest",
                (seed, trace) -> run(seed, trace, ClusterShape::draw, cluster -> {}));
    }

    @Test
    void aMembersRecordLivesForItsFamilysRetentionWhileThatChangesToo() throws IOException {
        Seeds.runAll(
                150,
                "mvn -pl core test -Dtest=ReclaimSimulationTest",
                (seed, trace) -> run(
                        seed,
                        trace,
                        seed % 2 == 0 ? ClusterShape::draw : KeptSimulationTest::drawWithoutPacks,
                        ReclaimSimulationTest::changeTheFamily));
    }

    @Test
    void theSameHoldsWhilePackingBeginsAndStops() throws IOException {
        AtomicInteger packed = new AtomicInteger();
        Seeds.runAll(24, "mvn -pl core test -Dtest=ReclaimSimulationTest#*Packing*", (seed, trace) -> {
            World world = new World(seed, trace);
            Cluster cluster = new Cluster(world, ClusterShape.draw(world));
            cluster.fakeLogs().disks = new DiskUsage(1L << 42, 1L << 41, 1L << 40, DiskUsage.Level.OK);
            cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
            cluster.fakeLogs().expiry.start(cluster, Duration.ofSeconds(world.between(80, 100)));
            play(cluster, seed, world.between(10 * SECOND, 60 * SECOND), 4 * EXPIRY_BOUND, () -> {
                world.runFor(world.between(5 * SECOND, 40 * SECOND));
                var order = world.chance(0.15)
                        ? new OperatorRequest.SetRetention(null, 1L << 50, Retention.AUTOMATIC, true, "operator")
                        : new OperatorRequest.SetRetention(null, Retention.UNLIMITED, 200_000L, true, "operator");
                cluster.leader().request(order, answer -> {});
            });
            if (cluster.fakeLogs().durableEnds().keySet().stream().anyMatch(PackTiers::isPack)) {
                packed.incrementAndGet();
            }
        });
        assertThat(Seeds.isReplay() || packed.get() >= 12)
                .as("%s runs packed", packed)
                .isTrue();
    }

    @Test
    void aClusterWithoutKeptTopicsExpiresRecordsWithoutAReportOrACommit() {
        World world = new World(1, null);
        Cluster cluster = new Cluster(world, ClusterShape.draw(world));
        cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
        cluster.fakeLogs().expiry.start(cluster, Duration.ofSeconds(2));
        long version = cluster.store.table().version();
        List<Object> sent = new ArrayList<>();
        cluster.wire.tap(packet -> sent.add(packet.message()));

        OrdinaryTopic topic = new OrdinaryTopic(cluster, "ordinary");
        world.runFor(20 * SECOND);
        topic.stopWriting();
        cluster.await("every record has expired", topic::isEmpty, EXPIRY_BOUND);

        assertThat(sent).isNotEmpty().noneMatch(Control.Swept.class::isInstance);
        assertThat(cluster.store.table().version()).isEqualTo(version);
        assertThat(cluster.store.table().rounds().gated()).isFalse();
    }

    private static void run(
            long seed,
            @Nullable Consumer<String> trace,
            Function<World, ClusterShape> shapes,
            Consumer<Cluster> furtherChange) {
        World world = new World(seed, trace);
        Cluster cluster = new Cluster(world, shapes.apply(world));
        cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
        cluster.fakeLogs().expiry.start(cluster, Duration.ofMillis(world.between(2000, 12_000)));
        play(cluster, seed, world.between(SECOND, 10 * SECOND), EXPIRY_BOUND, () -> {
            changeTheRetention(cluster);
            furtherChange.accept(cluster);
            world.runFor(world.between(500 * MS, 8 * SECOND));
        });
    }

    private static void play(Cluster cluster, long seed, long betweenFaults, long expiryBound, Runnable episode) {
        World world = cluster.world;
        List<String> names = IntStream.range(0, 4)
                .mapToObj(i -> "ordinary/" + seed + "/" + i)
                .toList();
        List<OrdinaryTopic> topics =
                names.stream().map(name -> new OrdinaryTopic(cluster, name)).toList();

        Operator operator = new Operator(cluster, names, world.between(300 * MS, 5 * SECOND));
        cluster.wire.setWeather(BackgroundFaults.draw(world));
        cluster.nemesis.start(betweenFaults);
        for (int change = 0; change < 8; change++) {
            episode.run();
        }
        operator.stop();
        topics.forEach(OrdinaryTopic::stopWriting);
        cluster.heal();

        cluster.await("every record has expired", () -> topics.stream().allMatch(OrdinaryTopic::isEmpty), expiryBound);
    }

    private static void changeTheFamily(Cluster cluster) {
        World world = cluster.world;
        OperatorRequest request = world.chance(0.2)
                ? new OperatorRequest.RemoveFamily("ordinary/", true, "operator")
                : new OperatorRequest.AddFamily(
                        new Family("ordinary/", false), world.between(1000, 30_000), null, true, "operator");
        cluster.leader().request(request, answer -> {});
    }

    /** The age only grows, which is what {@link OrdinaryTopic} counts on. */
    private static void changeTheRetention(Cluster cluster) {
        World world = cluster.world;
        Long ageMs = world.chance(0.25) ? cluster.store.table().retention().ageMs() + world.between(1000, 6000) : null;
        long reclaimAfterMs = world.chance(0.4) ? Retention.AUTOMATIC : world.between(1000, 4000);
        cluster.leader()
                .request(
                        new OperatorRequest.SetRetention(ageMs, null, reclaimAfterMs, false, "operator"), answer -> {});
    }
}
