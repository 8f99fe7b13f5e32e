package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The policy, against heat that the test spreads evenly over some of the seeded ranges. */
class PolicyTest {
    private static final Policy POLICY = new Policy(1000, 250, 10_000, 60_000, 2);

    private final ScriptedCluster stage = new ScriptedCluster();
    private final Map<Integer, Double> heatOfRange = new HashMap<>();

    @Test
    void itIsOffUntilAskedFor() {
        heatOfRange.put(3, 9000.0);
        run(60);

        assertThat(started()).isEmpty();
    }

    @Test
    void whatStaysHotIsSplitOnceAndMergedBackWhenItStaysCold() {
        turnOn();
        heatOfRange.put(3, 2000.0);
        run(2);
        assertThat(started())
                .singleElement()
                .satisfies(split -> assertThat(split.children()).hasSize(3));
        run(300);
        assertThat(started()).hasSize(1);
        assertThat(reasons()).contains("nothing to split", "nothing to merge");

        heatOfRange.clear();
        run(50);
        assertThat(reasons()).contains("but have been cold for only");
        run(600);
        assertThat(started())
                .extracting(Split::kind)
                .containsExactly(Split.Kind.SPLIT, Split.Kind.MERGE, Split.Kind.MERGE);
        assertThat(stage.table.partitions()).hasSize(24);
    }

    @Test
    void aLoadThatCreepsOverTheLimitMustStayThereForTheWholeWindow() {
        turnOn();
        heatOfRange.put(3, 950.0);
        run(60);
        heatOfRange.put(3, 1100.0);
        run(8);
        assertThat(started()).isEmpty();
        assertThat(reasons()).contains("partition 3 has a load of 1,100, but has been hot for only");
        run(4);
        assertThat(started()).hasSize(1);
    }

    @Test
    void aLoadThatIsStillClimbingIsSplitForWhereItIsHeading() {
        turnOn();
        heatOfRange.put(3, 750.0);
        run(30);
        for (int step = 1; step <= 50; step++) {
            heatOfRange.put(3, 750.0 + 45 * step);
            runSteps(1);
        }
        run(30);
        assertThat(started())
                .singleElement()
                .satisfies(split -> assertThat(split.children()).hasSizeBetween(4, 5));
    }

    @Test
    void aSteadyClimbIsSplitAsSoonAsItPassesTheLimit() {
        turnOn();
        heatOfRange.put(3, 600.0);
        run(30);
        for (int step = 1; step <= 12; step++) {
            heatOfRange.put(3, 600.0 + 45 * step);
            runSteps(1);
            if (600 + 45 * step < POLICY.splitAbove()) {
                assertThat(started()).isEmpty();
            }
        }
        assertThat(started()).hasSize(1);
    }

    @Test
    void aSpikeThatTwoReportsShareIsNoClimb() {
        turnOn();
        heatOfRange.put(3, 600.0);
        for (int spike = 0; spike < 10; spike++) {
            runSteps(151);
            for (double heat : new double[] {2000, 5000, 5000, 600}) {
                heatOfRange.put(3, heat);
                runSteps(1);
            }
        }
        assertThat(started()).isEmpty();
    }

    @Test
    void spikesOfUnderASecondAreLeftAlone() {
        turnOn();
        for (int spike = 0; spike < 50; spike++) {
            heatOfRange.put(3, 5000.0);
            runSteps(3);
            heatOfRange.clear();
            runSteps(3);
        }
        assertThat(started()).isEmpty();
    }

    @Test
    void burstsAreSplitOnceAndNotMergedInBetween() {
        turnOn();
        for (int burst = 0; burst < 20; burst++) {
            heatOfRange.put(3, 5000.0);
            run(6);
            heatOfRange.clear();
            run(6);
        }
        assertThat(started()).extracting(Split::kind).containsExactly(Split.Kind.SPLIT);
    }

    @Test
    void heatThatKeepsComingBackEndsUpStayingSplit() {
        turnOn();
        for (int wave = 0; wave < 20; wave++) {
            heatOfRange.put(3, 1400.0);
            run(30);
            heatOfRange.clear();
            run(100);
        }

        assertThat(started())
                .extracting(Split::kind)
                .containsExactly(Split.Kind.SPLIT, Split.Kind.MERGE, Split.Kind.SPLIT);
    }

    @Test
    void onlySoManyAreOpenAtOnceAndAnAbortedOneRests() {
        turnOn();
        stage.copied = 0.5;
        heatOfRange.putAll(Map.of(0, 1300.0, 1, 1200.0, 2, 1100.0));
        run(15);
        assertThat(started()).extracting(Split::parent).containsExactly(0L, 1L);
        assertThat(reasons()).contains("at most 2 changes");

        stage.granted(new OperatorRequest.Abort(started().get(0).id(), "ada"));
        stage.copied = 1;
        run(50);
        assertThat(started()).extracting(Split::parent).containsExactly(0L, 1L, 2L);
        assertThat(reasons()).contains("the last attempt hasn't gone through");
    }

    @Test
    void aClusterThatIsHotAllOverIsNotSplit() {
        turnOn();
        IntStream.range(0, 24).forEach(range -> heatOfRange.put(range, 1200.0));
        run(60);

        assertThat(started()).isEmpty();
        assertThat(reasons()).contains("add a node", "and 18 more");
    }

    @Test
    void aSuccessorFollowsTheSamePolicy() {
        turnOn();
        stage.replaceCoordinator();
        heatOfRange.put(3, 1400.0);
        run(15);

        assertThat(started()).hasSize(1);
    }

    @Test
    void limitsThatWouldUndoEachOtherAreRefused() {
        assertThat(stage.refused(
                        new OperatorRequest.SetPolicy(new Policy(1000, 600, 10_000, 60_000, 2), "ada"),
                        OperatorAnswer.Reason.INVALID))
                .contains("undo each other");
    }

    private void turnOn() {
        assertThat(stage.ask(new OperatorRequest.SetPolicy(POLICY, "ada")))
                .isEqualTo(new OperatorAnswer.OfPolicy(POLICY));
    }

    private void run(int seconds) {
        runSteps(5 * seconds);
    }

    private void runSteps(int steps) {
        for (int step = 0; step < steps; step++) {
            for (Partition partition : stage.table.partitions()) {
                HashRange range = partition.range();
                double share = 24 * ((double) range.last() - range.first()) / 0x1p64;
                stage.heat.put(
                        partition.id(),
                        share * heatOfRange.getOrDefault(HashRange.evenShareOf(range.first(), 24), 0.0));
            }
            stage.run(200);
        }
    }

    private List<Split> started() {
        return stage.table.splits().stream()
                .filter(split -> split.terms().requestedBy().equals(Policy.NAME))
                .toList();
    }

    private String reasons() {
        return String.join("\n", stage.overview().policy().reasons());
    }
}
