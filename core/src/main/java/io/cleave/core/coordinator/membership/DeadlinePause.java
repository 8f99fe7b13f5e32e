package io.cleave.core.coordinator.membership;

import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.util.List;

/**
 * When the splits' deadlines stand still. They do in a grace, and after a restart that has outlasted the longest one,
 * while nodes are still returning and the evicted ones' partitions have no heirs. For the latter a split may use only
 * the graces that restarts have asked for since its last progress, and that it hasn't had. A pause has a grace's limit
 * and its rest afterwards, so a deadline still runs out.
 */
public final class DeadlinePause {
    /**
     * @param forAll whether every deadline stands still for this tick
     * @param forThoseOwed whether it does for the splits that are still owed time
     * @param newlyOwedMs what each open split is owed for the restarts since the last tick
     */
    public record Tick(boolean forAll, boolean forThoseOwed, long newlyOwedMs) {}

    /** How long after the last node's return its failover may still be waited for. */
    private static final int GRACES_AFTER_LAST_JOIN = 3;

    private final TermClock time;
    private final GracePeriod grace;
    private final GracePeriod pause;
    private final long graceMs;

    private boolean restartOutlastedGrace;
    private long renewalsCounted;
    private List<Member> members = List.of();
    private long lastJoinVersion;
    private long lastJoinAt;

    public DeadlinePause(CoordinatorSettings settings, TermClock time, FailureDetector failureDetector) {
        this.time = time;
        grace = failureDetector.grace;
        graceMs = settings.grace().toMillis();
        pause = new GracePeriod(time, graceMs);
    }

    /** To be called at every tick. */
    public Tick tick(Table table) {
        long newlyOwedMs = (grace.renewals() - renewalsCounted) * graceMs;
        renewalsCounted = grace.renewals();
        noteJoins(table);
        restartOutlastedGrace |= grace.isSpent() && !grace.isOn();
        restartOutlastedGrace &= !table.evicted().isEmpty();
        boolean awaitsHeirs = restartOutlastedGrace && time.since(lastJoinAt) < GRACES_AFTER_LAST_JOIN * graceMs;
        if (grace.isOn() || awaitsHeirs) {
            // A shorter gap doesn't end a pause, or restarts at the right intervals would never let it reach its limit.
            pause.renew();
        }
        return new Tick(grace.isOn() && pause.isOn(), awaitsHeirs && pause.isOn(), newlyOwedMs);
    }

    private void noteJoins(Table table) {
        if (table.members() == members) {
            return;
        }
        members = table.members();
        for (Member member : members) {
            if (member.incarnation().joinedAt() > lastJoinVersion) {
                lastJoinVersion = member.incarnation().joinedAt();
                lastJoinAt = time.now();
            }
        }
    }
}
