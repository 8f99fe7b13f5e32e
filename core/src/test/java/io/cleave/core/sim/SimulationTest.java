package io.cleave.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Runs many seeds on all cores. {@code -Dsim.seeds=N} and {@code -Dsim.first=N} choose them, and {@code -Dsim.seed=N}
 * replays one with a trace.
 */
class SimulationTest {
    private static final int FAILURES_SHOWN = 10;
    private static final Path TRACE = Path.of("target", "sim-trace.txt");

    @Test
    void everySeedKeepsEveryPromise() throws IOException {
        Long replayed = Long.getLong("sim.seed");
        if (replayed != null) {
            try (PrintWriter trace = new PrintWriter(TRACE.toFile(), StandardCharsets.UTF_8)) {
                Simulation.run(replayed, trace::println);
            }
            return;
        }
        long first = Long.getLong("sim.first", 0);
        Map<Long, Throwable> failures = new ConcurrentHashMap<>();
        Tally tally = new Tally();
        LongStream.range(first, first + Long.getLong("sim.seeds", 10_000))
                .parallel()
                .filter(seed -> failures.size() < FAILURES_SHOWN)
                .forEach(seed -> {
                    try {
                        tally.add(Simulation.run(seed, null));
                    } catch (RuntimeException | AssertionError | StackOverflowError e) {
                        failures.put(seed, e);
                    }
                });
        System.out.println(tally);

        if (!failures.isEmpty()) {
            throw new AssertionError(
                    describe(new TreeMap<>(failures)), failures.get(Collections.min(failures.keySet())));
        }
        assertThat(tally.seedsReaching).containsOnlyKeys(Moment.values());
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

    private static String describe(TreeMap<Long, Throwable> failures) {
        StringBuilder text = new StringBuilder();
        failures.forEach((seed, failure) -> text.append("%nseed %d: %.400s".formatted(seed, failure)));
        return text
                + "%nTo replay one, with its trace in core/%s: mvn -pl core test -Dtest=SimulationTest#every* -Dsim.seed=%d"
                        .formatted(TRACE, failures.firstKey());
    }

    private static final class Tally {
        final Map<Moment, Integer> seedsReaching = new TreeMap<>();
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
