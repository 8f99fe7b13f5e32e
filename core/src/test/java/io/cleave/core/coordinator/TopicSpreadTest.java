package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Change;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Policy;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A topic's partitions are led by different nodes, on a new ring and on one that an earlier release has dealt out. */
class TopicSpreadTest {
    private static final long MINUTE = 60_000;
    private static final int TOPICS = 500;

    @ParameterizedTest
    @CsvSource({"3, 0.45", "4, 0.45", "5, 0.35", "6, 0.35", "9, 0.3"})
    void onANewRing(int nodes, double mostShare) {
        LoadedCluster cluster = new LoadedCluster(nodes, 64, 1);
        assertThat(busiestNodesShare(cluster, 6)).isLessThan(mostShare);
        assertThat(busiestNodesShare(cluster, 12)).isLessThan(mostShare);
        cluster.stage.run(6 * MINUTE);
        assertThat(cluster.moves()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"3, 0, 0.48", "3, 80, 0.48", "5, 0, 0.38", "6, 0, 0.38"})
    void onACrowdedRingAfterFiveMinutes(int nodes, double loadOfEachRange, double mostShare) {
        LoadedCluster cluster = dealtInTurn(nodes);
        Arrays.fill(cluster.loadOfRange, loadOfEachRange);
        assertThat(busiestNodesShare(cluster, 6)).isGreaterThan(mostShare + 0.05);
        cluster.stage.run(4 * MINUTE);
        assertThat(cluster.moves()).isZero();

        cluster.stage.run(3 * MINUTE);
        long moves = cluster.moves();
        assertThat(moves).isLessThanOrEqualTo(64);
        assertThat(busiestNodesShare(cluster, 6)).isLessThan(mostShare);
        assertThat(busiestNodesShare(cluster, 12)).isLessThan(mostShare);
        assertThat(IntStream.range(0, nodes)
                        .map(node -> cluster.stage.ownedBy(node).size()))
                .allMatch(owned -> Math.abs(owned - 64 / nodes) <= 1);

        cluster.stage.run(6 * MINUTE);
        assertThat(cluster.moves()).as("moves after it was spread").isEqualTo(moves);
    }

    @Test
    void butNotAtThePriceOfUnevenLoad() {
        LoadedCluster cluster = dealtInTurn(3);
        Arrays.fill(cluster.loadOfRange, 0, 6, 2500);
        cluster.stage.run(5 * MINUTE);
        for (int second = 0; second < 120; second++) {
            cluster.stage.run(1000);
            assertThat(cluster.imbalance()).isLessThan(1.1);
        }
        assertThat(cluster.moves()).isPositive();
    }

    @Test
    void norWhileThePolicyIsOff() {
        LoadedCluster cluster = dealtInTurn(3);
        cluster.stage.ask(new OperatorRequest.SetPolicy(Policy.OFF, "ada"));
        cluster.stage.run(6 * MINUTE);
        assertThat(cluster.moves()).isZero();
    }

    private static LoadedCluster dealtInTurn(int nodes) {
        LoadedCluster cluster = new LoadedCluster(nodes, 64, 1);
        ScriptedCluster stage = cluster.stage;
        for (Partition range : stage.table.partitions()) {
            long version = stage.table.ringVersion() + 1;
            var owner = stage.member((int) (range.id() % nodes)).incarnation();
            stage.commit(
                    new Change.PutPartition(new Partition(range.id(), range.range(), owner, version, List.of(), 0)),
                    version);
        }
        stage.replaceCoordinator();
        return cluster;
    }

    /** On average over many topics. */
    private static double busiestNodesShare(LoadedCluster cluster, int partitions) {
        double sum = 0;
        for (int topic = 0; topic < TOPICS; topic++) {
            int[] led = new int[cluster.stage.nodes.size()];
            for (int index = 0; index < partitions; index++) {
                long hash = TopicNames.hashOfPartition(TopicNames.hash("topic-" + topic), index);
                led[cluster.stage.table.routeOf(hash).node()]++;
            }
            sum += IntStream.of(led).max().orElseThrow();
        }
        return sum / partitions / TOPICS;
    }
}
