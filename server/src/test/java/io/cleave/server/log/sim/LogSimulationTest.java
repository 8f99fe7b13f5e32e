package io.cleave.server.log.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.sim.Seeds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Runs the log's simulation for many {@link Seeds}. */
@ExtendWith(QuietSimulation.class)
class LogSimulationTest {
    @Test
    void everySeedKeepsEveryPromise() throws IOException {
        Tally tally = new Tally();
        Seeds.runAll(
                5_000,
                "mvn -Dquick -pl server -am test -Dtest=LogSimulationTest#every*",
                (seed, trace) -> tally.add(LogSimulation.run(seed, trace)));
        System.out.println(tally);
        if (!Seeds.isReplay()) {
            assertThat(tally.moments).containsOnlyKeys(LogMoment.values());
            assertThat(tally.faults).containsOnlyKeys(StorageNemesis.Fault.values());
        }
    }

    @Test
    void underTheGateOnlyWhatIsReleasedGoesAndRoundsFinish() throws IOException {
        Tally tally = new Tally();
        Seeds.runAll(
                300,
                "mvn -Dquick -pl server -am test -Dtest=LogSimulationTest#under*",
                (seed, trace) -> tally.add(LogSimulation.runWithRounds(seed, trace)));

        if (!Seeds.isReplay()) {
            assertThat(tally.moments).containsKeys(LogMoment.EXPIRED, LogMoment.DROPPED_FOR_SIZE, LogMoment.DISKS_FULL);
        }
    }

    @Test
    void aRollThatWaitsForReadinessLosesNothingEvenOnEmptyDisks() throws IOException {
        Seeds.runAll(200, "mvn -Dquick -pl server -am test -Dtest=LogSimulationTest#aRoll*", LogSimulation::runRolling);
    }

    @Test
    void aSeedAlwaysTakesTheSameCourse() {
        for (long seed = 0; seed < 20; seed++) {
            List<String> once = new ArrayList<>();
            List<String> again = new ArrayList<>();
            LogSimulation.Reach traced = LogSimulation.run(seed, once::add);
            LogSimulation.run(seed, again::add);
            assertThat(again).isEqualTo(once);
            assertThat(LogSimulation.run(seed, null)).isEqualTo(traced);
        }
    }

    private static final class Tally {
        final Map<LogMoment, Integer> moments = new TreeMap<>();
        final Map<StorageNemesis.Fault, Integer> faults = new TreeMap<>();
        long seeds;
        long entries;
        long seconds;

        synchronized void add(LogSimulation.Reach reach) {
            seeds++;
            entries += reach.entries();
            seconds += Math.round(reach.endedAtNanos() / 1e9);
            reach.moments().forEach(moment -> moments.merge(moment, 1, Integer::sum));
            reach.faults().forEach(fault -> faults.merge(fault, 1, Integer::sum));
        }

        @Override
        public String toString() {
            return "%,d seeds passed: %,d simulated seconds, %,d acknowledged entries; seeds reaching %s, and with %s"
                    .formatted(seeds, seconds, entries, moments, faults);
        }
    }
}
