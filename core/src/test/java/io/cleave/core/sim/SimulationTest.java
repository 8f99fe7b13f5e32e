package io.cleave.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.table.FormatLevel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Runs the core's simulation for many {@link Seeds}. */
class SimulationTest {
    @Test
    void everySeedKeepsEveryPromise() throws IOException {
        Tally tally = new Tally();
        Seeds.runAll(
                10_000,
                "mvn -pl core test -Dtest=SimulationTest#every*",
                (seed, trace) -> tally.add(Simulation.run(seed, trace)));
        System.out.println(tally);
        if (!Seeds.isReplay()) {
            assertThat(tally.seedsReaching).containsOnlyKeys(ProtocolStep.values());
        }
    }

    /** Owners rewrite one topic at a time, so that most who fail leave a log that continues another. */
    @Test
    void slowRewritesKeepEveryPromise() throws IOException {
        Seeds.runAll(
                1000,
                "mvn -pl core test -Dtest=SimulationTest#slow*",
                (seed, trace) -> Simulation.run(seed, SimulationTest::rewritingSlowly, trace));
    }

    private static ClusterShape rewritingSlowly(ClusterShape shape) {
        NodeSettings usual = shape.limits();
        Duration linger = usual.linger().plusMillis(10);
        return shape.withLimits(new NodeSettings(linger, 128 << 10, usual.checkpointAge(), 1));
    }

    /** Their new owners rewrite before they serve, until the level is raised among the faults. */
    @Test
    void clustersThatBeginWithoutContinuationsKeepEveryPromise() throws IOException {
        Seeds.runAll(
                300,
                "mvn -pl core test -Dtest=SimulationTest#clusters*",
                (seed, trace) -> Simulation.run(seed, FormatLevel.SIXTH, trace));
    }

    @Test
    void raisingTheFormatLevelAmongTheFaultsBreaksNoPromise() throws IOException {
        Seeds.runAll(
                500,
                "mvn -pl core test -Dtest=SimulationTest#raising*",
                (seed, trace) -> Simulation.run(seed, FormatLevel.FIRST, trace));
    }

    @Test
    void aSeedAlwaysTakesTheSameCourse() {
        for (long seed = 0; seed < 10; seed++) {
            List<String> once = new ArrayList<>();
            List<String> again = new ArrayList<>();

            Simulation.Reach traced = Simulation.run(seed, once::add);
            Simulation.run(seed, again::add);

            assertThat(again).isEqualTo(once);
            assertThat(Simulation.run(seed, null)).isEqualTo(traced);
        }
    }

    private static final class Tally {
        final Map<ProtocolStep, Integer> seedsReaching = new TreeMap<>();
        long seeds;
        long acknowledged;
        long commits;
        long refusedWrites;
        long seconds;

        synchronized void add(Simulation.Reach reach) {
            seeds++;
            acknowledged += reach.acknowledged();
            commits += reach.commits();
            refusedWrites += reach.refusedWrites();
            seconds += Math.round(reach.endedAtNanos() / 1e9);
            reach.moments().forEach(moment -> seedsReaching.merge(moment, 1, Integer::sum));
        }

        @Override
        public String toString() {
            return "%,d seeds passed: %,d simulated seconds, %,d acknowledged appends, %,d commits, %,d refused writes; seeds reaching %s"
                    .formatted(seeds, seconds, acknowledged, commits, refusedWrites, seedsReaching);
        }
    }
}
