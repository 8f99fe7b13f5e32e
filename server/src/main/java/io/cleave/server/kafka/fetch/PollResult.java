package io.cleave.server.kafka.fetch;

import io.cleave.core.load.Delivery;
import io.cleave.core.log.LogReader;
import io.cleave.core.topic.BatchPlace;
import io.cleave.core.topic.KeptView;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.TopicView;
import io.cleave.server.kafka.common.Batches;
import io.cleave.server.kafka.common.KafkaBatchFormat;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.wire.OffHeapRecords;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/** What a poll has found out about one topic. */
final class PollResult {
    private static final long UNKNOWN = -1;
    private static final long NOT_COUNTED = Long.MIN_VALUE;

    private final SessionCursor cursor;
    private final @Nullable TopicView view;
    private final boolean endProved;

    // Its own copies, since it may be read for a later fetch, while the cursor moves.
    private final long offset;
    private final int maxBytes;
    private double bytesPerRecord;

    private Errors error;
    private @Nullable OffHeapRecords records;
    private long recordCount;
    private int batches;
    private long firstOffset;
    private long nextOffset;
    private @Nullable RecentRun recent;
    private int recentBatch;
    private long recentFrom = Long.MAX_VALUE;
    private boolean adopted;
    private boolean tooLarge;

    /** Of all the topic's bytes, those before the offset. It is worked out once for each poll, so that what is added counts exactly. */
    private long bytesBefore = NOT_COUNTED;

    private volatile long start = UNKNOWN;

    /** The offset after the last transactional batch that it has been given, or 0. */
    private long transactionalTo;

    private @Nullable TransactionalBatches transactional;

    private List<AbortedTransaction> aborted = List.of();

    PollResult(SessionCursor cursor, TopicStateResult result) {
        this.cursor = cursor;
        view = result.view();
        endProved = true;
        offset = cursor.offset();
        maxBytes = cursor.maxBytes();
        boolean outside = view != null && (cursor.offset() < 0 || cursor.offset() > view.end());
        error = outside ? Errors.OFFSET_OUT_OF_RANGE : Refusal.ofLook(result.outcome());
    }

    /** Records that no look has gone before. The topic may have more of them by now, on another node. */
    PollResult(SessionCursor cursor, TopicView unread) {
        this(cursor, unread, cursor.offset(), cursor.maxBytes());
    }

    private PollResult(SessionCursor cursor, TopicView unread, long offset, int maxBytes) {
        this.cursor = cursor;
        this.offset = offset;
        this.maxBytes = maxBytes;
        view = unread;
        endProved = false;
        error = Errors.NONE;
    }

    static PartitionData refusal(int partition, Errors error) {
        return new PartitionData()
                .setPartitionIndex(partition)
                .setErrorCode(error.code())
                .setHighWatermark(-1)
                .setRecords(MemoryRecords.EMPTY);
    }

    static int bytesOf(Collection<PollResult> topics) {
        int bytes = 0;
        for (PollResult topic : topics) {
            bytes += topic.bytes();
        }
        return bytes;
    }

    /** What their reader will probably ask of the log next, with those first that got nothing. */
    static List<PollResult> restOf(List<PollResult> read) {
        List<PollResult> rests = new ArrayList<>();
        for (PollResult topic : read.stream()
                .sorted(Comparator.comparing(PollResult::hasRecords))
                .toList()) {
            if (topic.view != null
                    && topic.hasBacklog()
                    && topic.nextOffset() < Math.min(topic.end(), topic.recentFrom)) {
                PollResult rest = new PollResult(topic.cursor, topic.view, topic.nextOffset(), topic.maxBytes);
                rest.bytesPerRecord = topic.bytesPerRecord();
                rests.add(rest);
            }
        }
        return rests;
    }

    SessionCursor cursor() {
        return cursor;
    }

    Errors error() {
        return error;
    }

    long end() {
        return view == null ? -1 : cursor.endOf(view);
    }

    @Nullable
    TopicView view() {
        return view;
    }

    /** The offset after the records that it has been given. */
    long nextOffset() {
        return hasRecords() ? nextOffset : offset;
    }

    long backlog() {
        return end() - offset;
    }

    /** How much a read would give at most. It may be an estimate. */
    long backlogBytes() {
        return view != null && hasBacklog() ? Math.max(1, Math.min(bytesToEnd() - bytesBefore(), maxBytes)) : 0;
    }

    /** All that was ever stored before its {@link #end}. It must have a view. */
    long bytesToEnd() {
        return Objects.requireNonNull(view).bytesAppended() - view.estimatedBytesFrom(end());
    }

    private long bytesBefore() {
        if (bytesBefore == NOT_COUNTED) {
            bytesBefore = bytesToEnd() - cursor.bytesBehind(Objects.requireNonNull(view));
        }
        return bytesBefore;
    }

    /** It takes the place of an earlier finding of the same poll. */
    void follow(PollResult earlier) {
        if (view != null && earlier.view != null && earlier.view.life() == view.life()) {
            bytesBefore = earlier.bytesBefore();
        }
    }

    boolean hasEstimatedBacklog() {
        return hasBacklog() && !cursor.isAtReportedEnd();
    }

    /** A copy, to be read only to {@link #measureBy} it. */
    PollResult trial() {
        return new PollResult(cursor, Objects.requireNonNull(view), offset, maxBytes);
    }

    /** If the trial didn't reach the end, waiting would add nothing to what one read gives. */
    void measureBy(PollResult trial) {
        bytesBefore = bytesToEnd() - (trial.nextOffset() < end() ? maxBytes : trial.bytes());
    }

    void nextBatchIsTooLarge() {
        tooLarge = true;
    }

    /** Whether its next batch wouldn't have fitted even at the head of its turn. */
    boolean isTooLarge() {
        return tooLarge;
    }

    boolean hasBacklog() {
        return error == Errors.NONE && offset < end();
    }

    boolean isBehindStart(LowWatermarks lowWatermarks) {
        return view != null && cursor.offset() < Math.max(view.deletedBefore(), lowWatermarks.of(cursor.hash(), view));
    }

    boolean isElsewhere() {
        return error == Errors.NOT_LEADER_OR_FOLLOWER;
    }

    Delivery delivery() {
        return new Delivery(cursor.hash(), bytes());
    }

    boolean hasRecords() {
        return records != null;
    }

    int bytes() {
        return records == null ? 0 : records.sizeInBytes();
    }

    int batches() {
        return batches;
    }

    int maxBytes() {
        return Math.max(1, maxBytes);
    }

    /** Of those that it has been given, or else a guess at the next ones. */
    double bytesPerRecord() {
        if (hasRecords()) {
            return (double) bytes() / Math.max(1, recordCount);
        }
        if (bytesPerRecord == 0) {
            bytesPerRecord = cursor.bytesPerRecord(Objects.requireNonNull(view));
        }
        return bytesPerRecord;
    }

    double bytesBehind() {
        return backlog() * bytesPerRecord();
    }

    CompletableFuture<List<BatchPlace>> locate(LogReader logs, long count, int maxBatches) {
        return Objects.requireNonNull(view).locate(logs, offset, Math.min(count, recentFrom - offset), maxBatches);
    }

    CompletableFuture<List<StoredBatch>> copy(LogReader logs, int bytes) {
        return copyFrom(offset, logs, bytes);
    }

    /**
     * A batch without records takes readers to the end, past last records that were lost or aborted. Several clients move on only
     * by the records that they get, so it is left out once anything follows it.
     */
    private CompletableFuture<List<StoredBatch>> copyFrom(long from, LogReader logs, int bytes) {
        long end = end();
        return Objects.requireNonNull(view).readWhatIsLeft(logs, from, bytes).thenCompose(read -> {
            if (read.isEmpty() && from < end) {
                return CompletableFuture.completedFuture(List.of(new KafkaBatchFormat().empty(end - 1)));
            }
            List<StoredBatch> useful = read.stream()
                    .filter(batch -> batch.end() >= end || !Batches.hasNoRecords(ByteBuffer.wrap(batch.batch())))
                    .toList();
            return useful.isEmpty() && !read.isEmpty()
                    ? copyFrom(read.get(read.size() - 1).end(), logs, bytes)
                    : CompletableFuture.completedFuture(useful);
        });
    }

    void keep(long first, int count, ByteBuffer batch, FetchedBytes memory, long expectedBytes) {
        if (records == null) {
            records = new OffHeapRecords();
            firstOffset = Batches.hasNoRecords(batch) ? first + count : first;
        }
        if (Batches.isTransactional(batch)) {
            transactionalTo = first + count;
            transactional = transactional == null ? new TransactionalBatches() : transactional;
            transactional.add(first, batch);
        }
        memory.add(first, batch, records, expectedBytes);
        recordCount += count;
        batches++;
        nextOffset = first + count;
    }

    /**
     * Notes where the recent batches begin, since the log needn't be read beyond that. If its whole backlog is among them, it counts
     * as read already.
     *
     * @param largestBytes a first batch over this is left to the log, whose reader knows when such a one may be sent
     */
    void findRecent(RecentBatches all, int largestBytes, long nowNanos) {
        if (adopted
                || view == null
                || offset < view.deletedBefore()
                || (view instanceof KeptView kept && offset < kept.tailStart())) {
            return;
        }
        RecentRun run = all.firstFrom(cursor.hash(), view.life(), offset, nowNanos);
        int first = run == null ? 0 : run.firstFrom(offset);
        if (run != null && run.endOfWhatFits(first, Math.min(end(), run.offsetOf(first + 1)), largestBytes) > first) {
            recent = run;
            recentBatch = first;
            recentFrom = run.offsetOf(first);
            adopted = recentFrom == offset;
        }
    }

    /** Takes the recent batches that follow what it has, as far as they fit. Returns the room that is left. */
    int takeRecent(int roomBytes) {
        int left = roomBytes;
        while (recent != null && error == Errors.NONE && recent.offsetOf(recentBatch) == nextOffset()) {
            // Once a run has a next one it is complete, so this comes before the look at its batches.
            RecentRun following = recent.next;
            int at = recent.positionOf(recentBatch);
            int own = hasRecords() ? maxBytes - bytes() : Math.max(maxBytes, recent.positionOf(recentBatch + 1) - at);
            int end = recent.endOfWhatFits(recentBatch, end(), Math.min(left, own));
            if (end > recentBatch) {
                if (records == null) {
                    records = new OffHeapRecords();
                    firstOffset = offset;
                }
                records.addWhole(recent.bytes, at, recent.positionOf(end) - at);
                left -= recent.positionOf(end) - at;
                nextOffset = recent.offsetOf(end);
                recordCount += nextOffset - recent.offsetOf(recentBatch);
                batches += end - recentBatch;
                recentBatch = end;
            }
            if (following == null || end < recent.count()) {
                break;
            }
            recent = following;
            recentBatch = 0;
        }
        return left;
    }

    boolean beginsLike(@Nullable PollResult other) {
        return other != null && other.offset == offset;
    }

    /** Whether a read of this topic could give just what an earlier read of it gave. */
    boolean isAnsweredBy(@Nullable PollResult earlier) {
        return earlier != null
                && earlier.view != null
                && view != null
                && earlier.view.life() == view.life()
                && earlier.offset == offset
                && earlier.cursor.session().readsCommitted() == cursor.session().readsCommitted()
                && earlier.maxBytes <= maxBytes
                && earlier.view.deletedBefore() == view.deletedBefore()
                && offset >= view.deletedBefore()
                && earlier.nextOffset() <= end();
    }

    void adopt(PollResult earlier) {
        adopted = true;
        tooLarge = earlier.tooLarge;
        records = earlier.records;
        recordCount = earlier.recordCount;
        batches = earlier.batches;
        firstOffset = earlier.firstOffset;
        nextOffset = earlier.nextOffset;
        transactionalTo = earlier.transactionalTo;
        // Only the view that the records were read through is sure to know them.
        aborted = earlier.aborted;
    }

    boolean hasAdopted() {
        return adopted;
    }

    boolean needsAborts() {
        return hasTransactionalBatches() && cursor.session().readsCommitted() && !adopted;
    }

    boolean hasTransactionalBatches() {
        return hasRecords() && transactionalTo > 0;
    }

    /** If they can't be found, the records are withheld, and this fails. */
    CompletableFuture<?> findAborts(LogReader logs) {
        return Objects.requireNonNull(view)
                .abortsIn(logs, offset, transactionalTo)
                .whenComplete((found, failure) -> {
                    if (failure != null) {
                        records = null;
                        return;
                    }
                    aborted = Objects.requireNonNull(transactional).list(found);
                });
    }

    /** For a topic whose read has met an expired record. What lies before that doesn't count. */
    CompletableFuture<Void> findStart(LogReader logs) {
        return Objects.requireNonNull(view).start(logs).handle((found, failure) -> {
            if (failure != null) {
                unreadable();
            } else {
                start = found;
                if (found > offset) {
                    records = null;
                    error = Errors.OFFSET_OUT_OF_RANGE;
                }
            }
            return null;
        });
    }

    /** A reader that is behind the start has been given it by its read. */
    void findStart(LowWatermarks lowWatermarks) {
        if (view != null && start == UNKNOWN) {
            long found = lowWatermarks.of(cursor.hash(), view);
            start = hasRecords() ? Math.min(found, cursor.offset()) : found;
        }
    }

    /** If its read has passed an ordinary topic's lost records, its reader is told of them instead, as if they had expired. */
    void tellOfLoss() {
        if (hasRecords() && firstOffset > offset && !(view instanceof KeptView kept && offset < kept.tailStart())) {
            records = null;
            start = firstOffset;
            error = Errors.OFFSET_OUT_OF_RANGE;
        }
    }

    /** Its reader first gets the records that could be read. */
    void unreadable() {
        if (!hasRecords()) {
            error = Errors.KAFKA_STORAGE_ERROR;
        }
    }

    PartitionData describe(short version) {
        if (view == null) {
            return refusal(
                    cursor.partition().index(),
                    error == Errors.UNKNOWN_TOPIC_OR_PARTITION
                                    && !cursor.partition().hasName()
                            ? Errors.UNKNOWN_TOPIC_ID
                            : error);
        }
        boolean tooNewAnError = error == Errors.KAFKA_STORAGE_ERROR && version < 6;
        return new PartitionData()
                .setPartitionIndex(cursor.partition().index())
                .setErrorCode((tooNewAnError ? Errors.NOT_LEADER_OR_FOLLOWER : error).code())
                .setHighWatermark(highWatermark())
                .setLastStableOffset(lastStableOffset())
                .setAbortedTransactions(aborted)
                .setLogStartOffset(start)
                .setRecords(records());
    }

    long highWatermark() {
        return endProved && view != null ? view.end() : UNKNOWN;
    }

    long lastStableOffset() {
        return endProved && view != null ? view.stable() : UNKNOWN;
    }

    BaseRecords records() {
        return records == null ? MemoryRecords.EMPTY : records;
    }
}
