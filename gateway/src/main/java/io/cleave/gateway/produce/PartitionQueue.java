package io.cleave.gateway.produce;

import io.cleave.core.ring.PartitionRef;
import io.cleave.server.kafka.common.Batches;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One connection's unanswered batches for one partition, in the order that they came. It has one attempt under way at most,
 * which carries its oldest batches. So no batch can overtake another, whichever way each attempt goes.
 */
final class PartitionQueue {
    record Key(Object source, PartitionRef partition) implements Comparable<Key> {
        /** For the reason that {@link PartitionRef} is comparable. No client chooses a source's hash code. */
        @Override
        public int compareTo(Key other) {
            return partition.compareTo(other.partition);
        }
    }

    final Key key;
    final List<Batch> batches = new ArrayList<>(2);

    /** The request with the attempt that is under way. The answer to any other is ignored. */
    @Nullable
    GatheredRequest attempt;

    /** How many of the oldest batches that attempt carries. */
    int carried;

    boolean isQueued;
    boolean isResting;
    int retries;

    /** Its next attempt must have a request to itself. */
    boolean goesAlone;

    /** The oldest batch that went back to its producer when the last attempt ended, and took those behind it along. */
    @Nullable
    Batch gap;

    PartitionQueue(Key key) {
        this.key = key;
    }

    @SuppressWarnings("ReferenceEquality") // Kafka's messages are equal if their contents are.
    boolean isCarriedBy(GatheredRequest request) {
        return attempt == request;
    }

    boolean canSend() {
        return attempt == null && !isResting && !batches.isEmpty();
    }

    /** Whether the attempt under way could be made again elsewhere without waiting for its answer. */
    boolean isRepeatable() {
        return batches.subList(0, carried).stream().allMatch(batch -> Batches.isIdempotent(batch.records));
    }

    /**
     * Ends the attempt under way, and returns whether any of its batches must be sent again.
     *
     * @param results one for each batch that it carried, or null if there was no answer
     */
    boolean attemptEnded(@Nullable List<PartitionProduceResponse> results) {
        boolean wasAlone = goesAlone;
        goesAlone = false;
        gap = null;
        int kept = 0;
        for (int i = 0; i < carried; i++) {
            Batch batch = batches.get(i);
            PartitionProduceResponse result = results == null ? null : results.get(i);
            // A node limits what a whole request may decompress to, and another client may have used that up.
            boolean crowdedOut = !wasAlone && result != null && result.errorCode() == Errors.MESSAGE_TOO_LARGE.code();
            goesAlone |= crowdedOut;
            boolean overtook = result != null
                    && result.errorCode() == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code()
                    && (batch.follows(gap) || (kept > 0 && batch.follows(batches.get(0))));
            if (crowdedOut || overtook || batch.attemptEnded(result)) {
                batches.set(kept++, batch);
            } else if (gap == null && batch.leavesGap()) {
                gap = batch;
            }
        }
        batches.subList(kept, carried).clear();
        attempt = null;
        carried = 0;
        if (gap != null) {
            kept -= (int) batches.stream().limit(kept).filter(this::isBehindGap).count();
            giveUpBehindGap();
        }
        return kept > 0;
    }

    private boolean isBehindGap(Batch batch) {
        return batch.follows(gap);
    }

    /** An owner would take the gateway's repeats of these for the producer's, and call them out of order. */
    private void giveUpBehindGap() {
        List<Batch> behind = batches.stream().filter(this::isBehindGap).toList();
        batches.removeIf(this::isBehindGap);
        behind.forEach(Batch::giveUp);
    }

    /** Fails every batch, so that none is stored ahead of an earlier one that the producer will send again. */
    void giveUp() {
        for (int i = 0; i < batches.size(); i++) {
            batches.get(i).inDoubt |= i < carried;
            batches.get(i).giveUp();
        }
        batches.clear();
        attempt = null;
        carried = 0;
    }
}
