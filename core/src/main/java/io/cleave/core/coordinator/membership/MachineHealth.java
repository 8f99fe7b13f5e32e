package io.cleave.core.coordinator.membership;

import io.cleave.core.coordinator.state.TermClock;
import java.util.HashMap;
import java.util.Map;

/** What has lately been seen of whole machines, which says how to read one node's silence. */
final class MachineHealth {
    private static final int VANISHING_COUNTS_FOR_TIMEOUTS = 2;
    private static final int LATENESS_COUNTS_FOR_TIMEOUTS = 10;

    private final TermClock time;
    private final long timeoutMs;
    private final Map<String, Long> vanishedAt = new HashMap<>();
    private final Map<String, Long> lateAt = new HashMap<>();

    MachineHealth(TermClock time, long timeoutMs) {
        this.time = time;
        this.timeoutMs = timeoutMs;
    }

    /** @param domain its machine, or its zone if that counts as one */
    void processVanished(String domain) {
        vanishedAt.put(domain, time.now());
    }

    /** One of its nodes was suspected, and then turned out to be alive. */
    void heardLate(String machine) {
        lateAt.put(machine, time.now());
    }

    void tick() {
        vanishedAt.values().removeIf(then -> time.since(then) > VANISHING_COUNTS_FOR_TIMEOUTS * timeoutMs);
        lateAt.values().removeIf(then -> time.since(then) > LATENESS_COUNTS_FOR_TIMEOUTS * timeoutMs);
    }

    /** If so, somebody may be killing the whole cluster, a machine at a time. */
    boolean severalHaveLostProcesses() {
        return vanishedAt.size() > 1;
    }

    boolean hasBeenLate(String machine) {
        return lateAt.containsKey(machine);
    }
}
