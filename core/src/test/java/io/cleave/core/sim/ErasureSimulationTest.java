package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Records go when they are due, while their partitions move. The topics check at every look that nothing has gone early. */
class ErasureSimulationTest {
    private static final long RETENTION_MS = 40_000;

    @Test
    void aPartitionComesDownToItsSizeLimitAndLosesWhatWasDeleted() throws IOException {
        Seeds.runAll(
                16, "mvn -pl core test -Dtest='ErasureSimulationTest#aPartition*'", ErasureSimulationTest::playSizes);
    }

    @Test
    void aRecordKeepsItsAgeWhenItsTopicBecomesKept() throws IOException {
        Seeds.runAll(6, "mvn -pl core test -Dtest='ErasureSimulationTest#aRecord*'", ErasureSimulationTest::playAges);
    }

    @Test
    void faultsDelayItsEndNoMoreThanTheManualSays() throws IOException {
        Seeds.runAll(6, "mvn -pl core test -Dtest='ErasureSimulationTest#faults*'", ErasureSimulationTest::playFaults);
    }

    @Test
    void deletedRecordsStopCountingAsKeptWithoutARewrite() {
        World world = new World(1, null);
        Cluster cluster = clusterIn(world, 100 * RETENTION_MS);
        LimitedTopic topic = new LimitedTopic(cluster, "emptied", 1 << 30, true);
        world.runFor(20 * SECOND);
        topic.stopWriting();
        world.runFor(120 * SECOND);
        long whole = cluster.leader().overview().expiry().keptBytes();

        topic.deleteMost();
        world.runFor(5 * SECOND);

        assertThat(cluster.leader().overview().expiry().keptBytes()).isBetween(1L, whole / 10);
    }

    private static void playSizes(long seed, @Nullable Consumer<String> trace) {
        World world = new World(seed, trace);
        Cluster cluster = clusterIn(world, world.between(2000, 8000));
        List<String> names = namesFor(seed);
        List<LimitedTopic> topics =
                names.stream().map(name -> new LimitedTopic(cluster, name)).toList();
        Operator operator = new Operator(cluster, names, world.between(2 * SECOND, 5 * SECOND));
        cluster.wire.setWeather(BackgroundFaults.draw(world));
        cluster.nemesis.start(world.between(SECOND, 8 * SECOND));
        world.runFor(20 * SECOND);
        topics.forEach(LimitedTopic::stopWriting);
        operator.stop();
        cluster.heal();
        awaitAll(cluster, topics, "each topic is within its limit", LimitedTopic::isWithinItsLimit);

        operator = new Operator(cluster, names, 3 * SECOND);
        topics.forEach(LimitedTopic::lowerTheLimit);
        awaitAll(cluster, topics, "each topic is within its lower limit", LimitedTopic::isWithinItsLimit);

        operator.stop();
        cluster.heal();
        topics.forEach(LimitedTopic::deleteMost);
        awaitAll(cluster, topics, "no deleted record is stored", LimitedTopic::storesNothingDeleted);
    }

    private static void playAges(long seed, @Nullable Consumer<String> trace) {
        World world = new World(seed, trace);
        Cluster cluster = clusterIn(world, RETENTION_MS);
        List<OrdinaryTopic> topics = topicsThatBecomeKept(cluster, seed);
        Operator operator = new Operator(cluster, namesFor(seed), 10 * SECOND);
        for (int second = 0; second < 50; second++) {
            world.runFor(SECOND);
            topics.forEach(topic -> world.require(
                    topic.oldestAgeMs() <= RETENTION_MS * 11 / 8,
                    () -> "a record is still served after " + topic.oldestAgeMs() + " ms"));
        }
        operator.stop();
    }

    private static void playFaults(long seed, @Nullable Consumer<String> trace) {
        World world = new World(seed, trace);
        Cluster cluster = clusterIn(world, RETENTION_MS);
        List<OrdinaryTopic> topics = topicsThatBecomeKept(cluster, seed);
        Operator operator = new Operator(cluster, namesFor(seed), 10 * SECOND);
        cluster.wire.setWeather(BackgroundFaults.draw(world));
        cluster.nemesis.start(world.between(SECOND, 8 * SECOND));
        for (int second = 0; second < 120; second++) {
            world.runFor(SECOND);
            for (OrdinaryTopic topic : topics) {
                long bound = RETENTION_MS * 11 / 8 + topic.excusedMs(RETENTION_MS);
                world.require(
                        topic.oldestAgeMs() <= bound,
                        () -> "a record is still served after %d ms, and not %d".formatted(topic.oldestAgeMs(), bound));
            }
        }
        operator.stop();
    }

    private static List<OrdinaryTopic> topicsThatBecomeKept(Cluster cluster, long seed) {
        List<OrdinaryTopic> topics = namesFor(seed).stream()
                .map(name -> new OrdinaryTopic(cluster, name))
                .toList();
        cluster.world.runFor(cluster.world.between(RETENTION_MS / 2, RETENTION_MS) * MS);
        cluster.leader()
                .request(
                        new OperatorRequest.SetRetention(null, null, RETENTION_MS / 4, false, "operator"),
                        answer -> {});
        return topics;
    }

    private static Cluster clusterIn(World world, long retentionMs) {
        ClusterShape shape = ClusterShape.draw(world);
        Cluster cluster =
                new Cluster(world, shape.withLimits(shape.limits().withRewrites(KeptSimulationTest.tinyLimits(world))));
        cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
        cluster.fakeLogs().expiry.start(cluster, Duration.ofMillis(retentionMs));
        return cluster;
    }

    private static List<String> namesFor(long seed) {
        return IntStream.range(0, 3).mapToObj(i -> "limited/" + seed + "/" + i).toList();
    }

    private static void awaitAll(
            Cluster cluster, List<LimitedTopic> topics, String what, Predicate<LimitedTopic> holds) {
        cluster.await(what, () -> topics.stream().allMatch(holds), 2 * Cluster.RECOVERY_BOUND);
    }
}
