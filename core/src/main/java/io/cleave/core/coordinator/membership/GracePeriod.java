package io.cleave.core.coordinator.membership;

import io.cleave.core.coordinator.state.TermClock;
import java.util.HashSet;
import java.util.Set;

/** A time in which nobody is evicted and no deadline runs. It can be prolonged, but not for ever. */
final class GracePeriod {
    private static final int LONGEST_IN_GRACES = 6;

    private static final int STAGES_OF_A_RESTART = 10;

    private final Set<Integer> returned = new HashSet<>();
    private final TermClock time;
    private final long graceMs;
    private long beganAt;
    private long since;
    private long until;
    private long spentUntil;

    GracePeriod(TermClock time, long graceMs) {
        this.time = time;
        this.graceMs = graceMs;
    }

    boolean isOn() {
        return time.now() < until;
    }

    /** However long a restart takes, deadlines run for one grace in every seven, so a split still ends in a bounded time. */
    boolean holdsDeadlines() {
        return isOn()
                && time.since(beganAt) % Math.max(1, (LONGEST_IN_GRACES + 1) * graceMs) < LONGEST_IN_GRACES * graceMs;
    }

    void lastAtLeast(long ms) {
        if (time.now() < spentUntil) {
            return;
        }
        if (!isOn()) {
            since = time.now();
            beganAt = since;
            returned.clear();
        }
        until = Math.max(until, time.now() + ms);
        long limit = since + LONGEST_IN_GRACES * graceMs;
        if (until > limit) {
            until = limit;
            spentUntil = limit + graceMs;
        }
    }

    /**
     * A large cluster may take minutes to start. The limit begins anew with each tenth of it that is back, since the rest
     * would otherwise lose their partitions moments before they return. A node that keeps restarting counts once.
     */
    void returned(int node, int members) {
        if (isOn()
                && returned.add(node)
                && returned.size() % Math.max(STAGES_OF_A_RESTART, members / STAGES_OF_A_RESTART) == 0) {
            since = time.now();
            spentUntil = 0;
        }
    }

    void lastAtMost(long ms) {
        until = Math.min(until, time.now() + ms);
    }
}
