package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.load.Load;
import io.cleave.core.load.NamedLoad;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The nodes' loads even out by themselves, with few moves, and traffic that shifts causes none. */
class EvenLoadTest {
    private static final double EVEN = 1.3;
    private static final long MINUTE = 60_000;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("sim.seeds", 5));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void afterAFailover(long seed) {
        LoadedCluster cluster = skewed(9, seed);
        cluster.stage.nodes.get(4).silent = true;
        cluster.stage.run(MINUTE);
        assertEvenAndAtRest(cluster, 12);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void afterANewNode(long seed) {
        LoadedCluster cluster = skewed(9, seed);
        cluster.add(1);
        cluster.stage.run(MINUTE);
        assertEvenAndAtRest(cluster, 18);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void afterARollingRestart(long seed) {
        LoadedCluster cluster = skewed(9, seed);
        for (int node = 0; node < 9; node++) {
            cluster.restart(node);
            cluster.stage.run(seed % 2 == 0 ? 1000 : 10_000);
        }
        cluster.stage.run(MINUTE);
        assertEvenAndAtRest(cluster, 2 * 96 + 24);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void growingFromFiveNodesToTenTakesSeconds(long seed) {
        LoadedCluster cluster = skewed(5, seed);
        cluster.add(5);
        cluster.stage.run(12_000);
        assertThat(cluster.imbalance()).isLessThan(EVEN);
        cluster.stage.run(MINUTE);
        assertEvenAndAtRest(cluster, 54);
    }

    @Test
    void afterAThirdOfTheNodesHaveBeenAway() {
        LoadedCluster cluster = new LoadedCluster(60, 1024, 1);
        cluster.shuffle(200_000, 0.5);
        List<ScriptedCluster.Actor> zone = cluster.stage.nodes.stream()
                .filter(node -> node.info.id() % 3 == 0)
                .toList();
        zone.forEach(node -> node.silent = true);
        cluster.stage.run(MINUTE);
        assertThat(cluster.imbalance()).isLessThan(EVEN);

        long movesBefore = cluster.moves();
        int commitsBefore = cluster.stage.commits.size();
        zone.forEach(node -> node.silent = false);
        cluster.stage.run(MINUTE / 2);

        assertThat(cluster.imbalance()).isLessThan(EVEN);
        assertThat(cluster.moves() - movesBefore).isLessThan(1024 / 3 + 20);
        assertThat(cluster.stage.commits.size() - commitsBefore)
                .as("moves share their commits")
                .isLessThan(1024 / 3);
    }

    @Test
    void fourTimesTheClusterCostsFourTimesAsMuch() throws ReflectiveOperationException {
        CallCounter counter = new CallCounter();
        Map<String, Double> small = counted(counter, 250);
        Map<String, Double> large = counted(counter, 1000);
        assertThat(large.get("imbalance")).isLessThan(EVEN);
        assertThat(large.get("work")).isPositive().isLessThan(4.4 * small.getOrDefault("work", 0.0));
        assertThat(large.get("commits")).isLessThanOrEqualTo(small.get("commits"));
    }

    /** The busiest topic is nearly a node's share, so some node is always far above the mean. */
    @ParameterizedTest
    @ValueSource(ints = {2, 20})
    void trafficThatIsReshuffledEverySoManySecondsMovesNothing(int seconds) {
        LoadedCluster cluster = new LoadedCluster(9, 96, seconds);
        for (int passed = 0; passed < 600; passed += seconds) {
            cluster.shuffle(5000, 1.0);
            cluster.stage.run(1000L * seconds);
        }
        assertThat(cluster.moves()).isZero();
    }

    @Test
    void aNodeThatStaysOverloadedIsRelievedAfterFiveMinutes() {
        LoadedCluster cluster = withNodeTwoAtTwiceTheLoad();
        cluster.stage.run(4 * MINUTE);
        assertThat(cluster.moves()).isZero();
        cluster.stage.run(2 * MINUTE);
        assertEvenAndAtRest(cluster, 6);
    }

    @Test
    void thePolicyRelievesAHotNodeSoonerAndSaysWhy() {
        LoadedCluster cluster = withNodeTwoAtTwiceTheLoad();
        turnPolicyOn(cluster);
        cluster.stage.run(20_000);
        assertThat(cluster.moves()).isZero();
        assertThat(cluster.stage.overview().policy().reasons())
                .anyMatch(reason -> reason.matches("node 2 has .* without a hot partition, but has been .*"));
        cluster.stage.run(20_000);
        assertEvenAndAtRest(cluster, 6);
    }

    @Test
    void thePolicyNamesTheTopicThatMakesANodeHot() {
        LoadedCluster cluster = flat();
        Partition home = cluster.stage.ownedBy(2).get(0);
        cluster.loadOfRange[cluster.rangeOf(home)] += 6000;
        cluster.stage.busiestTopics.put(home.id(), new NamedLoad("clicks", Load.ofAppends(6000)));
        turnPolicyOn(cluster);
        cluster.stage.run(2000);
        assertThat(cluster.stage.overview().policy().reasons())
                .anyMatch(reason -> reason.matches("node 2 has .*% of it from topic clicks, .*"));
    }

    @Test
    void aPartitionThatIsMostOfTheLoadIsNotPassedAround() {
        LoadedCluster cluster = flat();
        cluster.loadOfRange[cluster.rangeOf(cluster.stage.ownedBy(2).get(0))] = 400_000;
        List<Partition> before = cluster.stage.ownedBy(2);
        cluster.stage.run(5000);
        cluster.stage.nodes.get(4).silent = true;
        cluster.stage.run(MINUTE);
        assertThat(cluster.stage.ownedBy(2)).isEqualTo(before);
    }

    @Test
    void whatAnOperatorHasMovedStaysPut() {
        LoadedCluster cluster = flat();
        for (Partition partition : cluster.stage.ownedBy(1)) {
            OperatorRequest move = new OperatorRequest.Move(partition.id(), List.of(2), ScriptedCluster.PLAIN, false);
            cluster.stage.await(cluster.stage.granted(move), Phase.DONE);
        }
        List<Partition> moved = cluster.stage.ownedBy(2).stream()
                .filter(partition -> partition.id() >= 96)
                .toList();
        cluster.add(1);
        cluster.stage.run(MINUTE);
        assertThat(cluster.stage.ownedBy(1)).isEmpty();
        assertThat(cluster.stage.ownedBy(2)).containsAll(moved);
    }

    @Test
    void loadThatComesAfterARestartHasSettledIsNotItsDoing() {
        LoadedCluster cluster = flat();
        cluster.restart(5);
        cluster.stage.run(20_000);
        long moves = cluster.moves();
        cluster.stage.ownedBy(2).forEach(partition -> cluster.loadOfRange[cluster.rangeOf(partition)] *= 3);
        cluster.stage.run(MINUTE);
        assertThat(cluster.moves()).isEqualTo(moves);
    }

    @Test
    void aRollingRestartKeepsAHotPartitionOffTheNodeThatHasJustStarted() {
        LoadedCluster cluster = flat();
        Partition hot = cluster.stage.ownedBy(2).get(0);
        cluster.loadOfRange[cluster.rangeOf(hot)] = 100_000;
        cluster.stage.run(MINUTE);
        cluster.restart(1);
        cluster.stage.run(1000);
        cluster.restart(2);
        assertThat(cluster.stage.ownedBy(1)).isNotEmpty().map(Partition::range).doesNotContain(hot.range());
    }

    /** On the default ring, one node has most of such a topic at first. */
    @ParameterizedTest
    @MethodSource("seeds")
    void whenOneTopicsPartitionsCarryAllTheLoad(long seed) {
        LoadedCluster cluster = new LoadedCluster(3, 64, seed);
        long topic = TopicNames.hash("orders-" + seed);
        for (int index = 0; index < 6; index++) {
            int range = HashRange.evenShareOf(TopicNames.hashOfPartition(topic, index), 64);
            cluster.loadOfRange[range] += LoadedCluster.LOAD_PER_NODE / 2;
        }
        cluster.stage.run(6 * MINUTE);
        assertEvenAndAtRest(cluster, 4);
    }

    private static void assertEvenAndAtRest(LoadedCluster cluster, int mostMoves) {
        long moves = cluster.moves();
        assertThat(cluster.imbalance()).isLessThan(EVEN);
        assertThat(moves).isLessThanOrEqualTo(mostMoves);
        cluster.stage.run(6 * MINUTE);
        assertThat(cluster.moves()).as("moves after it was even").isEqualTo(moves);
    }

    private static LoadedCluster skewed(int nodes, long seed) {
        LoadedCluster cluster = new LoadedCluster(nodes, 96, seed);
        cluster.shuffle(50_000, 0.9);
        cluster.stage.run(20_000);
        return cluster;
    }

    private static LoadedCluster flat() {
        LoadedCluster cluster = new LoadedCluster(8, 96, 1);
        Arrays.fill(cluster.loadOfRange, LoadedCluster.LOAD_PER_NODE / 12);
        return cluster;
    }

    private static LoadedCluster withNodeTwoAtTwiceTheLoad() {
        LoadedCluster cluster = flat();
        cluster.stage.ownedBy(2).forEach(partition -> cluster.loadOfRange[cluster.rangeOf(partition)] *= 2);
        return cluster;
    }

    private static void turnPolicyOn(LoadedCluster cluster) {
        cluster.stage.ask(new OperatorRequest.SetPolicy(new Policy(8000, 0, 10_000, MINUTE, 2), "ada"));
    }

    @SuppressWarnings("unchecked")
    private static Map<String, Double> counted(CallCounter counter, int nodes) throws ReflectiveOperationException {
        return (Map<String, Double>) counter.loadClass(LoadedCluster.class.getName())
                .getMethod("loseOneAndAddOne", int.class)
                .invoke(null, nodes);
    }
}
