package io.cleave.core.coordinator;

import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.util.List;
import java.util.Set;

/**
 * Sees off the nodes that are being stopped. The {@link Rebalancer} moves their partitions, and each is evicted once it
 * has nothing left to give. Nothing of this is in the table: a node says that it is leaving until it has gone, so a
 * successor learns it too, and the node's next incarnation is filled like any other.
 */
final class Departures {
    /** A log needs this many to acknowledge a write. */
    private static final int FEWEST_MACHINES = 2;

    private final Liveness liveness;
    private final Network network;

    Departures(Liveness liveness, Network network) {
        this.liveness = liveness;
        this.network = network;
    }

    void asked(Address from, Control.Leaving leaving, Table table) {
        liveness.leaves(leaving.from());
        if (!enoughStay(table)) {
            network.send(from, new Control.NoTakers(leaving.from()));
        }
    }

    void dismiss(Draft draft, Holdings holdings) {
        for (Member member : holdings.table().members()) {
            Incarnation leaver = member.incarnation();
            if (liveness.isLeaving(leaver)
                    && holdings.ownedBy(leaver).isEmpty()
                    && holdings.unsettled().stream().noneMatch(partition -> partition.isGivenBy(leaver))) {
                draft.evict(member, "it is stopping, and has handed everything over");
            }
        }
    }

    /** When most nodes go, the whole cluster is stopping, and piling everything on the last few would only delay it. */
    private boolean enoughStay(Table table) {
        List<Member> wanted =
                table.members().stream().filter(member -> !member.draining()).toList();
        List<String> machines = wanted.stream()
                .filter(member -> member.live() && !liveness.isLeaving(member.incarnation()))
                .map(member -> member.info().machine())
                .toList();
        return 2 * machines.size() >= wanted.size() && Set.copyOf(machines).size() >= FEWEST_MACHINES;
    }
}
