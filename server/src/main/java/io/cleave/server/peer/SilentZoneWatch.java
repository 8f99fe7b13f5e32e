package io.cleave.server.peer;

import io.cleave.core.table.Table;
import io.cleave.core.table.Zones;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Gives the first sign that the lease holder's zone may be lost. A session with that zone's store member would otherwise
 * find out only at its next call, which the failover waits for, and no holder is left to warn the heirs.
 */
public final class SilentZoneWatch {
    public static final Duration LOOK_EVERY = Duration.ofMillis(200);

    /** Longer than an acknowledgement may be put off. */
    private static final Duration SILENCE = Duration.ofMillis(300);

    private final MachineProbes peers;
    private final Supplier<Table> tables;
    private final Runnable ifSuspected;

    /** @param ifSuspected runs on the I/O thread at every look, for as long as the sign lasts, and must do no harm if it is wrong */
    public SilentZoneWatch(MachineProbes peers, Supplier<Table> tables, Runnable ifSuspected) {
        this.peers = peers;
        this.tables = tables;
        this.ifSuspected = ifSuspected;
    }

    public void look() {
        Table table = tables.get();
        if (table.leader().fence() > 0 && Zones.canSpareOne(table)) {
            peers.ifSilentFor(table.leader().peer(), SILENCE, ifSuspected);
        }
    }
}
