package io.cleave.core.topic;

import io.cleave.core.log.LogReader;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A topic as it durably stood at one moment. It never changes, and any thread may use it. */
public interface TopicView {
    /** Tells it from an earlier or a later topic of the same name. */
    long life();

    /** The offset that the next record would get. */
    long end();

    /** The size of all the batches that were ever stored, whether or not they are still there. */
    long bytesAppended();

    /** The size of the records from an offset on, if they are of the topic's average size. */
    default long estimatedBytesFrom(long offset) {
        return offset >= end() ? 0 : (long) Math.ceil((double) bytesAppended() * (end() - offset) / end());
    }

    /** Where a deletion of records, or the topic's own retention, has put its start. The true start may be later. */
    long deletedBefore();

    /** The offset from which no record has expired or been deleted, which is the end if the last one has. */
    CompletableFuture<Long> start(LogReader logs);

    /**
     * Batches in order, starting with the one that holds {@code offset} or the next record that compaction has left: about {@code maxBytes} of them at most, at
     * least one unless {@code offset} is the end, and perhaps fewer than there are. Fails with {@link
     * io.cleave.core.log.Expired} only if {@code offset} is before the start, and always if it is before {@link
     * #deletedBefore}.
     */
    CompletableFuture<List<StoredBatch>> read(LogReader logs, long offset, int maxBytes);

    /**
     * Where the batches lie that hold so many records from {@code offset} on, for a {@link BatchPass}. There may be fewer, and
     * are about {@code maxBatches} at most. If there are none, only {@link #read} can give what is there. It fails as that does.
     */
    default CompletableFuture<List<BatchPlace>> locate(LogReader logs, long offset, long records, int maxBatches) {
        return CompletableFuture.completedFuture(List.of());
    }

    /**
     * The first batch from the start on by which some record had been stamped at or after {@code timestamp}. That record may be
     * before the start, and then this is the first batch that is left, whatever its timestamps.
     */
    CompletableFuture<Optional<StoredBatch>> firstAtOrAfter(LogReader logs, long timestamp);

    /** The highest timestamp of any record, also of one that has gone, or -1. */
    long maxTimestamp();
}
