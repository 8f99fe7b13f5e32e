package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupResponse.ConsumerDescription;
import io.cleave.core.group.GroupState;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.table.FormatLevel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Groups of the consumer protocol while the ring changes, nodes fail, and topics are created, grown and deleted. The checks are that
 *
 * <ol>
 *   <li>no partition has two readers, and each has one once the changes stop;
 *   <li>no member is fenced, and no partition of a steady group changes hands;
 *   <li>a partition's reader can commit it, and its earlier readers can't.
 * </ol>
 */
class ConsumerProtocolSimulationTest {
    @Test
    void noFaultRebalancesASteadyGroupOrGivesAPartitionTwoReaders() throws IOException {
        Seeds.runAll(
                200, "mvn -pl core test -Dtest=ConsumerProtocolSimulationTest", ConsumerProtocolSimulationTest::run);
    }

    private static void run(long seed, @Nullable Consumer<String> trace) {
        World world = new World(seed, trace);
        Cluster cluster = new Cluster(world, ClusterShape.draw(world).foundedAt(FormatLevel.newest()));
        cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
        cluster.traffic.touchAll();
        cluster.settleAndReadBack();
        List<String> lasting = cluster.traffic.topics().stream().limit(5).toList();
        AssignedGroup steady = new AssignedGroup(cluster, "steady" + seed, lasting, 3);
        awaitStable(steady);
        int changes = steady.changesOfReader();

        List<String> churned =
                IntStream.range(0, 2).mapToObj(i -> "parted" + seed + "-" + i).toList();
        List<PartitionChurner> churners = churned.stream()
                .map(topic -> new PartitionChurner(cluster, topic))
                .toList();
        AssignedGroup changing = new AssignedGroup(
                cluster,
                "changing" + seed,
                Stream.concat(lasting.stream(), churned.stream()).toList(),
                4);
        changing.changeChance = world.random.nextDouble(0.01, 0.15);
        Operator operator = new Operator(cluster, cluster.traffic.topics(), world.between(100 * MS, SECOND));
        cluster.wire.setWeather(BackgroundFaults.draw(world));
        cluster.nemesis.start(world.between(500 * MS, 5 * SECOND));
        world.after(world.between(MS, 20 * SECOND), () -> churners.get(0).stopChanging());
        world.runFor(world.between(10 * SECOND, 40 * SECOND));

        operator.stop();
        churners.forEach(PartitionChurner::stopChanging);
        changing.changeChance = 0;
        cluster.heal();
        cluster.settleAndReadBack();
        for (PartitionChurner churner : churners) {
            int checks = churner.checks();
            cluster.await("the topics stand still", () -> churner.checks() > checks + 1, Cluster.RECOVERY_BOUND);
        }
        changing.awaitWork();
        cluster.restartEverything();
        steady.awaitWork();
        changing.awaitWork();
        world.require(steady.changesOfReader() == changes, () -> "the steady group rebalanced");
    }

    private static void awaitStable(AssignedGroup group) {
        Cluster cluster = group.cluster;
        List<ConsumerDescription> seen = new ArrayList<>();
        while (seen.stream()
                .noneMatch(each ->
                        each.state() == GroupState.STABLE && each.members().size() == group.members.size())) {
            group.awaitWork();
            cluster.hostOf(cluster.store
                            .table()
                            .partitionOf(GroupIds.hash(group.id))
                            .owner())
                    .coordinate(0, new GroupRequest.DescribeConsumers(group.id), seen::add);
            cluster.world.runFor(SECOND);
            cluster.world.require(seen.size() < 60, () -> "the group doesn't become stable: " + seen);
        }
        // Its members may still be applying their assignments.
        cluster.world.runFor(5 * SECOND);
        group.awaitWork();
    }
}
