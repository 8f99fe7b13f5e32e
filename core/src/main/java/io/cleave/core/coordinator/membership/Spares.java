package io.cleave.core.coordinator.membership;

import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.table.Member;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The nodes that own nothing, and are left so, because their machines have enough owners. A log write costs the same whatever it holds,
 * so one node serves a machine's appends for a third of the CPU that eight need. A spare still keeps copies and follows logs, and gets
 * partitions where the owners are busy or short of memory. From then on it is an owner like the others.
 */
public final class Spares {
    /** A spare is given a partition as if it carried this load, above which sharing a log saves little. */
    static final double NOTIONAL_LOAD = 20_000;

    private final Set<Integer> nodes = new HashSet<>();

    public Spares(TableIndex index, FailureDetector failureDetector) {
        int wanted = failureDetector.ownersPerMachine;
        if (wanted == 0) {
            return;
        }
        List<Member> staying = index.table().members().stream()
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
            if (index.ownedBy(member.incarnation()).isEmpty()
                    && owners.merge(member.info().machine(), 1, Integer::sum) > wanted) {
                nodes.add(member.id());
            }
        }
    }

    public boolean contains(int node) {
        return nodes.contains(node);
    }
}
