package io.cleave.core.sim;

import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.protocol.Handover;
import io.cleave.core.table.Phase;
import org.junit.jupiter.api.Test;

class DeadLinkTest {
    @Test
    void aCopyThatCaughtUpBeforeItsLinkDiedIsCutOverOnlyOnceTheLinkIsBack() {
        Scenario.busy(s -> {
            s.startSplit(0, true);
            s.runTo(ProtocolStep.CAUGHT_UP);
            s.wire.drop(packet -> packet.message() instanceof Handover.Pull);
            s.world.runFor(2 * SECOND);

            s.ask(new OperatorRequest.Hold(s.split().id(), false, "operator"));
            s.world.runFor(SECOND);
            assertThat(s.split().phase()).isEqualTo(Phase.INTENT);

            s.loseNothing();
            s.awaitPhase(Phase.DONE);
            assertThat(s.table().isLive(s.child().destination())).isTrue();
        });
    }
}
