package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.FormatLevel;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Five of six founders have joined, and node 0 is held up while the last is awaited. */
class FoundersTest {
    private final List<ScriptedCluster.Actor> nodes =
            IntStream.range(0, 6).mapToObj(ScriptedCluster.Actor::new).toList();
    private final ScriptedCluster stage;

    FoundersTest() {
        nodes.get(5).silent = true;
        stage = new ScriptedCluster(nodes, 24, FormatLevel.newest());
        nodes.get(0).silent = true;
    }

    @Test
    void itMayPauseForAGraceButNoLonger() {
        stage.run(9900);
        assertThat(stage.down()).isEmpty();

        stage.run(200);
        assertThat(stage.down()).containsExactly(0);
    }

    @Test
    void aProcessThatHasGoneIsNotWaitedFor() {
        stage.vanish(0);
        stage.run(200);

        assertThat(stage.down()).containsExactly(0);
    }

    @Test
    void noPartitionWaitsForIt() {
        stage.run(2000);
        nodes.get(5).silent = false;
        stage.run(700);

        assertThat(stage.down()).containsExactly(0);
        assertThat(stage.table.partitions()).allMatch(partition -> stage.table.isLive(partition.owner()));
    }
}
