package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.listing.ListPage;
import io.cleave.core.listing.ListQuery;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicInfo;
import io.cleave.core.topic.settings.TopicSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Topics of several partitions, which are created, grown and deleted while the ring changes and nodes fail. */
class PartitionSimulationTest {
    private static final int PARTITIONS = 32;

    @Test
    void everyChangeFinishesAndNoLateOrderUndoesIt() throws IOException {
        Seeds.runAll(
                600, "mvn -pl core test -Dtest=PartitionSimulationTest#everyChange*", PartitionSimulationTest::run);
    }

    private static void run(long seed, @Nullable Consumer<String> trace) {
        World world = new World(seed, trace);
        Cluster cluster = new Cluster(world, ClusterShape.draw(world));
        cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
        delayOrders(cluster);
        List<PartitionChurner> churners = IntStream.range(0, 3)
                .mapToObj(i -> new PartitionChurner(cluster, "parted" + seed + "-" + i))
                .toList();

        cluster.traffic.touchAll();
        cluster.traffic.start(world.between(10 * MS, 2 * SECOND), 0);
        Operator operator = new Operator(cluster, cluster.traffic.topics(), world.between(100 * MS, SECOND));
        cluster.wire.setWeather(BackgroundFaults.draw(world));
        cluster.nemesis.start(world.between(150 * MS, 1500 * MS));
        world.runFor(world.between(4 * SECOND, 20 * SECOND));

        operator.stop();
        churners.forEach(PartitionChurner::stopChanging);
        cluster.heal();
        cluster.settleAndReadBack();
        awaitChecks(cluster, churners);
        cluster.restartEverything();
        awaitChecks(cluster, churners);
    }

    /** Some of the drivers' orders also arrive seconds later, and some arrive only then. */
    private static void delayOrders(Cluster cluster) {
        World world = cluster.world;
        Set<SimulatedNetwork.Packet> delayed = new HashSet<>();
        cluster.wire.drop(packet -> {
            if (!(packet.message() instanceof Directory.Manage) || !world.chance(0.3) || !delayed.add(packet)) {
                return false;
            }
            world.after(world.between(10 * MS, 5 * SECOND), () -> cluster.wire.send(packet));
            return world.chance(0.3);
        });
    }

    /** Two, since the first may have begun before now. */
    private static void awaitChecks(Cluster cluster, List<PartitionChurner> churners) {
        for (PartitionChurner churner : churners) {
            int before = churner.checks();
            cluster.await(
                    "a topic's partitions are checked",
                    () -> churner.checks() >= before + 2,
                    2 * Cluster.RECOVERY_BOUND);
        }
    }

    @Test
    void anHeirFinishesACreationAndADeletion_andListsShowNeitherHalfDone() {
        Scenario.busy(s -> {
            ListingHost lister = new ListingHost(s.cluster, "lister");
            loseOrders(s, TopicAction.CREATE_PARTITION);
            TopicInfo topic = s.order(
                            s.ownerOf("wide"),
                            TopicOrder.of(TopicAction.CREATE, PartitionRef.named("wide"), PARTITIONS))
                    .found();
            s.world.runFor(SECOND);
            assertThat(s.manage(s.ownerOf("wide"), TopicAction.CHECK, "wide")).isEqualTo(Outcome.PENDING);
            assertThat(list(s, lister)).isEmpty();
            failOver(s);
            assertThat(list(s, lister)).containsExactly(new TopicInfo("wide", topic.life(), PARTITIONS));
            assertThat(existing(s)).isEqualTo(PARTITIONS);

            loseOrders(s, TopicAction.DELETE);
            assertThat(s.delete(s.ownerOf("wide"), "wide")).isEqualTo(Outcome.PENDING);
            assertThat(s.append(s.ownerOf("wide"), "wide")).isEqualTo(Outcome.NOT_OWNER);
            assertThat(s.manage(s.ownerOf("wide"), TopicAction.CREATE, "wide")).isEqualTo(Outcome.PENDING);
            assertThat(list(s, lister)).isEmpty();
            failOver(s);
            assertThat(existing(s)).isZero();
        });
    }

    @Test
    void anOrderToCreateAPartitionThatArrivesAfterTheDeletionDoesNothing() {
        Scenario.idle(s -> {
            List<SimulatedNetwork.Packet> held = new ArrayList<>();
            s.wire.drop(packet -> isOrderTo(TopicAction.CREATE_PARTITION, packet) && held.add(packet));
            s.order(s.ownerOf("wide"), TopicOrder.of(TopicAction.CREATE, PartitionRef.named("wide"), PARTITIONS));
            s.world.runFor(SECOND / 2);
            s.delete(s.ownerOf("wide"), "wide");
            s.world.runFor(SECOND);
            s.loseNothing();

            assertThat(held).isNotEmpty();
            held.forEach(s.wire::send);
            s.world.runFor(SECOND);

            assertThat(existing(s)).isZero();
        });
    }

    /** As after an operator has accepted the loss of the log that held one partition. */
    @Test
    void growthReplacesALostPartition() {
        Scenario.idle(s -> {
            TopicInfo topic = order(s, TopicOrder.of(TopicAction.CREATE, PartitionRef.named("wide"), PARTITIONS - 1))
                    .found();
            s.world.runFor(SECOND);
            order(s, TopicOrder.of(TopicAction.DELETE, topic.partition(3)));
            assertThat(existing(s)).isEqualTo(PARTITIONS - 2);

            order(s, TopicOrder.of(TopicAction.GROW, topic.partition(0), PARTITIONS));
            s.world.runFor(SECOND);

            assertThat(existing(s)).isEqualTo(PARTITIONS);
        });
    }

    /** As after an operator has accepted the loss of the log that held partition 0. */
    @Test
    void anOrphanOfAnEarlierTopicMakesWayForANewOne() {
        Scenario.idle(s -> {
            PartitionRef orphan = PartitionRef.named("wide", 3).inLife(77);
            long token = order(s, TopicOrder.of(TopicAction.PREPARE_PARTITION, orphan))
                    .token();
            order(s, new TopicOrder(TopicAction.CREATE_PARTITION, orphan, 1, token, TopicSettings.NONE));
            assertThat(existing(s)).isOne();

            TopicInfo topic = order(s, TopicOrder.of(TopicAction.CREATE, PartitionRef.named("wide"), PARTITIONS))
                    .found();
            s.world.runFor(SECOND);

            assertThat(s.manage(s.ownerOf("wide"), TopicAction.CHECK, "wide")).isEqualTo(Outcome.OK);
            assertThat(order(s, TopicOrder.of(TopicAction.CHECK, topic.partition(3)))
                            .outcome())
                    .isEqualTo(Outcome.OK);
        });
    }

    private static TopicResult order(Scenario s, TopicOrder order) {
        return s.order(
                s.cluster.hostOf(s.table().partitionOf(order.partition().hash()).owner()), order);
    }

    @Test
    void aTopicIsCreatedAndDeletedThoughEveryAnswerTakesSeconds() {
        Scenario.idle(s -> {
            Set<SimulatedNetwork.Packet> delayed = new HashSet<>();
            s.wire.drop(packet -> {
                boolean isHeld = packet.message() instanceof Directory.Managed && delayed.add(packet);
                if (isHeld) {
                    s.world.after(3 * SECOND, () -> s.wire.send(packet));
                }
                return isHeld;
            });
            NodeHost owner = s.ownerOf("wide");

            s.order(owner, TopicOrder.of(TopicAction.CREATE, PartitionRef.named("wide"), PARTITIONS));
            s.world.runFor(25 * SECOND);
            assertThat(s.manage(owner, TopicAction.CHECK, "wide")).isEqualTo(Outcome.OK);

            s.delete(owner, "wide");
            s.world.runFor(10 * SECOND);
            assertThat(s.manage(owner, TopicAction.CHECK, "wide")).isEqualTo(Outcome.NO_SUCH_TOPIC);
            s.loseNothing();
        });
    }

    private static void loseOrders(Scenario s, TopicAction action) {
        s.wire.drop(packet -> isOrderTo(action, packet));
    }

    private static boolean isOrderTo(TopicAction action, SimulatedNetwork.Packet packet) {
        return packet.message() instanceof Directory.Manage manage
                && manage.orders().get(0).action() == action;
    }

    private static void failOver(Scenario s) {
        NodeHost owner = s.ownerOf("wide");
        owner.crash();
        s.loseNothing();
        s.world.runFor(5 * SECOND);
        owner.start();
        s.world.runFor(2 * SECOND);
        s.awaitRest();
    }

    private static List<TopicInfo> list(Scenario s, ListingHost lister) {
        ListPage page = s.awaitAnswer(answer -> lister.list(ListQuery.page("wide", ListQuery.START, 100), answer));
        assertThat(page.next()).isEmpty();
        return page.topics();
    }

    private static long existing(Scenario s) {
        return IntStream.range(0, PARTITIONS + 1)
                .mapToObj(index -> PartitionRef.named("wide", index))
                .filter(partition -> {
                    Outcome outcome = order(s, TopicOrder.of(TopicAction.CHECK, partition))
                            .outcome();
                    assertThat(outcome).isIn(Outcome.OK, Outcome.NO_SUCH_TOPIC);
                    return outcome == Outcome.OK;
                })
                .count();
    }
}
