package io.cleave.core.coordinator;

import io.cleave.core.table.Table;

/**
 * Notices that this coordinator hears too few nodes to repair anything, so that it can make way for one that hears
 * more. It can't tell its own deafness from the nodes' absence. So one that has made way before, and has heard no
 * better since, stays long enough for every split's deadline to pass.
 */
final class Earshot {
    private static final int PATIENCE_IN_TIMEOUTS = 4;

    private final Attention time;
    private final long patienceMs;
    private final long deadlinesMs;
    private String lastMachine = "";
    private boolean oneMachineIsEnough;
    private boolean hasMembers;
    private boolean everEnough;
    private long enoughAt;

    Earshot(Settings settings, Attention time) {
        this.time = time;
        patienceMs = PATIENCE_IN_TIMEOUTS * settings.nodeTimeout().toMillis();
        deadlinesMs = settings.grace().plus(settings.splitDeadline()).toMillis();
    }

    /**
     * A log needs two machines where there are three, so the nodes beside a coordinator that is cut off are no help.
     */
    void follow(Table table) {
        long machines = table.members().stream()
                .map(member -> member.info().machine())
                .distinct()
                .count();
        oneMachineIsEnough = machines < 3;
        hasMembers = machines > 0;
    }

    void heard(String machine) {
        if (oneMachineIsEnough || !(lastMachine.isEmpty() || lastMachine.equals(machine))) {
            everEnough = true;
            enoughAt = time.now();
        }
        lastMachine = machine;
    }

    boolean isDeaf(boolean madeWayBefore) {
        return hasMembers && time.since(enoughAt) > patienceMs + (madeWayBefore && !everEnough ? deadlinesMs : 0);
    }
}
