package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;

class UndrainTest {
    private final ScriptedCluster stage = new ScriptedCluster();

    @Test
    void anUndrainedNodeIsFilledThoughAPartitionWasOnceMovedOffIt() {
        moveAway(stage.ownedBy(4).get(0));
        drain(true);
        stage.runUntil(() -> stage.ownedBy(4).isEmpty());
        drain(false);
        stage.replaceCoordinator();
        stage.run(30_000);

        assertThat(stage.ownedBy(4)).hasSize(4);
    }

    @Test
    void aNodeThatIsEmptiedByHandAfterItsUndrainStaysEmpty() {
        drain(false);
        stage.ownedBy(4).forEach(this::moveAway);
        stage.run(30_000);

        assertThat(stage.ownedBy(4)).isEmpty();
    }

    private void moveAway(Partition partition) {
        stage.await(
                stage.granted(new OperatorRequest.Move(partition.id(), List.of(), ScriptedCluster.PLAIN, false)),
                Phase.DONE);
    }

    private void drain(boolean draining) {
        OperatorRequest order = new OperatorRequest.Drain(4, draining, "ada");
        stage.ask(order, stage.basis(order));
    }
}
