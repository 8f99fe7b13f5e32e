package io.cleave.core.topic;

import io.cleave.core.Futures;
import io.cleave.core.archive.Archive;
import io.cleave.core.archive.ArchiveReader;
import io.cleave.core.archive.ArchiveRecords;
import io.cleave.core.archive.Extent;
import io.cleave.core.log.Expired;
import io.cleave.core.log.LogReader;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/** A kept topic, whose archive has the older records and whose index has the tail. No read mixes the two. */
public final class KeptView implements TopicView {
    private final IndexedView tail;
    private final Archive archive;

    KeptView(IndexedView tail, Archive archive) {
        this.tail = tail;
        this.archive = archive;
    }

    public Archive archive() {
        return archive;
    }

    public ArchiveReader<StoredBatch> archiveIn(LogReader logs) {
        return new ArchiveReader<>(logs, new ArchiveRecords(tail.hash(), life()), StoredBatch::new);
    }

    @Override
    public long life() {
        return tail.life();
    }

    @Override
    public long end() {
        return tail.end();
    }

    @Override
    public long stable() {
        return tail.stable();
    }

    /** An archive has no aborted batches, so it needs no record of them. */
    @Override
    public CompletableFuture<List<Abort>> abortsIn(LogReader logs, long from, long to) {
        return keepingItsPlace(tail.abortsIn(logs, Math.max(from, archive.archivedTo()), to));
    }

    @Override
    public long bytesAppended() {
        return tail.bytesAppended();
    }

    @Override
    public long deletedBefore() {
        return tail.deletedBefore();
    }

    @Override
    public long maxTimestamp() {
        return tail.maxTimestamp();
    }

    @Override
    public long estimatedBytesFrom(long offset) {
        long archived = archive.archivedTo() - deletedBefore();
        double share = archived <= 0 ? 0 : Math.min(1, Math.max(0, archive.archivedTo() - offset) / (double) archived);
        return (long) Math.ceil(share * archive.bytes()) + tailBytesFrom(offset);
    }

    public long tailBytesFrom(long offset) {
        return archive.tailBytesFrom(offset, end(), bytesAppended());
    }

    /** Expiry takes nothing from a secured topic. */
    @Override
    public CompletableFuture<Long> start(LogReader logs) {
        return archive.hasLapsed()
                ? tail.startOfWhatIsLeft(logs, tailStart())
                        .thenApply(start -> start > tailStart() ? start : deletedBefore())
                : CompletableFuture.completedFuture(deletedBefore());
    }

    @Override
    public CompletableFuture<List<StoredBatch>> read(LogReader logs, long offset, int maxBytes) {
        if (offset < deletedBefore()) {
            return CompletableFuture.failedFuture(new Expired(offset));
        }
        Extent root = archive.root();
        if (root == null || offset >= root.end()) {
            return keepingItsPlace(tail.read(logs, Math.max(offset, archive.archivedTo()), maxBytes));
        }
        ArchiveReader<StoredBatch> reader = archiveIn(logs);
        return keepingItsPlace(reader.blocksFrom(List.of(root), offset, maxBytes)
                .thenCompose(blocks -> Futures.allJoined(blocks, block -> reader.batchesOf(block, offset)))
                .thenApply(batches -> firstThatFit(batches, maxBytes)));
    }

    /** No rewrite writes off what a lapsed topic's tail has lost. */
    @Override
    public CompletableFuture<List<StoredBatch>> readWhatIsLeft(LogReader logs, long offset, int maxBytes) {
        return archive.hasLapsed() && offset >= tailStart()
                ? tail.readWhatIsLeft(logs, offset, maxBytes)
                : read(logs, offset, maxBytes);
    }

    @Override
    public CompletableFuture<Optional<StoredBatch>> firstAtOrAfter(LogReader logs, long timestamp) {
        return start(logs)
                .thenCompose(start ->
                        start > deletedBefore() ? tail.firstAtOrAfter(logs, timestamp) : firstOfAll(logs, timestamp));
    }

    private CompletableFuture<Optional<StoredBatch>> firstOfAll(LogReader logs, long timestamp) {
        Extent root = archive.root();
        if (root == null || maxTimestamp() < timestamp) {
            return keepingItsPlace(firstOfTail(logs, timestamp));
        }
        if (root.maxTimestamp() >= timestamp) {
            return keepingItsPlace(firstOfArchive(logs, root, timestamp));
        }
        // If the tail begins at that time, the record has gone. The archive's latest may then be the latest that is
        // left.
        return keepingItsPlace(firstOfTail(logs, timestamp)
                .thenCompose(found ->
                        found.filter(batch -> batch.offset() > tailStart()).isPresent()
                                ? CompletableFuture.completedFuture(found)
                                : firstOfArchive(logs, root, root.maxTimestamp())));
    }

    @Override
    public CompletableFuture<List<BatchPlace>> locate(LogReader logs, long offset, long records, int maxBatches) {
        return offset < tailStart()
                ? CompletableFuture.completedFuture(List.of())
                : keepingItsPlace(tail.locate(logs, offset, records, maxBatches));
    }

    public long tailStart() {
        return Math.max(archive.archivedTo(), deletedBefore());
    }

    /** For the offsets from {@link #tailStart} on. Unlike this view, it fails with {@link Expired} if an entry has gone. */
    public TopicView tail() {
        return tail;
    }

    /** The offset after the tail's last batch that lies before the given entry of its log, or the tail's start. */
    public CompletableFuture<Long> tailStartUnder(LogReader logs, LongFunction<CompletableFuture<Long>> cut) {
        return tail.startUnder(logs, cut, tailStart());
    }

    /** For an offset of the tail that can't be read: where the batch ends, or the node of the index, that is lost. */
    public CompletableFuture<Long> endOfLoss(LogReader logs, long offset, Predicate<Throwable> isLoss) {
        return tail.endOfLoss(logs, offset, isLoss);
    }

    private CompletableFuture<Optional<StoredBatch>> firstOfTail(LogReader logs, long timestamp) {
        return tailStart() == end() || maxTimestamp() < timestamp
                ? CompletableFuture.completedFuture(Optional.empty())
                : tail.search(logs, timestamp, tailStart(), end() - 1).thenApply(Optional::of);
    }

    private CompletableFuture<Optional<StoredBatch>> firstOfArchive(LogReader logs, Extent root, long timestamp) {
        ArchiveReader<StoredBatch> reader = archiveIn(logs);
        return reader.firstBlockStamped(List.of(root), deletedBefore(), timestamp)
                .thenCompose(block -> block.isPresent()
                        ? reader.batchesOf(block.get(), deletedBefore())
                        : read(logs, deletedBefore(), 1))
                .thenApply(batches -> batches.stream().findFirst());
    }

    private static List<StoredBatch> firstThatFit(List<StoredBatch> batches, int maxBytes) {
        int count = 0;
        for (long left = maxBytes; count < batches.size(); count++) {
            left -= batches.get(count).batch().length;
            if (left < 0 && count > 0) {
                break;
            }
        }
        return batches.subList(0, count);
    }

    /** The records have been rewritten since this view was taken. A reader must look again, and mustn't skip them. */
    private <T> CompletableFuture<T> keepingItsPlace(CompletableFuture<T> read) {
        return archive.hasLapsed()
                ? read
                : read.exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        Expired.caused(failure)
                                ? new IOException("a kept record isn't where it was: " + failure.getMessage())
                                : failure));
    }
}
