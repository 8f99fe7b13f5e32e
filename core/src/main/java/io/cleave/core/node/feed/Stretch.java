package io.cleave.core.node.feed;

import io.cleave.core.log.LogReader;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.node.state.UnfedQueue;
import io.cleave.core.protocol.Fed;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.AppendRecord;
import io.cleave.core.topic.BatchFormat;
import io.cleave.core.topic.BatchPass;
import io.cleave.core.topic.CopiedBatches;
import io.cleave.core.topic.FedOffset;
import io.cleave.core.topic.FeedBatch;
import io.cleave.core.topic.OwedRecords;
import io.cleave.core.topic.Reading;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicView;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One member's unfed records on their way into an offer. One thread at a time uses it, and only the node's uses the topic. */
final class Stretch {
    private static final int MAX_BATCHES = 4096;

    final UnfedQueue.Place place;
    final PartitionRef member;

    private final Topic topic;
    private final FedOffset fed;
    private final long from;

    /** Null if its batches were in hand. */
    private final @Nullable OwedRecords owed;

    private final List<StoredBatch> batches = new ArrayList<>(1);

    /** What lies before it has gone. */
    private long readFrom;

    /** Up to here, the batches are all that the feed is to get. */
    private long readTo;

    private long to;
    private long readBytes;
    private long copiedBytes;
    private boolean passesOverRecords;
    private @Nullable Throwable failure;

    Stretch(UnfedQueue.Place place, Topic topic, FedOffset fed, OwnerState state) {
        this.place = place;
        this.topic = topic;
        this.fed = fed;
        member = topic.ref();
        from = fed.fedTo();
        if (from >= fed.owedFrom() && topic.openTransactions().isEmpty()) {
            for (StoredBatch batch : state.unfed.inHand.from(member, from)) {
                if (readBytes < Draft.FULL_BYTES) {
                    batches.add(batch);
                    readBytes += batch.batch().length;
                }
            }
        }
        owed = batches.isEmpty() ? new OwedRecords(topic, fed.owedFrom(), state.firstSettingsVersion() > 0) : null;
        readFrom = from;
        readTo = batches.isEmpty() ? from : batches.get(batches.size() - 1).end();
        to = from;
        if (!isEmpty()) {
            fed.beginCopy();
        }
    }

    /** If so, nothing needs to be read, and no batch is compressed. */
    boolean isInHand() {
        return owed == null;
    }

    /** Also while all that is unfed lies behind an open transaction. */
    boolean isEmpty() {
        return owed != null && from >= owed.logged().stable();
    }

    long estimatedBytes() {
        return owed == null ? readBytes : owed.logged().estimatedBytesFrom(from);
    }

    boolean isCurrent(OwnerState state) {
        return state.served(member.hash()) == topic && fed.fedTo() == from;
    }

    boolean passesOverRecords() {
        return passesOverRecords;
    }

    /** Whether records that it has found gone may only have been moved. */
    boolean mayBeMistaken(OwnerState state) {
        return passesOverRecords && !(state.served(member.hash()) == topic && owed().isCurrent());
    }

    boolean hasAdvanced() {
        return to > from;
    }

    Fed.Span span() {
        return new Fed.Span(member.hash(), member.life(), from, to);
    }

    long copiedBytes() {
        return copiedBytes;
    }

    @Nullable
    Throwable failure() {
        return failure;
    }

    void failed(Throwable cause) {
        failure = cause;
    }

    /** @param room how many more bytes the whole pass may keep */
    CompletableFuture<BatchPass.Run> locate(LogReader logs, AtomicLong room) {
        BatchPass.Receiver receiver = new BatchPass.Receiver() {
            @Override
            public boolean accept(AppendRecord header, ByteBuffer batch) {
                int bytes = batch.remaining();
                readBytes += bytes;
                batches.add(CopiedBatches.copy(header, batch));
                return room.addAndGet(-bytes) > 0;
            }

            @Override
            public boolean failed(Throwable cause) {
                failure = batches.isEmpty() ? cause : null;
                return true;
            }
        };
        TopicView logged = owed().logged();
        double bytesPerRecord = (double) logged.bytesAppended() / logged.end();
        if (owed().isOnlyInArchive(from)) {
            return CompletableFuture.completedFuture(new BatchPass.Run(List.of(), bytesPerRecord, 0, receiver));
        }
        return logged.locate(
                        logs,
                        from,
                        Math.min(logged.stable() - from, 1 + (long) (Draft.FULL_BYTES / bytesPerRecord)),
                        MAX_BATCHES)
                .exceptionally(cause -> {
                    failure = cause;
                    return List.of();
                })
                .thenApply(places -> new BatchPass.Run(places, bytesPerRecord, Draft.FULL_BYTES, receiver));
    }

    /** The shared pass gives only plain batches that the logs have. Anything else takes a read of its own. */
    CompletableFuture<Void> finishReading(LogReader logs, BatchFormat format) {
        Throwable cause = failure;
        boolean isSettled = cause != null
                ? !LostEntryException.isGoneForGood(cause)
                : !owed().isOnlyInArchive(from) && batches.stream().allMatch(batch -> isPlain(batch, format));
        if (isSettled) {
            readTo = batches.isEmpty() ? from : batches.get(batches.size() - 1).end();
            return CompletableFuture.completedFuture(null);
        }
        batches.clear();
        return owed().read(logs, format, from, (int) Math.min(Math.max(readBytes, estimatedBytes()), Draft.FULL_BYTES))
                .thenAccept(this::take);
    }

    private boolean isPlain(StoredBatch batch, BatchFormat format) {
        return !format.isMarker(batch)
                && format.transactionalProducerOf(batch) == Append.NO_PRODUCER
                && batch.end() <= owed().logged().stable();
    }

    private OwedRecords owed() {
        return Objects.requireNonNull(owed);
    }

    private void take(Reading found) {
        passesOverRecords = switch (found.kind()) {
            case EXPIRED, LOST -> true;
            case RECORDS, COMPACTED, TRY_AGAIN -> false;
        };
        failure = found.failure();
        batches.addAll(found.batches());
        readTo = found.end();
        readFrom = passesOverRecords ? readTo : from;
    }

    /** Returns false if the feed's batch is full. */
    boolean copyInto(FeedBatch feed, long wallMillis) {
        if (from < readFrom && !feed.addGap(member, from, readFrom, wallMillis)) {
            return false;
        }
        to = readFrom;
        for (StoredBatch batch : batches) {
            to = feed.add(member, batch, to);
            if (to < batch.end()) {
                return false;
            }
            copiedBytes += batch.batch().length;
        }
        to = readTo;
        copiedBytes = Math.max(copiedBytes, readBytes);
        batches.clear();
        return true;
    }
}
