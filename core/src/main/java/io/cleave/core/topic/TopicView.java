package io.cleave.core.topic;

import io.cleave.core.log.LogReader;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A topic as it durably stood at one moment. It never changes, and any thread may use it. */
public interface TopicView {
    /** The offset that the next record would get. */
    long end();

    /**
     * Batches in order, starting with the one that holds {@code offset}: about {@code maxBytes} of them at most, at
     * least one unless {@code offset} is the end, and perhaps fewer than there are.
     */
    CompletableFuture<List<StoredBatch>> read(LogReader logs, long offset, int maxBytes);

    /** The first batch that has a record stamped at or after {@code timestamp}. */
    CompletableFuture<Optional<StoredBatch>> firstAtOrAfter(LogReader logs, long timestamp);

    /** The highest timestamp of any record, or -1. */
    long maxTimestamp();
}
