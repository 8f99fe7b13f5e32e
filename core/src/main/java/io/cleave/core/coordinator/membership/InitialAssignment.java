package io.cleave.core.coordinator.membership;

import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.coordinator.state.Crowding;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import java.util.List;
import java.util.function.Function;

/** Deals out a new cluster's ring, once the nodes that it was told to expect can write. */
public final class InitialAssignment {
    private static final int TIMEOUT_IN_GRACES = 3;

    /** A node that keeps restarting always looks like a newcomer, and must not hold up the rest for ever. */
    private static final int LONGEST_IN_TIMEOUTS = 6;

    private final CoordinatorSettings settings;
    private final FailureDetector failureDetector;

    public InitialAssignment(CoordinatorSettings settings, FailureDetector failureDetector) {
        this.settings = settings;
        this.failureDetector = failureDetector;
    }

    public void deal(CommitDraft draft, TableIndex index) {
        List<Partition> unowned = index.ownedBy(Incarnation.NONE);
        if (unowned.isEmpty()) {
            return;
        }
        List<Incarnation> founders = founders(index.table());
        long timeoutMs = TIMEOUT_IN_GRACES * settings.grace().toMillis();
        boolean nobodyElseComes =
                founders.stream().allMatch(founder -> failureDetector.writableForMs(founder) > timeoutMs);
        boolean waitedEnough = founders.stream()
                .anyMatch(founder -> failureDetector.writableForMs(founder) > LONGEST_IN_TIMEOUTS * timeoutMs);
        if (founders.isEmpty() || !(founders.size() >= settings.foundingNodes() || nobodyElseComes || waitedEnough)) {
            return;
        }
        Spares spares = new Spares(index, failureDetector, 0);
        founders = founders.stream()
                .filter(founder -> !spares.contains(founder.node()))
                .toList();
        Function<Partition, Incarnation> plan = plan(index.table(), founders);
        for (int i = 0; i < unowned.size() && !draft.isFull(); i++) {
            Partition partition = unowned.get(i);
            draft.pass(partition, plan.apply(partition));
        }
        draft.because("dealt out the ring to " + founders.size() + " nodes");
    }

    /** Dealt out in turn, the ranges can resonate with the steps between a topic's partitions. One stretch for each node never does. */
    private static Function<Partition, Incarnation> plan(Table table, List<Incarnation> founders) {
        int nodes = founders.size();
        Function<Partition, Incarnation> inTurn = range -> founders.get((int) (range.id() % nodes));
        return new Crowding(table, inTurn).isWorseThanChance(nodes)
                ? range -> founders.get(
                        (int) (range.id() * nodes / table.partitions().size()))
                : inTurn;
    }

    public List<String> waitingFor(TableIndex index) {
        return index.ownedBy(Incarnation.NONE).isEmpty()
                ? List.of()
                : List.of("the ring is not dealt out yet: %d of the %d founding nodes can write"
                        .formatted(founders(index.table()).size(), settings.foundingNodes()));
    }

    private List<Incarnation> founders(Table table) {
        return table.members().stream()
                .map(Member::incarnation)
                .filter(incarnation -> failureDetector.writableForMs(incarnation) >= 0)
                .toList();
    }
}
