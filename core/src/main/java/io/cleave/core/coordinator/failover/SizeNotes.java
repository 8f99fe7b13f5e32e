package io.cleave.core.coordinator.failover;

import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Partition;
import java.util.List;

/**
 * Notes in the table the sizes that a successor would guess far too low. Only heartbeats carry sizes, so a lease holder
 * that is lost together with a node would otherwise leave nothing that keeps an heir from being overfilled. A note is
 * renewed only when the size has changed by half, so an even or steady cluster writes none.
 */
public final class SizeNotes {
    private static final long EVERY_MS = 5000;
    private static final double TOLERANCE = 1.5;

    /** A partition matters from this share of its owner's memory on. */
    private static final int LEAST_SHARE_OF_MEMORY = 64;

    private final TermClock time;
    private final FailureDetector failureDetector;
    private final PartitionLoads loads;
    private long lookedAt;

    public SizeNotes(TermClock time, FailureDetector failureDetector, PartitionLoads loads) {
        this.time = time;
        this.failureDetector = failureDetector;
        this.loads = loads;
    }

    public void record(CommitDraft draft, TableIndex index) {
        if (index.table().formatLevel() < FormatLevel.SECOND
                || time.since(lookedAt) < EVERY_MS
                || failureDetector.inGrace()) {
            return;
        }
        lookedAt = time.now();
        List<Partition> measured =
                index.table().partitions().stream().filter(loads::isMeasured).toList();
        // A successor goes by the nodes that are left, and those may be the ones with the sparsest ranges.
        double[] densities = measured.stream()
                .mapToDouble(partition ->
                        loads.heapBytesOf(partition) / partition.range().share())
                .sorted()
                .toArray();
        int noted = 0;
        for (Partition partition : measured) {
            if (!draft.isFull() && index.isFree(partition) && failureDetector.isHeard(partition.owner())) {
                long bytes = noteFor(partition, densities[densities.length / 4]);
                if (bytes != partition.notedBytes()) {
                    draft.add(new Change.PutPartition(partition.withNotedBytes(bytes)));
                    noted++;
                }
            }
        }
        if (noted > 0) {
            draft.because(Commit.NOTED + "the sizes of " + noted + " partitions");
        }
    }

    private long noteFor(Partition partition, double lowDensity) {
        long bytes = loads.heapBytesOf(partition);
        long note = partition.notedBytes();
        if (note > 0 && bytes <= TOLERANCE * note && note <= TOLERANCE * bytes) {
            return note;
        }
        boolean matters = bytes > failureDetector.memoryOf(partition.owner()).capacityBytes() / LEAST_SHARE_OF_MEMORY;
        return matters && bytes > TOLERANCE * lowDensity * partition.range().share() ? bytes : 0;
    }
}
