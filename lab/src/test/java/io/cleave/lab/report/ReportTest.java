package io.cleave.lab.report;

import static io.cleave.lab.check.Script.at;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cleave.core.load.Load;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Phase;
import io.cleave.lab.check.Script;
import io.cleave.lab.history.Entry;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.history.RunRecord.Happening;
import io.cleave.lab.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTest {
    private static final String HOT = "topics: {hot: [{topics: 1, share: 0.5}]}\n";

    private final Path folder;
    private final Script run;

    /** A split asked for at 20 s and seen done at 21.5 s, so the window is seconds 20 to 51. */
    ReportTest(@TempDir Path folder) {
        this.folder = folder;
        run = new Script(folder.resolve("history"))
                .intent(20_010)
                .cutover(21_400)
                .done(21_450);
        run.commands.add(new RunRecord.SplitCommand(1, at(20_001), at(21_501)));
        run.events.add(new Happening("split", "hot0", false, at(20_001), RunRecord.NEVER));
    }

    /** An append every {@code period} seconds to a topic in the half that stays, each waiting as long as given. */
    private void traffic(int topic, boolean hot, int period, IntUnaryOperator waitMs) {
        run.topic(topic, topic, hot);
        for (int number = 0; number < 100 / period; number++) {
            run.append(
                    number,
                    1,
                    number * period * 1000L + 900,
                    number * period * 1000L + 900 + waitMs.applyAsInt(number));
        }
        run.readBack(LongStream.range(0, 100 / period).toArray());
    }

    private Report report(String yaml) {
        return Report.of(Workload.parse(HOT + yaml), run.run(), run.findings());
    }

    private static void assertClose(Report report, Figure figure, double expected) {
        assertThat(report.figure(figure)).as(figure.key()).isCloseTo(expected, withinPercentage(1));
    }

    @Test
    void anEvictionIsFalseIfNoFaultTouchedTheNodeAndItCameBack() {
        traffic(1, true, 1, second -> second == 60 ? 700 : 2);
        run.events.add(new Happening("pause", "node-3", true, at(30_000), at(38_000)));
        run.events.add(new Happening("kill", "node-31, for good", true, at(59_000), RunRecord.NEVER));
        run.evict(30_300, Script.THREE).rejoin(38_100, 3);
        run.evict(61_000, new Incarnation(3, 8)).rejoin(61_200, 3);
        run.evict(80_000, Script.TWO);
        Report report = report("");
        assertThat(report.figure(Figure.FALSE_EVICTIONS)).isEqualTo(1);
        assertThat(report.summary())
                .contains("300 ms after its fault", "FALSELY; the worst wait then was 70", "never came back");
    }

    @Test
    void listsWhatCleaveDidUnaskedAndCountsWhatItDidUnderTheWorkloadsLoad() {
        traffic(1, true, 1, second -> 2);
        run.unasked(40_000, 5, Phase.INTENT, 1, 0).unasked(40_500, 5, Phase.DONE, 1, 70);
        run.unasked(50_000, 6, Phase.INTENT, 2, 0).unasked(50_100, 6, Phase.DONE, 2, 30);
        run.intervene(60_000, "so the pace is lifted");
        // These two answer the read-back.
        run.unasked(101_000, 7, Phase.INTENT, 2, 0).unasked(101_100, 7, Phase.DONE, 2, 900);
        run.unasked(102_000, 8, Phase.INTENT, 2, 0);
        Report report = report("");

        assertThat(report.figure(Figure.SPLITS_DONE)).isEqualTo(2);
        assertThat(report.figure(Figure.SPLITS_UNASKED)).isEqualTo(1);
        assertThat(report.figure(Figure.SPLITS_OPEN)).isZero();
        assertThat(report.figure(Figure.MOVES)).isEqualTo(1);
        assertClose(report, Figure.SPLIT_S, 1.5);
        assertClose(report, Figure.SPLIT_PAUSE_MS, 70);
        assertThat(report.summary())
                .contains("unasked intervention: so the pace is lifted")
                .containsPattern(
                        "at 40\\S* s, unasked move of 10 topics from node 1 to 3, in 0.5.* 70\\S* ms: its appends queue")
                .containsPattern("at 102\\S* s, unasked split .* INTENT");
    }

    @Test
    void countsWhatHadReachedAReplacedDestinationAsReadTwice() {
        Script other = new Script(folder.resolve("other"))
                .copied(1000, Script.THREE, 0)
                .copied(2000, Script.THREE, 6)
                .copied(3000, Script.TWO, 6)
                .copied(4000, Script.TWO, 9)
                .cutover(5000)
                .done(5010);

        assertThat(Report.of(Workload.parse(HOT), other.run(), other.findings()).figure(Figure.TOPICS_READ_TWICE))
                .isEqualTo(6);
    }

    @Test
    void aFaultThatOnePartStruckLateFailsTheRunAndStillHasItsRecovery() {
        traffic(1, true, 1, second -> second >= 30 && second < 42 ? 900 : 2);
        run.events.add(
                new Happening("restart_all", "every process", true, at(30_000), at(40_000)).withOnePartLate(9_000_000));
        Report report = report("");

        assertThat(report.exitCode()).isEqualTo(1);
        assertThat(report.summary()).contains("one part struck only 9.0 s later");
        assertClose(report, Figure.RECOVERY_S, 2);
    }

    @Test
    void waitsThatAFaultCausedAreNotTakenForNormalThoughTheyBeganBeforeIt() {
        traffic(1, true, 1, second -> second >= 18 && second < 60 ? 1000 * (60 - second) : 2);
        run.events.add(new Happening("restart_all", "every process", true, at(20_002), at(22_000)));

        assertClose(report(""), Figure.RECOVERY_S, 38);
    }

    @Test
    void secondsWithoutAppendsAreNoRecovery() {
        traffic(1, true, 10, number -> 2);
        run.events.add(new Happening("kill", "node-1", true, at(30_000), at(31_000)));

        assertThat(report("").figure(Figure.RECOVERY_S)).isNaN();
    }

    @Test
    void putsEachWaitInTheSecondInWhichItWasDue() {
        traffic(1, true, 1, second -> Map.of(19, 150, 51, 120, 52, 400).getOrDefault(second, 2));
        traffic(2, false, 1, second -> second < 20 ? 4 : 6);
        Report report = report("");
        assertClose(report, Figure.BEFORE_P99_MS, 150);
        assertClose(report, Figure.WORST_SECOND_P99_MS, 120);
        assertClose(report, Figure.WORST_WAIT_MS, 400);
        assertClose(report, Figure.BYSTANDER_P99_RATIO, 1.5);
        assertClose(report, Figure.SPLIT_S, 1.5);
        assertThat(report.figure(Figure.READ_BACK)).isEqualTo(200);
        assertThat(report.exitCode()).isZero();
    }

    @Test
    void measuresChildrenByTheTrafficAfterTheSplit() {
        run.append(0, 1, 10, 12).append(1, 2, 30_000, 30_002).readBack(0, 1);
        traffic(1, true, 25, number -> 2);
        assertClose(report(""), Figure.LARGEST_CHILD_SHARE, 0.75);
    }

    @Test
    void judgesEvennessByWhoOwnedTheTrafficInEachSecond() {
        for (int second = 0; second < 100; second++) {
            run.append(second, second < 21 ? 1 : 2, 1000L * second + 900, 1000L * second + 902);
        }
        run.readBack(LongStream.range(0, 100).toArray());
        traffic(1, true, 1, second -> 2);
        run.evict(40_500, Script.THREE);
        Report report = report("");
        assertClose(report, Figure.IMBALANCE, 1);
        assertClose(report, Figure.EVEN_S, 20);
        assertClose(report, Figure.MB_IN_PER_S, 200e-6);
    }

    /** Both nodes take and deliver ten records, one of them in a single batch and a single read. */
    @Test
    void recordsThatTravelTogetherLoadTheirNodeLess() {
        for (boolean together : List.of(false, true)) {
            for (int number = 0; number < 10; number++) {
                long sent = 98_000L + (together ? 0 : 10L * number);
                run.append(number, together ? 1 : 2, sent, sent + 2)
                        .read(Entry.Reader.FURTHER_TAIL, number, number, sent + 3);
            }
            run.readBack(LongStream.range(0, 10).toArray()).topic(together ? 2 : 1, 1, true);
        }
        run.evict(40_500, Script.THREE);
        double apart = new Load(10, 10, 1000, 1000, 10, 0).total();
        double asOne = new Load(10, 1, 1000, 1000, 1, 0).total();
        assertClose(report(""), Figure.IMBALANCE, 2 * apart / (apart + asOne));
    }

    @Test
    void aDeletedTopicThatHasItsRecordBreaksAPromise() {
        run.add(new Entry.Deleted("gone", 0)).add(new Entry.Deleted("back", 1));
        Report report = report("");
        assertThat(report.figure(Figure.TOPICS_DELETED)).isEqualTo(2);
        assertThat(report.failures()).singleElement().asString().contains("REVIVED", "back");
    }

    @Test
    void countsRecoveryUntilFiveCalmSecondsInARow() {
        run.events.add(new Happening("kill", "node-3", true, at(60_500), at(61_000)));
        traffic(1, true, 1, second -> second == 60 || second == 65 ? 500 : 2);
        assertClose(report(""), Figure.RECOVERY_S, 5.5);
    }

    @Test
    void countsAFullRestartFromWhenItIsOver() {
        run.events.add(new Happening("restart_all", "", true, at(60_000), at(63_000)));
        traffic(1, true, 1, second -> second >= 60 && second < 65 ? 500 : 2);
        assertClose(report(""), Figure.RECOVERY_S, 2);
    }

    @Test
    void aRecoveryThatNeverCameMissesItsLimit() {
        run.events.add(new Happening("kill", "node-3", true, at(60_000), RunRecord.NEVER));
        traffic(1, true, 1, second -> second >= 60 ? 500 : 2);
        assertThat(report("expect: {recovery_s: 1000}").exitCode()).isEqualTo(3);
    }

    @Test
    void countsRingVersionsOnlyWhileTheyAreInUse() {
        run.add(new Entry.RingTaken(0, 1, at(-5))).add(new Entry.RingTaken(1, 1, at(-5)));
        run.add(new Entry.RingTaken(1, 2, at(10))).add(new Entry.RingTaken(1, 4, at(9000)));
        run.nodeRings.addAll(
                List.of(new RunRecord.NodeRing(at(20), 1, 0, 3), new RunRecord.NodeRing(at(9000), 2, 0, 5)));
        assertThat(report("").figure(Figure.RING_VERSIONS_AT_ONCE)).isEqualTo(3);
    }

    @Test
    void anUnansweredAppendFailsTheRunAndCountsAsALongWait() {
        run.send(0, 0, 40_000);
        Report report = report("");
        assertThat(report.exitCode()).isEqualTo(1);
        assertClose(report, Figure.WORST_SECOND_P99_MS, 60_000);
    }

    @Test
    void anEventThatNeverFiredFailsTheRun() {
        run.events.add(new Happening("kill", "too late", true, RunRecord.NEVER, RunRecord.NEVER));
        assertThat(report("").exitCode()).isEqualTo(1);
    }

    @Test
    void writesEveryFigureAndWhatWasMissed() throws IOException {
        traffic(1, true, 1, second -> 2);
        Report report = report("expect: {split_s: 1}\nexpect_at_least: {splits_done: 1}");
        report.write(folder.resolve("out.json"));
        JsonNode json = new ObjectMapper().readTree(folder.resolve("out.json").toFile());
        assertThat(Figure.values()).allMatch(figure -> json.has(figure.key()));
        assertThat(json.get("missed").toString()).isEqualTo("[\"split_s is 1.5, expected at most 1\"]");
        assertThat(folder.resolve("out.html")).content().contains("<svg");
        assertThat(report.summary()).contains("ok=true", "splits_done=1");
    }

    @Test
    void refusesALimitOnAnUnknownFigure() {
        assertThatThrownBy(() -> Figure.checkLimitsOf(Workload.parse("expect: {speed: 1}")))
                .hasMessageContaining("speed");
    }
}
