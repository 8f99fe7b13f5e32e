package io.cleave.core.coordinator.membership;

import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.protocol.Control;
import io.cleave.core.table.Change;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Table;
import java.util.LinkedHashMap;
import java.util.Map;

/** Puts in the table the zones of nodes that joined below format level 3, so that a raise needs no restart. */
public final class UnrecordedZones {
    /** Every node says it with its next heartbeat, and one commit should do for all. */
    private static final long GATHER_MS = 1000;

    private final TermClock time;
    private final Map<Incarnation, String> told = new LinkedHashMap<>();
    private long firstToldAt;

    public UnrecordedZones(TermClock time) {
        this.time = time;
    }

    public void heard(Control.InZone placed) {
        if (told.isEmpty()) {
            firstToldAt = time.now();
        }
        told.put(placed.from(), placed.zone());
    }

    public void record(CommitDraft draft, TableIndex index) {
        if (told.isEmpty() || time.since(firstToldAt) < GATHER_MS) {
            return;
        }
        Table table = index.table();
        told.entrySet()
                .removeIf(each -> table.formatLevel() < FormatLevel.THIRD
                        || !table.isLive(each.getKey())
                        || table.zoneOf(each.getKey().node()).equals(each.getValue()));
        told.forEach((node, zone) -> {
            if (!draft.isFull()) {
                draft.add(new Change.PutMember(index.memberOf(node).inZone(zone)));
                draft.because("node " + node.node() + " is in zone " + zone);
            }
        });
    }
}
