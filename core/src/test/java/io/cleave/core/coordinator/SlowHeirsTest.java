package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.ScriptedCluster.Actor;
import io.cleave.core.metrics.Stages;
import io.cleave.core.metrics.Timings;
import io.cleave.core.ring.Address;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Partition;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Twelve nodes have a machine and a partition each. The last is nearly idle, which makes it everybody's first choice. */
class SlowHeirsTest {
    private static final int IDLE = 11;

    private final ScriptedCluster stage = new ScriptedCluster(
            IntStream.range(0, 12)
                    .mapToObj(id -> new Actor(id, Address.ANY_DISK, "m" + id))
                    .toList(),
            12,
            FormatLevel.newest());
    private final Partition busy = stage.ownedBy(0).get(0);

    @BeforeEach
    void loadEvenly() {
        stage.heatOf = partition ->
                stage.heat.getOrDefault(partition.id(), partition.owner().node() == IDLE ? 0 : 500.0);
        stage.nodes.forEach(node -> node.timings = stalling(100));
        stage.run(2000);
    }

    @Test
    void theIdleNodeInheritsWhileItIsWell() {
        assertThat(heirOfTheFirstNode()).isEqualTo(IDLE);
    }

    @Test
    void aSlowNodeDoesNotInheritForBeingIdle() {
        stage.nodes.get(IDLE).timings = stalling(9000);
        stage.run(500);

        assertThat(heirOfTheFirstNode()).isNotEqualTo(IDLE);
    }

    @Test
    void norDoesOneWhoseMachineKeepsStopping() {
        for (int stop = 0; stop < 3; stop++) {
            stage.nodes.get(IDLE).silent = true;
            stage.run(600);
            stage.nodes.get(IDLE).silent = false;
            stage.run(2000);
        }

        assertThat(heirOfTheFirstNode()).isNotEqualTo(IDLE);
    }

    @Test
    void aFollowerIsKeptThroughASlowSecondAndReplacedIfItStaysSlow() {
        stage.heat.put(busy.id(), 20_000.0);
        stage.run(15_000);
        assertThat(followersOfTheFirstNode()).containsExactly(IDLE);

        stage.nodes.get(IDLE).timings = stalling(9000);
        stage.run(2000);
        assertThat(followersOfTheFirstNode()).containsExactly(IDLE);

        stage.run(8000);
        assertThat(followersOfTheFirstNode()).hasSize(1).doesNotContain(IDLE);
    }

    private int heirOfTheFirstNode() {
        stage.nodes.get(0).silent = true;
        stage.runUntil(() -> stage.ownedBy(0).isEmpty());
        return stage.partition(busy.id()).owner().node();
    }

    private List<Integer> followersOfTheFirstNode() {
        return stage.nodes.stream()
                .filter(node -> node.following.node() == 0)
                .map(node -> node.info.id())
                .toList();
    }

    private static Timings stalling(long micros) {
        return new Timings(new Stages(0, 1000, 2000 + micros, 500, micros), List.of(), List.of());
    }
}
