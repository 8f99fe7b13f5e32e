package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Settings, deleted records and topics' own retention while the ring changes. {@link TopicAdministrator} checks. */
class TopicSettingsSimulationTest {
    private static final long SHORT_RETENTION_MS = 2_000;
    private static final long LONG_RETENTION_MS = 3_600_000;

    @Test
    void noFaultUndoesASettingOrADeletionOrExpiresARecordEarly() throws IOException {
        Seeds.runAll(400, "mvn -pl core test -Dtest=TopicSettingsSimulationTest", TopicSettingsSimulationTest::run);
    }

    @Test
    void aTopicsOwnRetentionGoesOnWhileTheDisksAreFull() {
        World world = new World(0, null);
        Cluster cluster = new Cluster(world, ClusterShape.plain());
        cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
        TopicAdministrator topic = new TopicAdministrator(cluster, "expiring", SHORT_RETENTION_MS, false);
        cluster.await(
                "the topic has settings and records",
                () -> topic.hasSettingsAndRecords() && !topic.isEmpty(),
                Cluster.RECOVERY_BOUND);
        topic.stopChanging();

        cluster.fakeLogs().fillDisks();
        world.runFor(20 * SECOND);

        assertThat(topic.isEmpty()).isTrue();
    }

    private static void run(long seed, @Nullable Consumer<String> trace) {
        World world = new World(seed, trace);
        Cluster cluster = new Cluster(world, ClusterShape.draw(world));
        cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
        List<TopicAdministrator> expiring = administrators(cluster, "expiring/" + seed, SHORT_RETENTION_MS, false);
        List<TopicAdministrator> trimmed = administrators(cluster, "trimmed/" + seed, LONG_RETENTION_MS, true);
        List<TopicAdministrator> all =
                Stream.concat(expiring.stream(), trimmed.stream()).toList();
        cluster.await(
                "every topic has settings",
                () -> all.stream().allMatch(TopicAdministrator::hasSettingsAndRecords),
                Cluster.RECOVERY_BOUND);

        cluster.traffic.touchAll();
        cluster.traffic.start(world.between(10 * MS, 2 * SECOND), 0);
        Operator operator = new Operator(cluster, cluster.traffic.topics(), world.between(100 * MS, SECOND));
        cluster.wire.setWeather(BackgroundFaults.draw(world));
        cluster.nemesis.start(world.between(150 * MS, 1500 * MS));
        world.runFor(world.between(4 * SECOND, 20 * SECOND));
        operator.stop();
        all.forEach(TopicAdministrator::stopChanging);
        cluster.heal();
        cluster.settleAndReadBack();
        awaitConfirmations(cluster, all);

        cluster.restartEverything();
        awaitConfirmations(cluster, all);
        cluster.await(
                "records expire by their topics' retention",
                () -> expiring.stream().allMatch(TopicAdministrator::isEmpty),
                Cluster.RECOVERY_BOUND);
    }

    private static List<TopicAdministrator> administrators(
            Cluster cluster, String prefix, long retentionMs, boolean deletesRecords) {
        return IntStream.range(0, 3)
                .mapToObj(i -> new TopicAdministrator(cluster, prefix + "/" + i, retentionMs, deletesRecords))
                .toList();
    }

    private static void awaitConfirmations(Cluster cluster, List<TopicAdministrator> all) {
        all.forEach(TopicAdministrator::forgetConfirmations);
        cluster.await(
                "settings and offsets are served",
                () -> all.stream().allMatch(each -> each.confirmations() > 0),
                2 * Cluster.RECOVERY_BOUND);
    }
}
