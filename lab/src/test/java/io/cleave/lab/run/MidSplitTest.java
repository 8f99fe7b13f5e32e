package io.cleave.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Phase;
import io.cleave.lab.agent.Gates.Gate;
import io.cleave.lab.workload.Event;
import io.cleave.lab.workload.Workload;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MidSplitTest {
    private static final String SPLIT = "{at: 1s, do: split, partition: busiest}";
    private static final String FAULT = ", do: kill, target: node}";

    private static List<Event> events(String... lines) {
        return Workload.parse("events: [" + String.join(", ", lines) + "]").events();
    }

    private static Set<Gate> gates(List<Event> events, int next, String newest) {
        return MidSplit.gatesFor(events, next, Optional.of(newest), index -> "split " + index);
    }

    @Test
    void aSplitsGatesAreShutBeforeItIsAskedForAndOpenAsItsEventsFire() {
        List<Event> events =
                events(SPLIT, "{at_phase: intent" + FAULT, "{at_progress: 0.5" + FAULT, "{at_phase: done" + FAULT);

        assertThat(gates(events, 0, "earlier"))
                .containsOnly(new Gate("split 0", Phase.INTENT), new Gate("split 0", Phase.CUTOVER));
        assertThat(gates(events, 2, "split 0")).containsOnly(new Gate("split 0", Phase.CUTOVER));
        assertThat(gates(events, 3, "split 0")).isEmpty();
    }

    @Test
    void noCoordinatorWaitsForATimedEvent() {
        List<Event> events = events(SPLIT, "{after: 20s" + FAULT, "{at_phase: cutover" + FAULT);

        assertThat(gates(events, 0, "earlier")).isEmpty();
        assertThat(gates(events, 1, "split 0")).isEmpty();
        assertThat(gates(events, 2, "split 0")).containsOnly(new Gate("split 0", Phase.CUTOVER));
    }

    @Test
    void onlyASplitThatIsToBeAbortedHalfWayIsHeld() {
        assertThat(MidSplit.mustBeHeld(events(SPLIT, "{at_phase: intent" + FAULT, "{at_progress: 0.5, do: abort}"), 0))
                .isTrue();
        assertThat(MidSplit.mustBeHeld(events(SPLIT, "{at_phase: cutover, do: abort}"), 0))
                .isFalse();
        assertThat(MidSplit.mustBeHeld(events(SPLIT, "{after: 1s, do: abort}"), 0))
                .isFalse();
        assertThat(MidSplit.mustBeHeld(events(SPLIT, "{at_progress: 0.5" + FAULT), 0))
                .isFalse();
    }
}
