package io.cleave.core.coordinator;

import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import java.util.List;

/** Deals out a new cluster's ring, once the nodes that it was told to expect can write. */
final class Founding {
    private static final int PATIENCE_IN_GRACES = 3;

    /** A node that keeps restarting always looks like a newcomer, and must not hold up the rest for ever. */
    private static final int LONGEST_IN_PATIENCES = 6;

    private final Settings settings;
    private final Liveness liveness;

    Founding(Settings settings, Liveness liveness) {
        this.settings = settings;
        this.liveness = liveness;
    }

    void deal(Draft draft, Holdings holdings) {
        List<Partition> unowned = holdings.ownedBy(Incarnation.NONE);
        if (unowned.isEmpty()) {
            return;
        }
        List<Incarnation> founders = founders(holdings.table());
        long patienceMs = PATIENCE_IN_GRACES * settings.grace().toMillis();
        boolean nobodyElseComes = founders.stream().allMatch(founder -> liveness.writableForMs(founder) > patienceMs);
        boolean waitedEnough = founders.stream()
                .anyMatch(founder -> liveness.writableForMs(founder) > LONGEST_IN_PATIENCES * patienceMs);
        if (founders.isEmpty() || !(founders.size() >= settings.foundingNodes() || nobodyElseComes || waitedEnough)) {
            return;
        }
        for (int i = 0; i < unowned.size() && !draft.isFull(); i++) {
            Partition partition = unowned.get(i);
            draft.pass(partition, founders.get((int) (partition.id() % founders.size())));
        }
        draft.because("dealt out the ring to " + founders.size() + " nodes");
    }

    List<String> waitingFor(Holdings holdings) {
        return holdings.ownedBy(Incarnation.NONE).isEmpty()
                ? List.of()
                : List.of("the ring is not dealt out yet: %d of the %d founding nodes can write"
                        .formatted(founders(holdings.table()).size(), settings.foundingNodes()));
    }

    private List<Incarnation> founders(Table table) {
        return table.members().stream()
                .map(Member::incarnation)
                .filter(incarnation -> liveness.writableForMs(incarnation) >= 0)
                .toList();
    }
}
