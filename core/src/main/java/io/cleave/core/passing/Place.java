package io.cleave.core.passing;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.RecentMoves.Move;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some neighbouring hashes that have had the same owners lately, as one node sees them.
 *
 * @param isExpected whether a split is about to bring them here. A client may hear of its cutover before this node does.
 * @param arrival the move that last brought them to this node, if that was lately
 * @param departure the move that has taken them away since, if this node may pass their appends on
 * @param formers the live nodes that had them before the arrival, to which a client may have sent batches that it sent earlier
 */
record Place(
        HashRange range,
        Partition partition,
        boolean isMine,
        boolean isExpected,
        @Nullable Move arrival,
        @Nullable Move departure,
        List<Incarnation> formers) {

    /** While it is, this node may refuse one batch and take the next. */
    boolean isArriving() {
        return isMine ? !partition.isSettled() : isExpected;
    }

    /** Whether this node is their owner, or has lately been. */
    boolean hasBeenMine() {
        return isMine || isPassedOn();
    }

    boolean isPassedOn() {
        return departure != null;
    }
}
