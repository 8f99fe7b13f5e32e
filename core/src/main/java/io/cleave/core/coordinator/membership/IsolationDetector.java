package io.cleave.core.coordinator.membership;

import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import io.cleave.core.table.Zones;

/**
 * Notices that this coordinator hears too few nodes to repair anything, so that it can make way for one that hears
 * more. It can't tell its own deafness from the nodes' absence. So one that has made way before, and has heard no
 * better since, stays long enough for every split's deadline to pass.
 */
public final class IsolationDetector {
    private static final int TIMEOUT_IN_TIMEOUTS = 4;

    private final TermClock time;
    private final long timeoutMs;
    private final long deadlinesMs;
    private String lastDomain = "";
    private boolean canSpareZone;
    private boolean oneMachineIsEnough;
    private boolean hasMembers;
    private boolean everEnough;
    private long enoughAt;

    public IsolationDetector(CoordinatorSettings settings, TermClock time) {
        this.time = time;
        timeoutMs = TIMEOUT_IN_TIMEOUTS * settings.nodeTimeout().toMillis();
        deadlinesMs = settings.grace().plus(settings.splitDeadline()).toMillis();
    }

    /**
     * A log needs two machines or zones where there are three, so the nodes beside a coordinator that is cut off are no help.
     */
    public void follow(Table table) {
        long machines = table.members().stream()
                .map(member -> member.info().machine())
                .distinct()
                .limit(3)
                .count();
        oneMachineIsEnough = machines < 3;
        hasMembers = machines > 0;
        canSpareZone = Zones.canSpareOne(table);
    }

    public void heard(NodeInfo node) {
        String domain = Zones.failureDomain(node, canSpareZone);
        if (oneMachineIsEnough || !(lastDomain.isEmpty() || lastDomain.equals(domain))) {
            everEnough = true;
            enoughAt = time.now();
        }
        lastDomain = domain;
    }

    public boolean isDeaf(boolean madeWayBefore) {
        return hasMembers && time.since(enoughAt) > timeoutMs + (madeWayBefore && !everEnough ? deadlinesMs : 0);
    }
}
