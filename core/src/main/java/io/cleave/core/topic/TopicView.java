package io.cleave.core.topic;

import io.cleave.core.Invariant;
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

    /** Every transaction with a record before this offset has ended. It is never before {@link #deletedBefore}. */
    long stable();

    /**
     * The aborted transactions that began before {@code to} and ended at or after {@code from}, in the order of their markers. It holds only for
     * batches that were read through this view, before its {@link #stable} offset. It fails as {@link #read} does, and never leaves one out.
     */
    CompletableFuture<List<Abort>> abortsIn(LogReader logs, long from, long to);

    /** Leaves the markers and the aborted batches out of a run that was read through this view, before its {@link #stable} offset. */
    default CompletableFuture<List<StoredBatch>> committedAmong(
            LogReader logs, BatchFormat format, List<StoredBatch> run) {
        List<StoredBatch> batches =
                run.stream().filter(batch -> !format.isMarker(batch)).toList();
        List<StoredBatch> inDoubt = batches.stream()
                .filter(batch -> format.transactionalProducerOf(batch) != Append.NO_PRODUCER)
                .toList();
        if (inDoubt.isEmpty()) {
            return CompletableFuture.completedFuture(batches);
        }
        long to = inDoubt.get(inDoubt.size() - 1).end();
        Invariant.check(to <= stable(), "a batch of an open transaction was taken for a decided one");
        return abortsIn(logs, inDoubt.get(0).offset(), to)
                .thenApply(AbortedRanges::new)
                .thenApply(aborted -> batches.stream()
                        .filter(batch -> !aborted.include(format.transactionalProducerOf(batch), batch.offset()))
                        .toList());
    }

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
     * As {@link #read}, but an ordinary topic goes on after records that an operator has given up. It gives nothing if none is left
     * after them. A kept topic's are written off by its owner instead.
     */
    default CompletableFuture<List<StoredBatch>> readWhatIsLeft(LogReader logs, long offset, int maxBytes) {
        return read(logs, offset, maxBytes);
    }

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
