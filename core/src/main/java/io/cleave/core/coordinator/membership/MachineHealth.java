package io.cleave.core.coordinator.membership;

import io.cleave.core.coordinator.state.TermClock;
import java.util.HashMap;
import java.util.Map;

/** What has lately been seen of whole machines, which says how to read one node's silence. */
final class MachineHealth {
    private static final int VANISHING_COUNTS_FOR_TIMEOUTS = 2;
    private static final int LATENESS_COUNTS_FOR_TIMEOUTS = 10;

    /** Each late heartbeat takes a machine this share of the way to being wholly unreliable. */
    private static final double WEIGHT_OF_A_LAPSE = 0.2;

    private static final int LAPSES_HALVE_IN_TIMEOUTS = 40;

    private record Lapses(double share, long at) {}

    private final TermClock time;
    private final long timeoutMs;
    private final Map<String, Long> vanishedAt = new HashMap<>();
    private final Map<String, Long> lateAt = new HashMap<>();
    private final Map<String, Lapses> lapses = new HashMap<>();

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
        // A machine's nodes are all late for one stop.
        if (time.since(lateAt.getOrDefault(machine, Watch.NEVER)) > timeoutMs / 2) {
            double before = unreliabilityOf(machine);
            lapses.put(machine, new Lapses(before + WEIGHT_OF_A_LAPSE * (1 - before), time.now()));
        }
        lateAt.put(machine, time.now());
    }

    /** From 0 to 1, by how often its nodes have lately been suspected. A machine that stops says nothing of its waits meanwhile. */
    double unreliabilityOf(String machine) {
        Lapses last = lapses.get(machine);
        return last == null
                ? 0
                : last.share() * Math.pow(0.5, (double) time.since(last.at()) / (LAPSES_HALVE_IN_TIMEOUTS * timeoutMs));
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
