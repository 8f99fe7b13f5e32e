package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Change;
import io.cleave.core.table.FormatLevel;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Several machines at once, up to the whole cluster. */
class ManyFailuresTest {
    private final ScriptedCluster stage = new ScriptedCluster();

    @Test
    void twoMachinesOfTenAreEvictedWithoutAGrace() {
        growToTenMachines();
        silence(List.of(6, 7));
        stage.run(1200);

        assertThat(stage.down()).containsExactly(6, 7);
        assertThat(stage.table.evicted()).isEmpty();
    }

    @Test
    void threeMachinesOfTenStillEarnAGrace() {
        growToTenMachines();
        silence(List.of(6, 7, 8));
        stage.run(10_000);
        assertThat(stage.down()).isEmpty();

        stage.run(3000);
        assertThat(stage.down()).containsExactly(6, 7, 8);
    }

    @Test
    void partitionsThatThisTermNeverMeasuredAreSpreadOverTheHeirs() {
        IntStream.range(0, 24).forEach(id -> stage.heat.put((long) id, id % 6 == 5 ? 900.0 : 1000.0));
        silence(List.of(0, 3));
        stage.replaceCoordinator();
        stage.run(4000);

        assertThat(IntStream.of(1, 2, 4, 5).map(node -> stage.ownedBy(node).size()))
                .containsOnly(6);
    }

    @Test
    void nodesThatReturnOneByOneShareTheirCommits() {
        IntStream.range(6, 200).forEach(id -> stage.nodes.add(new ScriptedCluster.Actor(id)));
        stage.run(1000);
        silence(IntStream.range(0, 200).boxed().toList());
        stage.replaceCoordinator();
        int before = stage.commits.size();

        for (ScriptedCluster.Actor node : stage.nodes) {
            node.run++;
            node.silent = false;
            stage.run(20);
        }
        stage.run(1000);

        assertThat(stage.table.evicted()).isEmpty();
        assertThat(stage.down()).isEmpty();
        // One for each 200 ms in which nodes were returning.
        assertThat(stage.commits.subList(before, stage.commits.size()))
                .filteredOn(commit -> commit.changes().get(0) instanceof Change.PutMember)
                .hasSizeLessThanOrEqualTo(21);
    }

    @Test
    void soDoTheNodesThatFoundACluster() {
        List<ScriptedCluster.Actor> founders =
                IntStream.range(0, 400).mapToObj(ScriptedCluster.Actor::new).toList();
        founders.subList(200, 400).forEach(node -> node.silent = true);
        ScriptedCluster fresh = new ScriptedCluster(founders, 400, FormatLevel.newest());
        int before = fresh.commits.size();

        for (ScriptedCluster.Actor node : founders.subList(200, 400)) {
            node.silent = false;
            fresh.run(20);
        }
        fresh.run(1500);

        assertThat(fresh.table.partitions()).allMatch(partition -> fresh.table.isLive(partition.owner()));
        // Heartbeats and requests to join come every 100 ms, which would make 40.
        assertThat(fresh.commits.size() - before).isLessThanOrEqualTo(10);
    }

    private void growToTenMachines() {
        IntStream.range(6, 13).forEach(id -> stage.nodes.add(new ScriptedCluster.Actor(id, 0, "m" + id)));
        stage.run(3000);
    }

    private void silence(List<Integer> nodes) {
        nodes.forEach(node -> stage.nodes.get(node).silent = true);
    }
}
