package io.cleave.server.config;

import io.cleave.core.table.EngineKind;

/**
 * Whether rewritten records go to packs, so that each is copied once or twice in its life and the logs' dead bytes go within an
 * hour. It is off until independent testing has passed it. Start every node with {@code -Dcleave.packs=true} to test or measure
 * it. See journal/packing.md.
 */
public final class Packing {
    private static final boolean IS_ON = Boolean.getBoolean("cleave.packs");

    private Packing() {}

    /** Only the built-in engine has logs of packs. */
    public static boolean isOn(Config config) {
        return IS_ON && config.logEngine() == EngineKind.BUILTIN;
    }
}
