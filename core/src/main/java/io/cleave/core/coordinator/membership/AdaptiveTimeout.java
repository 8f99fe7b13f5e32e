package io.cleave.core.coordinator.membership;

import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.protocol.Control;

/**
 * How long a hot node may be silent. It is a quarter of the usual timeout while the cluster runs smoothly, and rises to
 * the whole of it where healthy nodes have lately paused.
 *
 * <p>Pauses on other machines count too, since the hot node's own first pause would come too late to learn from. But some machine
 * of a large cluster has always just paused, so the worst eighth of them are left out. Whole machines pause more rarely than single
 * processes do, so they have a history of their own.
 */
final class AdaptiveTimeout {
    private static final int SHORTEST_SHARE = 4;
    private static final int MARGIN = 4;
    private static final int PAUSE_HALF_LIFE_IN_TIMEOUTS = 10;
    private static final int FALSE_ALARM_HALF_LIFE_IN_TIMEOUTS = 1800;

    private final long usualMs;
    private final PausesByMachine processes;
    private final PausesByMachine machines;
    private final PauseHistory falseAlarms;

    AdaptiveTimeout(TermClock time, long usualMs) {
        this.usualMs = usualMs;
        // A new term has seen nothing yet, so it begins with the usual timeout.
        processes = new PausesByMachine(time, PAUSE_HALF_LIFE_IN_TIMEOUTS * usualMs, usualMs / MARGIN);
        machines = new PausesByMachine(time, PAUSE_HALF_LIFE_IN_TIMEOUTS * usualMs, usualMs / MARGIN);
        falseAlarms = new PauseHistory(time, FALSE_ALARM_HALF_LIFE_IN_TIMEOUTS * usualMs);
    }

    long shortestMs() {
        return usualMs / SHORTEST_SHARE;
    }

    /** @param machineSilentMs for how long nothing at all had come from the late node's machine */
    void heartbeatWasLate(String machine, long lateMs, long machineSilentMs) {
        processes.record(machine, Math.min(usualMs, lateMs));
        machines.record(machine, Math.min(usualMs, Math.min(lateMs, machineSilentMs)));
    }

    /** A node that was evicted early had only paused. */
    void falseAlarm(long pauseMs) {
        falseAlarms.record(Math.min(usualMs, pauseMs));
    }

    long forProcessMs(String machine) {
        return allowingFor(processes.toExpectMs(machine));
    }

    long forMachineMs(String machine) {
        return allowingFor(machines.toExpectMs(machine));
    }

    private long allowingFor(long expectedMs) {
        long pauseMs = Math.max(expectedMs, falseAlarms.longestMs());
        long neededMs = Control.LookAt.heartbeatMsFor(shortestMs()) + MARGIN * pauseMs;
        return Math.min(usualMs, Math.max(shortestMs(), neededMs));
    }
}
