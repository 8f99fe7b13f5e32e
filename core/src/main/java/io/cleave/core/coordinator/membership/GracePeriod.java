package io.cleave.core.coordinator.membership;

import io.cleave.core.coordinator.state.TermClock;

/** A time of patience, which can be prolonged, but not for ever. */
final class GracePeriod {
    private static final int LONGEST_IN_GRACES = 6;

    private final TermClock time;
    private final long graceMs;
    private long since;
    private long until;
    private long spentUntil;
    private long renewals;

    GracePeriod(TermClock time, long graceMs) {
        this.time = time;
        this.graceMs = graceMs;
    }

    boolean isOn() {
        return time.now() < until;
    }

    /** Whether it has reached its limit, so that whatever prolonged it may still be going on. */
    boolean isSpent() {
        return time.now() < spentUntil;
    }

    /** Asks for one whole grace from now on. */
    void renew() {
        renewals++;
        lastAtLeast(graceMs);
    }

    /** It includes those that the limit has cut short or refused. */
    long renewals() {
        return renewals;
    }

    void lastAtLeast(long ms) {
        if (time.now() < spentUntil) {
            return;
        }
        if (!isOn()) {
            since = time.now();
        }
        until = Math.max(until, time.now() + ms);
        long limit = since + LONGEST_IN_GRACES * graceMs;
        if (until > limit) {
            until = limit;
            spentUntil = limit + graceMs;
        }
    }

    void lastAtMost(long ms) {
        until = Math.min(until, time.now() + ms);
    }
}
