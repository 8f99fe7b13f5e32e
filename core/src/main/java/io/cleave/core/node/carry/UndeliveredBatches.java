package io.cleave.core.node.carry;

import io.cleave.core.Invariant;
import io.cleave.core.node.courier.InheritedBatches;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.KeyedParts;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.StoredBatch;
import java.nio.ByteBuffer;
import java.util.Optional;

/** Delivers what a carrier partition's earlier owners stored beyond its cursor. */
record UndeliveredBatches(PartitionRef carrier, Deliveries deliveries, NodeEnvironment environment)
        implements InheritedBatches.Heir<KeyedParts> {
    @Override
    public KeyedParts parse(StoredBatch batch) {
        KeyedParts parts = environment.batches().divide(ByteBuffer.wrap(batch.batch()), carrier.topic());
        Invariant.check(parts.outcome() == Outcome.OK, "a carrier has stored a batch that can't be divided");
        return parts;
    }

    @Override
    public long heapBytes(KeyedParts parts) {
        return parts.heapBytes();
    }

    @Override
    public void take(long offset, long end, Optional<KeyedParts> parts) {
        if (parts.isEmpty()) {
            environment
                    .events()
                    .accept(
                            "offsets %d to %d of the carrier %s expired before their delivery was recorded. Those that were acknowledged had been delivered"
                                    .formatted(offset, end - 1, carrier.label()));
        }
        deliveries.add(offset, end, parts.orElse(KeyedParts.refused(Outcome.NO_SUCH_TOPIC)));
    }
}
