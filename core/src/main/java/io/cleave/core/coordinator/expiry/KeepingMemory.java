package io.cleave.core.coordinator.expiry;

import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.state.PartitionLoads;

/**
 * Whether the nodes could keep every topic, as they must once logs go before the retention, and leave the reserve for
 * failovers untouched.
 */
public record KeepingMemory(long neededBytes, long allowedBytes) {
    /** About what a quiet topic takes more once its owner has to keep it, for its archive and its records' ages. */
    private static final long HEAP_BYTES_TO_KEEP = 128;

    /** It means something only if the loads cover the ring. */
    public static KeepingMemory of(PartitionLoads loads, FailureDetector nodes) {
        long needed = loads.all().values().stream()
                .mapToLong(each -> each.heapBytes() + each.topics() * HEAP_BYTES_TO_KEEP)
                .sum();
        long limit = nodes.reports().values().stream()
                .mapToLong(node -> node.memory().limitBytes())
                .sum();
        // The last quarter is for busy topics, which note more of their records' ages.
        return new KeepingMemory(needed, limit - limit / 4);
    }

    public boolean suffices() {
        return neededBytes <= allowedBytes;
    }
}
