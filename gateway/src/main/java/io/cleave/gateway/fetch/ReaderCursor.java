package io.cleave.gateway.fetch;

import io.cleave.core.ring.PartitionRef;
import java.util.OptionalLong;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/** One reader's place in one topic, and what the owner has said about it that the reader hasn't been told yet. */
final class ReaderCursor {
    final PartitionRef name;
    final long hash;
    private final boolean readsCommitted;
    long offset = -1;
    int maxBytes;

    /** Null while it rests after a refusal. */
    @Nullable
    OwnerSession session;

    int retries;

    /** The end of the topic, as its present owner last gave it. */
    long highWatermark = -1;

    /** The last stable offset that came with it. */
    long stable = -1;

    /** When the poll had been sent whose answer gave it. */
    long confirmedAtNanos = Long.MIN_VALUE;

    long servedAtNanos = Long.MIN_VALUE;
    long reportedHighWatermark = -1;
    long reportedStable = -1;
    long lowWatermark = -1;

    /** From when the reader may need to be told again that {@link #offset} is the end. */
    long endOwedFromNanos = Long.MIN_VALUE;

    /** Records from {@link #offset} on, or an error. */
    @Nullable
    PartitionData result;

    /** The life of the topic that the result's records are from, if the owner said. */
    OptionalLong resultLife = OptionalLong.empty();

    /** Whether the reader has been given a result since it last named an offset. */
    boolean isServed;

    /** The latest response had to do without its owner's word. */
    boolean wasUnconfirmed;

    ReaderCursor(PartitionRef name, boolean readsCommitted) {
        this.readsCommitted = readsCommitted;
        this.name = name;
        hash = name.hash();
    }

    /** Whether its owner has been sent the present offset. */
    boolean isKnownToOwner() {
        return session != null && session.isCurrent(this);
    }

    boolean isToldOfBacklog() {
        return endAmong(reportedHighWatermark, reportedStable) > offset;
    }

    /** Whether the reader has all that it may read. */
    boolean isAtEnd() {
        return offset <= highWatermark && offset >= endAmong(highWatermark, stable);
    }

    boolean hasUnreportedEnd() {
        return highWatermark != reportedHighWatermark || stable != reportedStable;
    }

    private long endAmong(long ofAll, long ofCommitted) {
        return readsCommitted ? ofCommitted : ofAll;
    }

    /** Whether waiting can't make the result any larger, because it is an error or stops short of the end. */
    boolean hasFinalResult() {
        return result != null && (result.errorCode() != Errors.NONE.code() || stopsShort(result));
    }

    /** Whether the topic has more records than the answer holds. */
    private boolean stopsShort(PartitionData answer) {
        long next = offset;
        long end = endAmong(answer.highWatermark(), answer.lastStableOffset());
        if (next < end && answer.records() instanceof MemoryRecords records) {
            for (var batch : records.batches()) {
                next = batch.nextOffset();
            }
        }
        return next < end;
    }

    int resultBytes() {
        return result == null ? 0 : result.records().sizeInBytes();
    }
}
