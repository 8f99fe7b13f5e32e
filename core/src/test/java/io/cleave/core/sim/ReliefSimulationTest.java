package io.cleave.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Shows that the combined simulation's runs with {@link BusyHosts} do set each of the policy's remedies off. */
class ReliefSimulationTest {
    private static final String[] REMEDIES = {
        "so that is moved", "so that is split", "so that passes to node", "so they are merged", "to empty its node"
    };

    @Test
    void everyRemedyIsUsedAmongTheFaults() throws IOException {
        Map<String, Integer> commits = new ConcurrentHashMap<>();
        Seeds.runAll(
                150,
                "mvn -pl core test -Dtest=ReliefSimulationTest",
                (seed, trace) -> Simulation.run(Simulation.relieving(seed), line -> {
                    Stream.of(REMEDIES)
                            .filter(line::contains)
                            .forEach(remedy -> commits.merge(remedy, 1, Integer::sum));
                    if (trace != null) {
                        trace.accept(line);
                    }
                }));

        if (!Seeds.isReplay()) {
            assertThat(commits).containsOnlyKeys(REMEDIES);
        }
    }
}
