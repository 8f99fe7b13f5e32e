package io.cleave.core.coordinator.balance;

import io.cleave.core.coordinator.request.PolicyVerdict;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.load.NamedLoad;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Policy;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** The part of the policy that has a node relieved which is over the limit, although none of its partitions is. */
final class HotNodePlanner {
    /** A move helps only while the heat stays where it is, so it takes longer proof than a split. */
    private static final int WINDOWS_WAITED = 3;

    private final PartitionLoads loads;
    private final OverloadedNodes overloaded;

    HotNodePlanner(PartitionLoads loads, OverloadedNodes overloaded) {
        this.loads = loads;
        this.overloaded = overloaded;
    }

    /** One verdict for each such node, the hottest first. */
    List<PolicyVerdict> look(TableIndex index) {
        int limit = index.table().policy().splitAbove();
        return index.table().members().stream()
                .map(Member::incarnation)
                .filter(node -> limit > 0 && loadOf(node, index) > limit)
                .filter(node -> index.ownedBy(node).stream()
                        .allMatch(partition -> Policy.heatOf(loads.of(partition).load()) <= limit))
                .sorted(Comparator.comparingDouble(node -> -loadOf(node, index)))
                .map(node -> PolicyVerdict.nothing(judge(node, index)))
                .toList();
    }

    private String judge(Incarnation node, TableIndex index) {
        double load = loadOf(node, index);
        NamedLoad heaviest = index.ownedBy(node).stream()
                .map(partition -> loads.of(partition).busiest())
                .max(Comparator.comparingDouble(NamedLoad::total))
                .orElse(NamedLoad.NONE);
        String heat = "node %d has %s without a hot partition".formatted(node.node(), PolicyVerdict.rate(load));
        if (heaviest.total() > load / 2) {
            heat += String.format(
                    Locale.ROOT, ", %.0f%% of it from %s", 100 * heaviest.total() / load, heaviest.subject());
        }
        long lastedMs = overloaded.overloadedForMs(node);
        long neededMs = WINDOWS_WAITED * index.table().policy().windowMs();
        if (lastedMs == 0) {
            return heat + ", but no move would lower that much; add a node";
        }
        if (lastedMs < neededMs) {
            return "%s, but has been well above the mean for only %d s of %d"
                    .formatted(heat, lastedMs / 1000, neededMs / 1000);
        }
        overloaded.relieveNow(node);
        return heat + ", so partitions are moved off it, as far as other nodes can take them";
    }

    private double loadOf(Incarnation node, TableIndex index) {
        return loads.steady().of(node, index).latest();
    }
}
