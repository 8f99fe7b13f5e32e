package io.cleave.core.node.feed;

import io.cleave.core.log.Expired;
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
import io.cleave.core.topic.KeptView;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicView;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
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
    private final long owedFrom;

    /** Trims, a topic's own retention and compaction leave records in the logs, so none of them need wait for the feed. */
    private final TopicView logged;

    private final KeptView kept;
    private final List<StoredBatch> batches = new ArrayList<>(1);

    /** What lies before it has gone. */
    private long readFrom;

    /** Up to here, the batches are all that the feed is to get. */
    private long readTo;

    private long to;
    private long readBytes;
    private long copiedBytes;
    private @Nullable Throwable failure;

    Stretch(UnfedQueue.Place place, Topic topic, FedOffset fed) {
        this.place = place;
        this.topic = topic;
        this.fed = fed;
        member = topic.ref();
        from = fed.fedTo();
        owedFrom = fed.owedFrom();
        logged = topic.untrimmedView();
        kept = topic.keptView();
        readFrom = from;
        readTo = from;
        to = from;
    }

    /** Also while all that is unfed lies behind an open transaction. */
    boolean isEmpty() {
        return from >= logged.stable();
    }

    long estimatedBytes() {
        return logged.estimatedBytesFrom(from);
    }

    boolean isCurrent(OwnerState state) {
        return state.served(member.hash()) == topic && fed.fedTo() == from;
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
        double bytesPerRecord = (double) logged.bytesAppended() / logged.end();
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

    CompletableFuture<Void> dropUncommitted(LogReader logs, BatchFormat format) {
        for (StoredBatch batch : batches) {
            if (format.isMarker(batch)
                    || format.transactionalProducerOf(batch) != Append.NO_PRODUCER
                    || batch.end() > logged.stable()) {
                return keepCommitted(logged, List.copyOf(batches), logs, format).exceptionally(cause -> {
                    failure = cause;
                    return null;
                });
            }
        }
        readTo = batches.isEmpty() ? readTo : batches.get(batches.size() - 1).end();
        return CompletableFuture.completedFuture(null);
    }

    private CompletableFuture<Void> keepCommitted(
            TopicView view, List<StoredBatch> read, LogReader logs, BatchFormat format) {
        batches.clear();
        List<StoredBatch> decided =
                read.stream().filter(batch -> batch.end() <= view.stable()).toList();
        return view.committedAmong(logs, format, decided).thenAccept(committed -> {
            batches.addAll(committed);
            readTo =
                    decided.isEmpty() ? readTo : decided.get(decided.size() - 1).end();
        });
    }

    /** Only a failure that is final lets it pass over records. */
    CompletableFuture<Void> readAroundFailure(LogReader logs, BatchFormat format) {
        Throwable cause = failure;
        if (cause == null || !(Expired.caused(cause) || LostEntryException.costsRecords(cause))) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Long> nextLogged = Expired.caused(cause)
                ? logged.start(logs)
                : kept.endOfLoss(logs, from, LostEntryException::costsRecords);
        return nextLogged
                .thenCompose(next -> readArchiveBefore(next, logs, format))
                .handle((done, thrown) -> {
                    failure = thrown != null ? thrown : batches.isEmpty() && readTo <= from ? cause : null;
                    return null;
                });
    }

    private CompletableFuture<Void> readArchiveBefore(long nextLogged, LogReader logs, BatchFormat format) {
        long first = Math.max(from, kept.deletedBefore());
        if (first >= Math.min(nextLogged, kept.archive().archivedTo())) {
            readFrom = Math.max(from, nextLogged);
            readTo = readFrom;
            return CompletableFuture.completedFuture(null);
        }
        return kept.read(logs, first, (int) Math.min(estimatedBytes(), Draft.FULL_BYTES))
                .thenCompose(found -> keepCommitted(kept, found, logs, format).thenRun(() -> {
                    readFrom = first;
                    readTo = found.isEmpty() ? kept.archive().archivedTo() : Math.max(first, readTo);
                }));
    }

    /** Returns false if the feed's batch is full. */
    boolean copyInto(FeedBatch feed, long wallMillis) {
        long missingFrom = Math.max(from, owedFrom);
        if (missingFrom < readFrom && !feed.addGap(member, missingFrom, readFrom, wallMillis)) {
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
