package io.cleave.client.internal.read;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** Follows one answer's batches in order, and tells which of them a reader of committed records skips. */
final class AbortedProducers {
    private final Queue<AbortedTransaction> ahead =
            new PriorityQueue<>(1, Comparator.comparingLong(AbortedTransaction::firstOffset));
    private final Set<Long> inAbortedTransaction = new HashSet<>();

    AbortedProducers(@Nullable List<AbortedTransaction> aborted) {
        if (aborted != null) {
            ahead.addAll(aborted);
        }
    }

    boolean skips(RecordBatch batch) {
        if (!batch.isTransactional()) {
            return false;
        }
        while (!ahead.isEmpty() && ahead.element().firstOffset() <= batch.lastOffset()) {
            inAbortedTransaction.add(ahead.remove().producerId());
        }
        if (batch.isControlBatch()) {
            inAbortedTransaction.remove(batch.producerId());
            return true;
        }
        return inAbortedTransaction.contains(batch.producerId());
    }
}
