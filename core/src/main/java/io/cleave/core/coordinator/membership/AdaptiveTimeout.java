package io.cleave.core.coordinator.membership;

import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.protocol.Control;

/**
 * How long a hot node may be silent. It is a quarter of the usual timeout while the cluster runs smoothly, and rises to
 * the whole of it where healthy nodes have lately paused.
 *
 * <p>Pauses anywhere in the cluster count, since the hot node's own first pause would come too late to learn from.
 * Whole machines pause more rarely than single processes do, so they have a history of their own.
 */
final class AdaptiveTimeout {
    private static final int SHORTEST_SHARE = 4;
    private static final int MARGIN = 4;
    private static final int PAUSE_HALF_LIFE_IN_TIMEOUTS = 10;
    private static final int FALSE_ALARM_HALF_LIFE_IN_TIMEOUTS = 1800;

    private final long usualMs;
    private final PauseHistory processes;
    private final PauseHistory machines;
    private final PauseHistory falseAlarms;

    AdaptiveTimeout(TermClock time, long usualMs) {
        this.usualMs = usualMs;
        processes = new PauseHistory(time, PAUSE_HALF_LIFE_IN_TIMEOUTS * usualMs);
        machines = new PauseHistory(time, PAUSE_HALF_LIFE_IN_TIMEOUTS * usualMs);
        falseAlarms = new PauseHistory(time, FALSE_ALARM_HALF_LIFE_IN_TIMEOUTS * usualMs);
        // A new term has seen nothing yet, so it begins with the usual timeout.
        processes.record(usualMs / MARGIN);
        machines.record(usualMs / MARGIN);
    }

    long shortestMs() {
        return usualMs / SHORTEST_SHARE;
    }

    /**
     * @param machineSilentMs for how long nothing at all had come from the late node's machine
     * @param deafMs for how much of that nobody else was heard either, which says nothing about that machine
     */
    void heartbeatWasLate(long lateMs, long machineSilentMs, long deafMs) {
        processes.record(Math.min(usualMs, lateMs));
        machines.record(Math.min(usualMs, Math.min(lateMs, machineSilentMs) - deafMs));
    }

    /** A node that was evicted early had only paused. */
    void falseAlarm(long pauseMs) {
        falseAlarms.record(Math.min(usualMs, pauseMs));
    }

    long forProcessMs() {
        return allowingFor(processes);
    }

    long forMachineMs() {
        return allowingFor(machines);
    }

    private long allowingFor(PauseHistory pauses) {
        long pauseMs = Math.max(pauses.longestMs(), falseAlarms.longestMs());
        long neededMs = Control.LookAt.heartbeatMsFor(shortestMs()) + MARGIN * pauseMs;
        return Math.min(usualMs, Math.max(shortestMs(), neededMs));
    }
}
