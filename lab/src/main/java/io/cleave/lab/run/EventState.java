package io.cleave.lab.run;

import io.cleave.core.table.Phase;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.history.RunRecord.Happening;
import io.cleave.lab.history.RunRecord.SeenCommit;
import io.cleave.lab.workload.Action;
import io.cleave.lab.workload.Event;
import io.cleave.lab.workload.Trigger;
import java.util.List;

/** What has become of one event so far. */
final class EventState {
    private static final String MARGIN = ", at least ";

    private final Event event;
    private String detail = "the event above it never fired";
    private long firedAt = RunRecord.NEVER;
    private long endedAt = RunRecord.NEVER;
    private long split = -1;

    EventState(Event event) {
        this.event = event;
    }

    Event event() {
        return event;
    }

    synchronized void fired(long at, long newestSplit) {
        firedAt = at;
        split = newestSplit;
        detail = "no answer yet";
    }

    synchronized void restore(Happening earlier) {
        detail = earlier.detail();
        firedAt = earlier.firedAt();
        endedAt = earlier.endedAt();
    }

    synchronized long firedAt() {
        return firedAt;
    }

    synchronized void describe(String detail) {
        this.detail = detail;
    }

    synchronized void ended() {
        endedAt = LabClock.now();
    }

    synchronized void failed(String why) {
        firedAt = RunRecord.NEVER;
        detail = why;
    }

    /** Only the finished history can say whether a fault landed while its phase lasted. */
    synchronized Happening happening(List<SeenCommit> history) {
        Action action = event.action();
        if (firedAt != RunRecord.NEVER && action.isFault() && event.trigger() instanceof Trigger.AtPhase at) {
            long late = firedAt - Triggers.leftAt(at.phase(), split, history);
            if (late > 0) {
                String why = "%s, but up to %.1f ms after %s had ended".formatted(detail, late / 1e3, at.phase());
                return new Happening(action.word(), why, true, RunRecord.NEVER, endedAt);
            }
            if (late > -LabClock.SECOND) {
                return new Happening(action.word(), withMargin(detail, -late, at.phase()), true, firedAt, endedAt);
            }
        }
        if (firedAt != RunRecord.NEVER && action.isFault() && event.trigger() instanceof Trigger.AtProgress at) {
            long late = firedAt - Triggers.leftAt(Phase.CUTOVER, split, history);
            if (at.share() < 1 && late > 0) {
                String how = detail + MARGIN + "%.0f ms after the split had ended".formatted(late / 1e3);
                return new Happening(action.word(), how, true, firedAt, endedAt);
            }
            long afterCopy = firedAt - Triggers.leftAt(Phase.INTENT, split, history);
            if (at.share() < 1 && afterCopy > 0) {
                String how = detail + MARGIN + "%.0f ms into the cutover".formatted(afterCopy / 1e3);
                return new Happening(action.word(), how, true, firedAt, endedAt);
            }
        }
        return new Happening(action.word(), detail, action.isFault(), firedAt, endedAt);
    }

    static String withMargin(String detail, long micros, Phase phase) {
        return detail + MARGIN + "%.1f ms before %s ended".formatted(micros / 1e3, phase);
    }

    /** What all parts of a run must agree on. Each has a margin of its own. */
    static String withoutMargin(String detail) {
        int margin = detail.indexOf(MARGIN);
        return margin < 0 ? detail : detail.substring(0, margin);
    }
}
