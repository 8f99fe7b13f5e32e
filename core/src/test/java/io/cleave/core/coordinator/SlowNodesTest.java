package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.ScriptedCluster.Actor;
import io.cleave.core.metrics.RoundTrip;
import io.cleave.core.metrics.Stages;
import io.cleave.core.metrics.Timings;
import io.cleave.core.ring.Address;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Partition;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sixteen nodes, two on each machine. Each keeps its copies on the next three machines, and reports what it would measure. */
class SlowNodesTest {
    private static final int NODES = 16;
    private static final long MS = 1000;

    // What each node adds to a wait, in microseconds.
    private final long[] stall = new long[NODES];
    private final long[] sync = new long[NODES];
    private final long[] link = new long[NODES];

    private ScriptedCluster cluster = inZones(node -> "");
    private List<Integer> unused = List.of();

    @Test
    void aStarvedMachineIsNamedAndNotThoseThatWaitForIt() {
        stall[4] = stall[5] = 9 * MS;

        assertThat(culpritsAfter(300)).containsExactly("m2 [4, 5] CPU");
        assertThat(cluster.nodes.get(0).toldSlow).containsExactly(4, 5);
    }

    @Test
    void twoSlowDisksAreNamedAndNotTheOwnersWhoseWritesTheyHoldUp() {
        sync[4] = 100 * MS;
        sync[6] = 80 * MS;

        assertThat(culpritsAfter(300)).containsExactly("m2 [4] DISK", "m3 [6] DISK");
        assertThat(cluster.nodes.get(0).toldSlow).containsExactly(4, 6);
    }

    @Test
    void anOwnerWhoseCopiesAreAllSlowIsNotNamed() {
        sync[2] = sync[4] = sync[6] = 100 * MS;

        assertThat(culpritsAfter(300)).containsExactly("m1 [2] DISK", "m2 [4] DISK", "m3 [6] DISK");
    }

    @Test
    void aSlowLinkIsNamedAndNotTheCopiesThatItsNodesFindSlow() {
        link[4] = link[5] = 60 * MS;

        assertThat(culpritsAfter(300)).containsExactly("m2 [4, 5] NETWORK");
    }

    @Test
    void soItIsIfNobodyKeepsCopiesThere() {
        unused = List.of(4, 5);
        link[4] = link[5] = 60 * MS;

        assertThat(culpritsAfter(300)).containsExactly("m2 [4, 5] NETWORK");
    }

    @Test
    void aPausedNodeIsNamedThoughItReportsNothing() {
        culpritsAfter(300);
        cluster.nodes.get(4).silent = true;
        link[4] = 300 * MS;

        assertThat(culpritsAfter(500)).containsExactly("m2 [4] SILENCE");
    }

    @Test
    void troubleEverywhereNamesNobody() {
        for (int node = 0; node < NODES; node++) {
            stall[node] = (8 + node % 4) * MS;
            sync[node] = (20 + node) * MS;
        }

        assertThat(culpritsAfter(1000)).isEmpty();
    }

    @Test
    void aFarZoneIsNotSlow() {
        cluster = inZones(node -> node < 6 ? "a" : node < 12 ? "b" : "far");
        IntStream.range(12, NODES).forEach(node -> link[node] = 15 * MS);

        assertThat(culpritsAfter(1000)).isEmpty();
    }

    @Test
    void aMachineIsClearedASecondAfterItHasRecovered() {
        stall[4] = stall[5] = 9 * MS;
        culpritsAfter(1000);
        stall[4] = stall[5] = 0;

        assertThat(culpritsAfter(800)).hasSize(1);
        assertThat(culpritsAfter(600)).isEmpty();
        assertThat(cluster.nodes.get(0).toldSlow).isEmpty();
    }

    @Test
    void aSplitAvoidsSlowMachines() {
        Partition hot = cluster.ownedBy(0).get(0);
        cluster.heat.put(hot.id(), 40_000.0);
        IntStream.range(2, 8).forEach(node -> stall[node] = 9 * MS);
        IntStream.range(8, NODES)
                .forEach(node -> cluster.heat.put(cluster.ownedBy(node).get(0).id(), 2000.0));
        culpritsAfter(1500);

        assertThat(cluster.split(hot.id()).moving())
                .singleElement()
                .matches(child -> stall[child.destination().node()] == 0);
    }

    @Test
    void andThoseThatWereSlowAMomentAgo() {
        Partition hot = cluster.ownedBy(0).get(0);
        cluster.heat.put(hot.id(), 40_000.0);
        IntStream.range(2, 8).forEach(node -> stall[node] = 9 * MS);
        IntStream.range(8, NODES)
                .forEach(node -> cluster.heat.put(cluster.ownedBy(node).get(0).id(), 2000.0));
        culpritsAfter(10_000);
        Arrays.fill(stall, 0);

        assertThat(culpritsAfter(5000)).isEmpty();
        assertThat(cluster.split(hot.id()).moving().get(0).destination().node()).isGreaterThanOrEqualTo(8);
    }

    private static ScriptedCluster inZones(IntFunction<String> zoneOf) {
        List<Actor> founders = IntStream.range(0, NODES)
                .mapToObj(node -> new Actor(node, Address.ANY_DISK, "m" + node / 2, zoneOf.apply(node)))
                .toList();
        return new ScriptedCluster(founders, 4 * NODES, FormatLevel.THIRD);
    }

    private List<String> culpritsAfter(long ms) {
        for (int node = 0; node < NODES; node++) {
            cluster.nodes.get(node).timings = timingsOf(node);
        }
        cluster.run(ms);
        return cluster.overview().waits().culprits().stream()
                .map(culprit -> culprit.machine() + " " + culprit.nodes() + " " + culprit.cause())
                .toList();
    }

    private Timings timingsOf(int node) {
        List<RoundTrip> copies = IntStream.iterate(node + 2, next -> next + 2)
                .map(next -> next % NODES)
                .filter(copy -> !unused.contains(copy))
                .limit(3)
                .mapToObj(copy -> new RoundTrip(
                        copy, MS + stall[node] + link[node] + link[copy] + stall[copy] + 3 * sync[copy] / 2))
                .toList();
        long write = copies.stream().mapToLong(RoundTrip::micros).sorted().toArray()[1];
        return new Timings(new Stages(0, write, write, MS / 2 + sync[node], 100 + stall[node]), copies, List.of());
    }
}
