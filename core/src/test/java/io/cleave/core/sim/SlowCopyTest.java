package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.Request;
import io.cleave.core.protocol.Handover;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowCopyTest {
    @Test
    void aPullAsksForMoreAfterASlowRoundTripAndForLessAgainAfterAPromptOne() {
        Scenario.idle(s -> {
            s.startSplit(0, true);
            s.runTo(Moment.CAUGHT_UP);
            s.world.runFor(SECOND);
            List<Integer> limits = new ArrayList<>();
            s.wire.tap(packet -> {
                if (packet.message() instanceof Handover.Pull pull) {
                    limits.add(pull.limit());
                }
            });

            s.wire.drop(packet -> packet.message() instanceof Handover.Chunk);
            s.world.runFor(600 * MS);
            s.loseNothing();
            s.world.runFor(SECOND);

            int usual = limits.get(0);
            assertThat(limits).containsOnly(usual, 8 * usual).endsWith(usual);
            s.ask(new Request.Hold(s.split().id(), false, "operator"));
        });
    }
}
