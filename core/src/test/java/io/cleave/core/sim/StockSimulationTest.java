package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.sim.StockConnection.Answer;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.settings.TopicSetting;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Stock clients' changes are held up through splits, failovers and restarts. {@link ImpatientAdmin} checks. */
class StockSimulationTest {
    private static final long HEALTHY_CLIENT = 3;

    /** Dates are known only to within a message's delay, so the nodes must be older than a connection by more. */
    private static final long WITNESSES_HEAD_START = 15 * SECOND;

    private final Map<ImpatientAdmin.Work, Integer> refusals = new ConcurrentHashMap<>();

    @Test
    void aHeldChangeThatWasRepeatedDoesNothingAndAClientWithOneConnectionIsServed() throws IOException {
        runAll(300, false);
    }

    /** No record is stored then, so an heir refuses every older connection. */
    @Test
    void norDoesItAtTheFirstFormatLevel() throws IOException {
        runAll(100, true);
    }

    private void runAll(int seeds, boolean atFirstLevel) throws IOException {
        Seeds.runAll(
                seeds, "mvn -pl core test -Dtest=StockSimulationTest", (seed, trace) -> run(seed, trace, atFirstLevel));

        if (!Seeds.isReplay()) {
            assertThat(refusals.values())
                    .hasSize(ImpatientAdmin.Work.values().length)
                    .doesNotContain(0);
        }
    }

    private void run(long seed, @Nullable Consumer<String> trace, boolean atFirstLevel) {
        World world = new World(seed, trace);
        Cluster cluster = new Cluster(
                world, ClusterShape.draw(world).foundedAt(atFirstLevel ? FormatLevel.FIRST : FormatLevel.newest()));
        cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
        world.runFor(WITNESSES_HEAD_START);
        List<ImpatientAdmin> admins = new ArrayList<>();
        for (ImpatientAdmin.Work work : ImpatientAdmin.Work.values()) {
            admins.add(new ImpatientAdmin(cluster, work, work + "/" + seed));
        }
        if (!atFirstLevel) {
            connectHealthily(running(cluster), cluster, world, seed);
        }

        cluster.traffic.touchAll();
        cluster.traffic.start(world.between(100 * MS, 2 * SECOND), 0);
        Operator operator = new Operator(cluster, cluster.traffic.topics(), world.between(100 * MS, SECOND));
        cluster.wire.setWeather(BackgroundFaults.draw(world));
        cluster.nemesis.start(world.between(300 * MS, 3 * SECOND));
        world.runFor(world.between(5 * SECOND, 25 * SECOND));
        operator.stop();
        cluster.heal();
        cluster.settleAndReadBack();

        cluster.restartEverything();
        List<Integer> before = admins.stream().map(ImpatientAdmin::rounds).toList();
        cluster.await(
                "every admin gets its way",
                () -> admins.stream().allMatch(admin -> admin.rounds() > before.get(admins.indexOf(admin)) + 2),
                2 * Cluster.RECOVERY_BOUND);
        for (ImpatientAdmin.Work work : ImpatientAdmin.Work.values()) {
            refusals.merge(work, admins.get(work.ordinal()).refusals(), Integer::sum);
        }
    }

    private static void connectHealthily(List<Incarnation> witnesses, Cluster cluster, World world, long seed) {
        stayHealthy(StockConnection.toGateway(cluster, 1, HEALTHY_CLIENT), witnesses, cluster, world, seed);
    }

    private static List<Incarnation> running(Cluster cluster) {
        return cluster.nodes.stream()
                .flatMap(node -> node.incarnation().stream())
                .filter(cluster.store.table()::isLive)
                .toList();
    }

    /** It sets values back and forth, on a topic that another client edits too. It may be refused only once all witnesses have gone. */
    private static void stayHealthy(
            StockConnection connection, List<Incarnation> witnesses, Cluster cluster, World world, long seed) {
        String own = "healthy/" + seed;
        long value = 1000L + world.random.nextInt(2);
        int call = world.random.nextInt(4);
        boolean isEditOrTrim = call == 1 || call == 2;
        Consumer<Answer> next = answer -> {
            if (answer == Answer.REFUSED) {
                world.require(
                        isEditOrTrim && witnesses.stream().noneMatch(cluster.store.table()::isLive),
                        () -> "a healthy client was refused");
                List<Incarnation> newer = running(cluster);
                world.after(WITNESSES_HEAD_START, () -> connectHealthily(newer, cluster, world, seed));
            } else {
                world.after(
                        world.between(MS, 300 * MS), () -> stayHealthy(connection, witnesses, cluster, world, seed));
            }
        };
        switch (call) {
            case 0 -> connection.create(own, 1, next);
            case 1 ->
                connection.edit(ImpatientAdmin.Work.EDITS + "/" + seed, TopicSetting.MAX_MESSAGE_BYTES, value, next);
            case 2 -> connection.trim(PartitionRef.named(own), RecordDeletion.END, next);
            default -> connection.commit(own, GroupRequest.Sender.NO_MEMBER, new OffsetKey(own, 0), value, next);
        }
    }
}
