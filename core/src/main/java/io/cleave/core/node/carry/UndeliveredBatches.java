package io.cleave.core.node.carry;

import io.cleave.core.Invariant;
import io.cleave.core.node.courier.InheritedBatches;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.KeyedParts;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.StoredBatch;
import java.nio.ByteBuffer;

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
    public void take(long offset, long end, KeyedParts parts) {
        if (deliveries.hasGap()) {
            doWithout(offset, end, "follow some that have gone");
        } else {
            deliveries.add(offset, end, parts);
        }
    }

    @Override
    public void doWithout(long offset, long end, String fate) {
        deliveries.addUndeliverable(offset, end, "they " + fate);
    }
}
