package io.cleave.lab.report.time;

import static io.cleave.lab.check.Script.at;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.cleave.core.metrics.ClusterWaits;
import io.cleave.core.metrics.Stages;
import io.cleave.lab.check.Findings;
import io.cleave.lab.check.Script;
import io.cleave.lab.history.Entry;
import io.cleave.lab.history.Entry.Fate;
import io.cleave.lab.history.Observations;
import io.cleave.lab.history.Observations.CoreUse;
import io.cleave.lab.history.Observations.HostTime;
import io.cleave.lab.history.Observations.ThreadTime;
import io.cleave.lab.history.Observations.WaitsSeen;
import io.cleave.lab.history.RunRecord;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimeTablesTest {
    private static final double NONE = Double.NaN;

    private final Script run;

    TimeTablesTest(@TempDir Path folder) {
        run = new Script(folder.resolve("history"));
    }

    /** Of 10,000 appends, one in a hundred is refused once and then goes through node 3, which is slow. */
    private void traffic() {
        for (int number = 0; number < 10_000; number++) {
            long due = at(number);
            boolean slow = number % 100 == 0;
            run.add(new Entry.Sent(0, number, 0, 100, due, due + 1_000));
            if (slow) {
                run.add(new Entry.Attempted(0, number, 1, -1, Fate.NOT_STORED, due + 3_000, due + 4_000));
            }
            long last = due + (slow ? 103_000 : 3_000);
            long answered = last + (slow ? 400_000 : 10_000);
            run.add(new Entry.Attempted(0, number, 1, slow ? 3 : -1, Fate.STORED, last, answered));
            run.add(new Entry.Answered(0, number, Fate.STORED, number, answered));
        }
    }

    private void serversSay(Stages owner, Stages relay) {
        ClusterWaits waits = new ClusterWaits(
                new Stages(0, 0, 0, 1_000, 0),
                List.of(),
                List.of(new ClusterWaits.OfNode(1, "m", owner, 0), new ClusterWaits.OfNode(3, "m", relay, 0)));
        run.observations = new Observations(
                List.of(),
                LongStream.rangeClosed(1, 11)
                        .mapToObj(second -> WaitsSeen.of(waits, at(1000 * second)))
                        .toList());
    }

    private List<Grid> tables() {
        return TimeTables.of(run.run(), List.of(run.findings()), 0, 100);
    }

    @Test
    void leavesOutALoadPartOnlyInTheSecondsInWhichItsOrdinaryAppendsWereLateToo(@TempDir Path folder) {
        List<Findings> parts = new ArrayList<>();
        for (int part = 0; part < 3; part++) {
            Script load = new Script(folder.resolve("part-" + part));
            // Part 0 is slow in second 1, and the hot owner is slow for all in second 2.
            long starved = part == 0 ? 2000 : 2;
            load.append(0, 1, 1000, 1000 + starved).append(1, 1, 2000, 2250);
            load.topic(1, 7, false).append(0, 1, 1000, 1000 + starved).append(1, 1, 2000, 2002);
            parts.add(load.findings());
        }

        List<Grid.Row> rows = SlowLoadTable.of(run.run(), parts, 0, 100).rows();

        assertThat(rows.get(0).values().stream().mapToDouble(value -> value).toArray())
                .containsExactly(new double[] {2000, 2, 100}, within(10.0));
        assertThat(rows.get(1).values().stream().mapToDouble(value -> value).toArray())
                .containsExactly(new double[] {250.5, 1, 83.3}, within(0.9));
    }

    private static void assertRow(List<Grid> tables, String label, double... expected) {
        List<Grid.Row> rows = tables.stream()
                .flatMap(grid -> grid.rows().stream())
                .filter(row -> row.label().equals(label))
                .toList();
        assertThat(rows).as("%s in %s", label, tables).hasSize(1);
        assertThat(rows.get(0).values().stream().mapToDouble(value -> value).toArray())
                .as(label)
                .containsExactly(expected, within(0.001));
    }

    @Test
    void dividesWaitsAmongStagesAndNamesWhatTheSlowestWentThrough() {
        traffic();
        serversSay(new Stages(0, 2_000, 5_000, 0, 0), new Stages(300_000, 0, 0, 0, 0));
        List<Grid> tables = tables();

        assertRow(tables, "hot, typical", 13, 1, 2, 0, 3, 0, 2, 4, 1);
        assertRow(tables, "hot, slowest 1%", 503, 1, 2, 100, 93, 300, 2, 4, 1);
        assertRow(tables, "relay node-3 on m", 100, 1);
        assertRow(tables, "owner node-1 on m", 100, 100);
    }

    @Test
    void theServersMeansNeverAddUpToMoreThanAnAppendTook() {
        traffic();
        serversSay(new Stages(0, 15_000, 5_000, 0, 0), Stages.UNKNOWN);

        assertRow(tables(), "hot, typical", 13, 1, 2, 0, 0, 0, 7.5, 2, 0.5);
    }

    @Test
    void serversThatDontTellHaveNoStages() {
        traffic();

        assertRow(tables(), "hot, typical", 13, 1, 2, 0, 10, NONE, NONE, NONE, NONE);
    }

    @Test
    void timesASplitsPhasesFromItsCommand() {
        run.intent(20_010).cutover(21_400).done(21_450);
        run.commands.add(new RunRecord.SplitCommand(1, at(20_000), at(21_500)));
        for (int node = 0; node < 10; node++) {
            run.nodeRings.add(new RunRecord.NodeRing(at(21_000), node, 0, 1));
            run.nodeRings.add(new RunRecord.NodeRing(at(22_000 + 1000L * node), node, 0, 2));
        }
        List<Grid> tables = tables();

        assertRow(tables, "the intent is committed", 0.01, 0.01, 0.01, 1);
        assertRow(tables, "the cutover is committed", 1.4, 1.4, 1.4, 1);
        assertRow(tables, "children are adopted", 1.45, 1.45, 1.45, 1);
        assertRow(tables, "nodes report the new ring", 6, 10, 11, 10);
        assertRow(tables, "it has ended", 1.45, 1.45, 1.45, 1);
    }

    @Test
    void timesAFailoverFromItsFaultAndLeavesOtherEvictionsOut() {
        run.events.add(new RunRecord.Happening("pause", "node-2, node-3", true, at(30_000), at(38_000)));
        run.evict(30_300, Script.THREE).evict(30_900, Script.TWO).evict(31_000, Script.ONE);

        assertRow(tables(), "nodes are evicted or replaced", 0.3, 0.9, 0.9, 2);
    }

    @Test
    void addsUpTheHosts() {
        HostTime host = new HostTime(
                Map.of(CoreUse.BUSY, 3.0, CoreUse.STOLEN, 2.0, CoreUse.IDLE, 3.0),
                List.of(new ThreadTime("node", 1, 0.25)),
                Map.of(),
                List.of(2_000L),
                List.of(1_000L));
        run.observations = new Observations(List.of(host), List.of()).plus(new Observations(List.of(host), List.of()));
        List<Grid> tables = tables();

        assertRow(tables, "node", 2, 0.5);
        assertRow(tables, "the kernel and other programs", 4, NONE);
        assertRow(tables, "withheld by hosts", 4, NONE);
        assertRow(tables, "an append: two round trips and a sync", 5, NONE, NONE);
    }
}
