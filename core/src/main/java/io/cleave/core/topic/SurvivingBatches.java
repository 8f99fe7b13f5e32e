package io.cleave.core.topic;

import io.cleave.core.log.LogReader;
import io.cleave.core.log.LostEntryException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Finds an ordinary topic's batches past those that an operator has given up. Any other failure of a read is passed on. */
record SurvivingBatches(IndexedView view, LogReader logs) {
    /** The first that holds the offset or comes after it. */
    CompletableFuture<Optional<IndexedView.Found>> firstFrom(long offset) {
        if (offset >= view.end()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return view.batchAt(logs, offset)
                .thenApply(Optional::of)
                .exceptionallyCompose(failure -> LostEntryException.caused(failure)
                        ? view.endOfLoss(logs, offset, LostEntryException::caused)
                                .thenCompose(this::firstFrom)
                        : CompletableFuture.failedFuture(failure));
    }

    /** As {@link TopicView#firstAtOrAfter}, for one that is known to be the first from some offset between the two. */
    CompletableFuture<Optional<StoredBatch>> firstAtOrAfter(long timestamp, long low, long high) {
        if (low >= high) {
            return firstFrom(low).thenApply(found -> found.map(IndexedView.Found::batch));
        }
        long middle = (low + high) >>> 1;
        return firstFrom(middle)
                .thenCompose(found -> found.isPresent() && found.get().header().maxTimestamp() < timestamp
                        ? firstAtOrAfter(timestamp, found.get().batch().end(), high)
                        : firstAtOrAfter(timestamp, low, middle));
    }
}
