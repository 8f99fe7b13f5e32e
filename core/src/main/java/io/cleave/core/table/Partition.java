package io.cleave.core.table;

import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.Route;
import java.util.ArrayList;
import java.util.List;

/**
 * A range of hashes and who owns it.
 *
 * <p>The lineage lists, oldest first, the logs that may hold the range's newest state. It is emptied once the owner
 * has reported a durable adoption. The first log certainly holds the range. Its writer, the <i>source</i>, may still be
 * live after a cutover, and then serves the range until the owner asks it to seal. All the later logs are closed, and
 * hold the range only if they hold an adoption at their tenure's epoch.
 *
 * @param epoch the ring version that last changed the owner
 * @param notedBytes about how much memory its topics take, if that is far more than its range suggests, or else 0. It is
 *     noted from format level 2 on
 */
public record Partition(
        long id, HashRange range, Incarnation owner, long epoch, List<Tenure> lineage, long notedBytes) {
    public Partition {
        lineage = List.copyOf(lineage);
    }

    public Partition(long id, HashRange range, Incarnation owner, long epoch, List<Tenure> lineage) {
        this(id, range, owner, epoch, lineage, 0);
    }

    public Partition withNotedBytes(long bytes) {
        return new Partition(id, range, owner, epoch, lineage, bytes);
    }

    public Route route() {
        return new Route(range, owner.node(), epoch);
    }

    public boolean isSettled() {
        return lineage.isEmpty();
    }

    public boolean isGivenBy(Incarnation incarnation) {
        return !isSettled() && lineage.get(0).holder().equals(incarnation);
    }

    boolean names(Incarnation incarnation) {
        return owner.equals(incarnation)
                || lineage.stream().anyMatch(tenure -> tenure.holder().equals(incarnation));
    }

    public Partition settled() {
        return new Partition(id, range, owner, epoch, List.of(), notedBytes);
    }

    public Partition passedTo(Incarnation heir, long newEpoch) {
        List<Tenure> longer = new ArrayList<>(lineage);
        if (!owner.equals(Incarnation.NONE)) {
            longer.add(new Tenure(owner, epoch));
        }
        return new Partition(id, range, heir, newEpoch, longer, notedBytes);
    }
}
