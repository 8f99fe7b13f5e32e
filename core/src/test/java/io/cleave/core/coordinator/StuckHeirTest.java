package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.ScriptedCluster.Actor;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An heir that seems well, and joins again at once when it is evicted, but never finishes taking over. */
class StuckHeirTest {
    private final ScriptedCluster stage = new ScriptedCluster();
    private long orphanedHash;
    private Actor heir;

    @BeforeEach
    void killAnOwner() {
        orphanedHash = stage.ownedBy(0).get(0).range().first();
        stage.nodes.forEach(node -> node.adopts = false);
        stage.nodes.get(0).silent = true;
        stage.runUntil(() -> stage.ownedBy(0).isEmpty());
        heir = stage.node(stage.table.partitionOf(orphanedHash).owner());
        stage.nodes.forEach(node -> node.adopts = node != heir);
    }

    @Test
    void oneThatWasEvictedForItIsNotGivenThePartitionBack() {
        // As in a real cluster, it is back before its log has been closed.
        stage.bookiesAnswer = false;
        stage.runUntil(() -> !stage.member(heir.info.id()).live());
        stage.run(1000);
        stage.bookiesAnswer = true;
        stage.runUntil(
                () -> stage.table.isLive(stage.table.partitionOf(orphanedHash).owner()));

        assertThat(stage.member(heir.info.id()).live()).isTrue();
        assertThat(stage.table.partitionOf(orphanedHash).owner().node()).isNotEqualTo(heir.info.id());
    }

    @Test
    void oneWhoseReadsKeepFailingIsReplacedWithinSeconds() {
        heir.failsToRead = true;
        stage.run(15_000);

        assertThat(stage.table.partitionOf(orphanedHash).isSettled()).isTrue();
    }

    @Test
    void itIsNotBlamedWhileAnotherMachinesCopiesAreAway() {
        heir.failsToRead = true;
        long run = heir.run;
        stage.nodes.stream()
                .filter(node -> node != heir && node.info.id() % 3 != 0)
                .findFirst()
                .orElseThrow()
                .silent = true;
        stage.run(60_000);

        assertThat(heir.run).isEqualTo(run);
    }
}
