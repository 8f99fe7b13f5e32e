package io.cleave.lab.workload;

import io.cleave.core.table.Phase;
import java.time.Duration;

/** When an event fires. */
public sealed interface Trigger {
    record At(Duration sinceStart) implements Trigger {}

    record After(Duration sincePrevious) implements Trigger {}

    /** When the newest split has carried this share of the topics that it moves. */
    record AtProgress(double share) implements Trigger {}

    /** While the newest split's record is in this phase. */
    record AtPhase(Phase phase) implements Trigger {}
}
