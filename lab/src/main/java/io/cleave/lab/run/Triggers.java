package io.cleave.lab.run;

import io.cleave.core.table.Change;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord.SeenCommit;
import io.cleave.lab.workload.Trigger;
import java.util.List;
import java.util.Optional;

/** When a trigger's condition holds. */
final class Triggers {
    enum Verdict {
        WAIT,
        FIRE,
        TOO_LATE
    }

    private Triggers() {}

    /** When a timed trigger is due; the others are due at no particular time. */
    static long dueAt(Trigger trigger, long clockStart, long previousFiredAt) {
        if (trigger instanceof Trigger.At at) {
            return clockStart + LabClock.micros(at.sinceStart());
        }
        return trigger instanceof Trigger.After after
                ? previousFiredAt + LabClock.micros(after.sincePrevious())
                : Long.MAX_VALUE;
    }

    static Verdict judge(Trigger trigger, Optional<Split> newest, boolean due) {
        if (trigger instanceof Trigger.AtPhase at && newest.isPresent()) {
            Phase phase = newest.get().phase();
            return phase == at.phase()
                    ? Verdict.FIRE
                    : phase.compareTo(at.phase()) > 0 ? Verdict.TOO_LATE : Verdict.WAIT;
        }
        if (trigger instanceof Trigger.AtProgress at && newest.isPresent()) {
            Split split = newest.get();
            return split.progress() >= at.share()
                    ? Verdict.FIRE
                    : split.phase().isOpen() ? Verdict.WAIT : Verdict.TOO_LATE;
        }
        return due ? Verdict.FIRE : Verdict.WAIT;
    }

    /**
     * The earliest that a split can have left a phase: when the coordinator drew up the commit that ended it. The store
     * takes a few milliseconds more, so a fault that landed before this certainly landed in the phase.
     */
    static long leftAt(Phase phase, long split, List<SeenCommit> history) {
        return history.stream()
                .map(SeenCommit::commit)
                .filter(commit -> commit.changes().stream()
                        .anyMatch(change -> change instanceof Change.PutSplit put
                                && put.split().id() == split
                                && put.split().phase().compareTo(phase) > 0))
                .mapToLong(commit -> commit.atMs() * LabClock.MILLISECOND)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }
}
