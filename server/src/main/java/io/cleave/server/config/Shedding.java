package io.cleave.server.config;

/**
 * Whether a slow or full owner loses its load unasked, within about a second. It is off until moves are cheap for their source and harmless to
 * stock clients. Start the coordinators with {@code -Dcleave.shedding=true} to test or time it. See journal/shedding-load.md.
 */
public final class Shedding {
    public static final boolean IS_ON = Boolean.getBoolean("cleave.shedding");

    private Shedding() {}
}
