package io.cleave.core.coordinator.membership;

import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.table.Member;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The nodes that own nothing, and are left so, because their machines have enough owners. Each owner has a log to write, code to compile
 * and a connection from every client, so eight quiet ones cost about twice what one busier one does. A spare still keeps copies and
 * follows logs, and gets partitions where the owners are busy or short of memory. From then on it is an owner like the others.
 */
public final class Spares {
    /** A spare is given a partition as if it carried this load, above which sharing a log saves little. */
    static final double NOTIONAL_LOAD = 20_000;

    /** Appends a second, on average, for which there is always an owner. No single partition need be hot for all to be busy. */
    private static final double MOST_MEAN_RATE = 30_000;

    private static final int MOST_NODES_FOR_AN_OWNER = 8;

    private final Set<Integer> nodes = new HashSet<>();

    /** @param lastingRate the whole cluster's appends in a second. A burst mustn't count, since an owner never stands by again */
    public Spares(TableIndex index, FailureDetector failureDetector, double lastingRate) {
        List<Member> members = index.table().members();
        double least = Math.max(failureDetector.leastOwners, lastingRate / MOST_MEAN_RATE);
        if (failureDetector.leastOwners == 0 || members.size() <= least) {
            return;
        }
        // Failed nodes count, so that the loss of one machine doesn't call up a further owner on all others.
        Map<String, Integer> sizes = new HashMap<>();
        members.stream()
                .filter(member -> !member.draining())
                .forEach(member -> sizes.merge(member.info().machine(), 1, Integer::sum));
        int onEach = ownersOnEach(sizes.values(), least);
        List<Member> staying = members.stream()
                .filter(member ->
                        failureDetector.writableForMs(member.incarnation()) >= 0 && !failureDetector.isRetiring(member))
                .toList();
        Map<String, Integer> owners = new HashMap<>();
        for (Member member : staying) {
            if (!index.ownedBy(member.incarnation()).isEmpty()) {
                owners.merge(member.info().machine(), 1, Integer::sum);
            }
        }
        for (Member member : staying) {
            String machine = member.info().machine();
            int wanted = Math.max(onEach, 1 + (sizes.getOrDefault(machine, 1) - 1) / MOST_NODES_FOR_AN_OWNER);
            if (index.ownedBy(member.incarnation()).isEmpty() && owners.merge(machine, 1, Integer::sum) > wanted) {
                nodes.add(member.id());
            }
        }
    }

    public boolean contains(int node) {
        return nodes.contains(node);
    }

    /** The fewest that give so many in all. */
    private static int ownersOnEach(Collection<Integer> nodesByMachine, double least) {
        int onEach = 0;
        long places = 0;
        for (long added = 1; added > 0 && places < least; places += added) {
            int taken = onEach++;
            added = nodesByMachine.stream().filter(size -> size > taken).count();
        }
        return onEach;
    }
}
