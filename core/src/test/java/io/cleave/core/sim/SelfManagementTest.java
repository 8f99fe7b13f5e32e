package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the cluster does unasked: splitting and merging by its policy, and seeing off nodes that are being stopped. */
class SelfManagementTest {
    private static final int SEEDS_WITH_FAULTS = 150;

    @Test
    void thePolicyFollowsShiftingHeatAndDoesNotFlap() {
        Scenario.idle(scenario -> {
            scenario.ask(new OperatorRequest.SetPolicy(new Policy(140, 30, 3000, 6000, 2), "operator"));
            Producer producer = new Producer(scenario.cluster, 7);
            for (int range : List.of(1, 3)) {
                heat(scenario.cluster, producer, topicsIn(range, 20), 15 * SECOND);
                assertThat(partsOf(range, scenario.table())).isBetween(2L, 3L);
            }
            scenario.world.runFor(20 * SECOND);

            assertThat(scenario.table().partitions()).hasSize(5);
            assertThat(scenario.table().splits())
                    .filteredOn(split -> split.kind() == Split.Kind.SPLIT)
                    .hasSize(2);
        });
    }

    @Test
    void thePolicyLeavesASingleHotTopicAloneAndSaysWhy() {
        Scenario.idle(scenario -> {
            scenario.ask(new OperatorRequest.SetPolicy(new Policy(100, 0, 10_000, 10_000, 2), "operator"));
            List<String> topic = topicsIn(2, 1);
            heat(scenario.cluster, new Producer(scenario.cluster, 7), topic, 20 * SECOND);

            assertThat(scenario.table().splits()).isEmpty();
            assertThat(scenario.cluster.leader().overview().policy().reasons())
                    .anyMatch(reason -> reason.contains("nearly all from topic " + topic.get(0)));
        });
    }

    @Test
    void aRollingRestartNeedsNoFailover() {
        Scenario.busy(scenario -> {
            for (NodeHost node : scenario.cluster.nodes) {
                node.stopAndStart(30 * SECOND, SECOND);
                scenario.await(node + " stops", () -> !node.isRunning());
                assertThat(scenario.table().partitions())
                        .noneMatch(partition -> partition.owner().node() == node.id()
                                || partition.isGivenBy(scenario.table()
                                        .members()
                                        .get(node.id())
                                        .incarnation()));
                scenario.await(
                        node + " has its share again",
                        () -> scenario.table().partitions().stream()
                                .anyMatch(partition -> partition.owner().node() == node.id()));
            }
        });
    }

    @Test
    void nodesThatAllStopAtOnceDoNotWaitForEachOther() {
        Scenario.busy(scenario -> {
            scenario.cluster.nodes.forEach(node -> node.stopAndStart(30 * SECOND, 5 * SECOND));
            scenario.world.runFor(SECOND / 2);

            assertThat(scenario.cluster.nodes).noneMatch(Host::isRunning);
        });
    }

    @Test
    void bothKeepThePromisesWhileThingsFail() {
        Set<Split.Kind> finished = ConcurrentHashMap.newKeySet();
        LongStream.range(0, SEEDS_WITH_FAULTS).parallel().forEach(seed -> {
            World world = new World(seed, null);
            Cluster cluster = new Cluster(world, ClusterShape.draw(world));
            cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
            cluster.leader()
                    .request(new OperatorRequest.SetPolicy(new Policy(8, 4, 1000, 1000, 3), "operator"), answer -> {});
            cluster.traffic.touchAll();
            cluster.traffic.start(world.between(10 * MS, 100 * MS), 2);
            world.runFor(3 * SECOND);
            cluster.wire.setWeather(BackgroundFaults.draw(world));
            cluster.nemesis.start(world.between(SECOND, 5 * SECOND));
            for (int stops = 0; stops < 5; stops++) {
                world.any(cluster.nodes).stopAndStart(2 * SECOND, world.between(MS, SECOND));
                world.runFor(3 * SECOND);
            }

            cluster.heal();
            cluster.settleAndReadBack();
            cluster.store.table().splits().stream()
                    .filter(split -> split.phase() == Phase.DONE)
                    .forEach(split -> finished.add(split.kind()));
        });

        assertThat(finished).contains(Split.Kind.SPLIT, Split.Kind.MERGE, Split.Kind.REBALANCE);
    }

    /** A hundred batches a second, of two records on average. */
    private static void heat(Cluster cluster, Producer producer, List<String> topics, long duration) {
        for (long spent = 0; spent < duration; spent += 10 * MS) {
            producer.write(List.of(cluster.world.any(topics)));
            cluster.world.runFor(10 * MS);
        }
        cluster.await("the heat is acknowledged", producer::isDrained, Cluster.RECOVERY_BOUND);
    }

    private static List<String> topicsIn(int range, int count) {
        return Stream.iterate(0, i -> i + 1)
                .map(i -> "heat/" + i)
                .filter(topic -> HashRange.evenShare(range, 5).contains(TopicNames.hash(topic)))
                .limit(count)
                .toList();
    }

    private static long partsOf(int range, Table table) {
        return table.partitions().stream()
                .filter(each -> each.range().overlaps(HashRange.evenShare(range, 5)))
                .count();
    }
}
