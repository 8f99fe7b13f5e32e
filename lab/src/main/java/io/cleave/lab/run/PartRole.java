package io.cleave.lab.run;

import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.workload.Event;
import io.cleave.lab.workload.Trigger;
import java.util.Optional;

/**
 * How one lab process takes part in a run's events. In a run across machines every part plays every event, from the
 * workload, the clock and the table, and carries it out on its own processes only.
 *
 * @param operates whether it is the one that asks for splits and aborts
 */
record PartRole(boolean operates, boolean alone) {
    static final PartRole ALONE = new PartRole(true, true);

    /**
     * Between choosing a fault's victims and striking. Otherwise the quickest part would strike while others are still
     * looking: they would find a new store leader to kill, or never see the commit that was their trigger.
     */
    private static final long LAG = 300 * LabClock.MILLISECOND;

    /** A timed fault is aimed that much earlier. A phase is too short to allow any. */
    long lagOf(Event event) {
        return alone || !event.action().isFault() || event.trigger() instanceof Trigger.AtPhase ? 0 : LAG;
    }

    /** How long after its own strike a part keeps a split in its phase, so that the others can strike too. */
    long grace() {
        return alone ? 0 : LAG;
    }

    /** A part that saw a phase too late carries on, since the part whose turn it was may have been in time. */
    Triggers.Verdict verdictOn(Event event, Optional<Split> newest, boolean due) {
        Triggers.Verdict verdict = Triggers.judge(event.trigger(), newest, due);
        boolean mayBeAnothersTurn = !alone && (event.action().isFault() || !operates);
        boolean passed =
                verdict == Triggers.Verdict.TOO_LATE && newest.orElseThrow().phase() != Phase.ABORTED;
        return mayBeAnothersTurn && passed ? Triggers.Verdict.FIRE : verdict;
    }
}
