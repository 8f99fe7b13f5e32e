package io.cleave.lab.run;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.lab.traffic.Heat;
import io.cleave.server.admin.api.PartitionView;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * For one of several load machines, which sends only its own topics' appends. Of a hot range's pieces it would take the one with its
 * busiest topic for the busiest, so it asks the lease holder. Faults aim at the whole ring, and must be able to strike without one.
 */
record ReportedHeat(Heat own, Supplier<List<PartitionView>> reported) implements Heat {
    @Override
    public Optional<Partition> busiest(Table table, HashRange within) {
        boolean isDivided = !table.partitionOf(within.first()).range().contains(within.last());
        if (within.equals(HashRange.ALL) || !isDivided) {
            return own.busiest(table, within);
        }
        return reported.get().stream()
                .sorted(Comparator.comparingDouble(view -> -view.load().total()))
                .flatMap(view -> table.partition(view.id()).stream())
                .filter(partition -> partition.range().overlaps(within))
                .findFirst();
    }

    @Override
    public List<Integer> relaysOf(int owner) {
        return own.relaysOf(owner);
    }
}
