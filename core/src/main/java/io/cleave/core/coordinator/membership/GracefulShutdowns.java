package io.cleave.core.coordinator.membership;

import io.cleave.core.coordinator.balance.Rebalancer;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Sees off the nodes that are being stopped. The {@link Rebalancer} moves their partitions, and each is evicted once it
 * has nothing left to give. Nothing of this is in the table: a node says that it is leaving until it has gone, so a
 * successor learns it too, and the node's next incarnation is filled like any other.
 */
public final class GracefulShutdowns {
    /** A log needs this many to acknowledge a write. */
    private static final int FEWEST_MACHINES = 2;

    private final FailureDetector failureDetector;
    private final Network network;

    /** Those that still pass appends on, which only a live node may. */
    private final Set<Incarnation> withClients = new HashSet<>();

    public GracefulShutdowns(FailureDetector failureDetector, Network network) {
        this.failureDetector = failureDetector;
        this.network = network;
    }

    public void asked(Address from, Control.Leaving leaving, Table table) {
        failureDetector.leaves(leaving.from());
        withClients.removeIf(node -> node.equals(leaving.from()) || !table.isLive(node));
        if (leaving.hasClients()) {
            withClients.add(leaving.from());
        }
        if (!enoughStay(table)) {
            network.send(from, new Control.NoDestinations(leaving.from()));
        }
    }

    public void dismiss(CommitDraft draft, TableIndex index) {
        for (Member member : index.table().members()) {
            Incarnation leaver = member.incarnation();
            if (failureDetector.isLeaving(leaver)
                    && !withClients.contains(leaver)
                    && index.ownedBy(leaver).isEmpty()
                    && index.givenBy(leaver).isEmpty()) {
                draft.evict(member, "it is stopping, and has handed everything over");
            }
        }
    }

    /** When most nodes go, the whole cluster is stopping, and piling everything on the last few would only delay it. */
    private boolean enoughStay(Table table) {
        List<Member> wanted =
                table.members().stream().filter(member -> !member.draining()).toList();
        List<String> machines = wanted.stream()
                .filter(member -> member.live() && !failureDetector.isLeaving(member.incarnation()))
                .map(member -> member.info().machine())
                .toList();
        return 2 * machines.size() >= wanted.size() && Set.copyOf(machines).size() >= FEWEST_MACHINES;
    }
}
