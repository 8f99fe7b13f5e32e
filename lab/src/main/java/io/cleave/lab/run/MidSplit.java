package io.cleave.lab.run;

import io.cleave.core.table.Phase;
import io.cleave.lab.agent.Gates.Gate;
import io.cleave.lab.workload.Action;
import io.cleave.lab.workload.Event;
import io.cleave.lab.workload.Trigger;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;

/** What it takes for the events that are due in mid-split to strike there, however short the split is. */
final class MidSplit {
    private MidSplit() {}

    static boolean isAwaitedIn(List<Event> events) {
        return events.stream().anyMatch(event -> lastChanceOf(event.trigger()).isPresent());
    }

    /**
     * The gates that the events from {@code next} on need. One that follows a timed event gets its gate only once that has fired,
     * since nothing can be committed while a coordinator waits.
     *
     * @param newest the key of the newest split so far
     * @param keys that of the split which an event asks for, by the event's index
     */
    static Set<Gate> gatesFor(List<Event> events, int next, Optional<String> newest, IntFunction<String> keys) {
        Set<Gate> gates = new HashSet<>();
        Optional<String> key = newest;
        for (int i = next; i < events.size(); i++) {
            Optional<Phase> phase = lastChanceOf(events.get(i).trigger());
            if (phase.isEmpty()) {
                key = Optional.empty();
            }
            key.ifPresent(split -> gates.add(new Gate(split, phase.orElseThrow())));
            if (events.get(i).action() instanceof Action.Split) {
                key = Optional.of(keys.apply(i));
            }
        }
        return gates;
    }

    /** An abort takes a commit, which no gate would let through. So a split that is to be aborted half-way is asked for as held. */
    static boolean mustBeHeld(List<Event> events, int split) {
        for (Event event : events.subList(split + 1, events.size())) {
            boolean beforeCutover = event.trigger().equals(new Trigger.AtPhase(Phase.INTENT))
                    || (event.trigger() instanceof Trigger.AtProgress at && at.share() < 1);
            if (!beforeCutover || event.action() instanceof Action.Split) {
                return false;
            }
            if (event.action() instanceof Action.Abort) {
                return true;
            }
        }
        return false;
    }

    /** The phase at whose start the trigger holds at the latest, if the split must still be open then. */
    private static Optional<Phase> lastChanceOf(Trigger trigger) {
        if (trigger instanceof Trigger.AtPhase at) {
            return Optional.of(at.phase()).filter(Phase::isOpen);
        }
        return trigger instanceof Trigger.AtProgress ? Optional.of(Phase.CUTOVER) : Optional.empty();
    }
}
