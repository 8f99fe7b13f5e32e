package io.cleave.core.node.carry;

import io.cleave.core.Invariant;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.KeyedParts;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicView;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads back what a carrier partition's earlier owners stored beyond its cursor, for delivery. */
final class UndeliveredBatches {
    private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();
    private static final int BYTES_PER_READ = 1 << 20;
    private static final long MAX_HEAP_BYTES = 8 << 20;

    private record Divided(long offset, long end, KeyedParts parts) {}

    private final PartitionRef carrier;
    private final TopicView view;
    private final Deliveries deliveries;
    private final NodeEnvironment environment;
    private long readAtNanos = Long.MIN_VALUE;

    UndeliveredBatches(Topic topic, Deliveries deliveries, NodeEnvironment environment) {
        carrier = topic.ref();
        // A producer's retry is confirmed whether or not the carrier's copy has been trimmed.
        view = topic.untrimmedView();
        this.deliveries = deliveries;
        this.environment = environment;
    }

    boolean areRead() {
        return deliveries.addedTo() >= view.end();
    }

    /** Returns when to be called again. */
    long step(long nowNanos) {
        if (areRead() || deliveries.heapBytes() > MAX_HEAP_BYTES) {
            return Long.MAX_VALUE;
        }
        if (readAtNanos <= nowNanos) {
            readAtNanos = Long.MAX_VALUE;
            long from = deliveries.addedTo();
            view.read(environment.logs(), from, BYTES_PER_READ)
                    .thenApplyAsync(this::divide, environment.background())
                    .exceptionallyCompose(failure -> expiredFrom(from))
                    .whenCompleteAsync(
                            (batches, failure) -> deliver(failure == null ? batches : List.of()),
                            environment.mailbox());
        }
        return readAtNanos;
    }

    private List<Divided> divide(List<StoredBatch> batches) {
        List<Divided> divided = new ArrayList<>();
        for (long bytes = 0; bytes < MAX_HEAP_BYTES && divided.size() < batches.size(); ) {
            StoredBatch batch = batches.get(divided.size());
            KeyedParts parts = environment.batches().divide(ByteBuffer.wrap(batch.batch()), carrier.topic());
            Invariant.check(parts.outcome() == Outcome.OK, "a carrier has stored a batch that can't be divided");
            divided.add(new Divided(batch.offset(), batch.offset() + batch.records(), parts));
            bytes += parts.heapBytes();
        }
        return divided;
    }

    /** One stretch without parts, or none if the read failed for another reason. */
    private CompletableFuture<List<Divided>> expiredFrom(long from) {
        return view.start(environment.logs())
                .thenApply(start -> start > from
                        ? List.of(new Divided(from, start, KeyedParts.refused(Outcome.NO_SUCH_TOPIC)))
                        : List.of());
    }

    private void deliver(List<Divided> batches) {
        readAtNanos = environment.clock().nanos() + (batches.isEmpty() ? RETRY_NANOS : 0);
        for (Divided batch : batches) {
            if (batch.parts.outcome() != Outcome.OK) {
                environment
                        .events()
                        .accept(
                                "offsets %d to %d of the carrier %s expired before their delivery was recorded. Those that were acknowledged had been delivered"
                                        .formatted(batch.offset, batch.end - 1, carrier.label()));
            }
            deliveries.add(batch.offset, batch.end, batch.parts);
        }
    }
}
