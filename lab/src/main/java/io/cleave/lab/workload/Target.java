package io.cleave.lab.workload;

import java.util.Locale;

/** Whom a fault strikes. Which processes that means is decided when it fires. */
public enum Target {
    COORDINATOR,
    SOURCE,
    SOURCE_MACHINE,
    DESTINATION,
    HOT_OWNER,
    HOT_MACHINE,
    HOT_COPY,
    HOT_RELAY,
    STORE,
    STORE_LEADER,
    STORE_FOLLOWER,
    NODE,
    MACHINE,
    ZONE,
    SOURCE_ZONE,
    COORDINATOR_ZONE,
    STORE_LEADER_ZONE,
    BOOKIE,
    CLIENTS,
    ALL;

    /** Whether it depends on which partition is the busiest. */
    public boolean isHot() {
        return name().startsWith("HOT_");
    }

    public boolean isWholeMachines() {
        return this == ALL || name().endsWith("MACHINE") || name().endsWith("ZONE");
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
