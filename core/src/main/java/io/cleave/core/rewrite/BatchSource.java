package io.cleave.core.rewrite;

import io.cleave.core.Futures;
import io.cleave.core.Invariant;
import io.cleave.core.archive.ArchiveReader;
import io.cleave.core.archive.Extent;
import io.cleave.core.log.Expired;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.topic.KeptView;
import io.cleave.core.topic.StoredBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Reads a partition's batches for a rewrite, a little at a time. A read that fails ends the rewrite, unless the records are
 * known to be lost: an operator has given up their disks, or they had expired before a restore brought their pointers back.
 * Even then a compacted topic doesn't go on without them, since a lost tombstone would bring its key back.
 */
final class BatchSource {
    /** Compaction goes through the tail twice, and its batches are scattered. So the first reads of it are kept. */
    static final int READS_REMEMBERED = 4;

    /** Batches in order, and the offset up to which there are no others. */
    record Chunk(List<StoredBatch> batches, long end) {}

    /** It is called as a task of the worker. */
    interface Sink {
        CompletableFuture<?> take(Chunk chunk);
    }

    private final KeptView view;
    private final RewriteSite site;
    private final ArchiveReader<StoredBatch> archive;
    private final boolean isRestored;
    private final boolean isCompacted;
    private final Map<Long, Chunk> remembered = new HashMap<>();
    private volatile boolean hasWrittenOff;

    BatchSource(RewritePlan plan, RewriteSite site) {
        this.site = site;
        view = plan.view();
        isCompacted = plan.isCompacted();
        archive = view.archiveIn(site.logs());
        isRestored = plan.standing() == RewritePlan.Standing.RESTORED;
    }

    boolean hasWrittenOff() {
        return hasWrittenOff;
    }

    /** Without those that lie wholly before the start. */
    CompletableFuture<List<Extent>> segments() {
        Extent root = view.archive().root();
        return root == null
                ? CompletableFuture.completedFuture(List.of())
                : unlessLost(archive.segmentsOf(root), view.deletedBefore(), root.end())
                        .thenApply(all -> all.stream()
                                .filter(segment -> segment.end() > view.deletedBefore())
                                .toList());
    }

    /** Goes through the segments and then the tail, for as long as the offset that comes next is wanted. */
    CompletableFuture<Void> readAll(List<Extent> segments, long from, LongPredicate isWanted, Sink sink) {
        Queue<Extent> left = new ArrayDeque<>(segments);
        left.removeIf(segment -> segment.end() <= from);
        long[] next = {from};
        return Futures.repeatWhile(
                        () -> !left.isEmpty() && isWanted.test(next[0]),
                        () -> readSegment(left.remove(), next[0], isWanted, chunk -> {
                            next[0] = chunk.end();
                            return sink.take(chunk);
                        }),
                        site.worker())
                .thenCompose(done -> readTail(Math.max(from, view.tailStart()), isWanted, sink));
    }

    CompletableFuture<Void> readSegment(Extent segment, long from, LongPredicate isWanted, Sink sink) {
        return unlessLost(archive.blocksFrom(List.of(segment), from, Long.MAX_VALUE), from, segment.end())
                .thenComposeAsync(
                        blocks -> {
                            Queue<Extent> left = new ArrayDeque<>(blocks);
                            return read(
                                    from,
                                    next -> !left.isEmpty() && isWanted.test(next),
                                    next -> nextOf(left, next),
                                    sink);
                        },
                        site.worker());
    }

    CompletableFuture<Void> readTail(long from, LongPredicate isWanted, Sink sink) {
        return read(from, next -> next < view.end() && isWanted.test(next), this::tailFrom, sink);
    }

    private CompletableFuture<Void> read(
            long from, LongPredicate hasMore, LongFunction<CompletableFuture<Chunk>> chunkFrom, Sink sink) {
        long[] next = {from};
        return Futures.repeatWhile(
                () -> hasMore.test(next[0]),
                () -> chunkFrom
                        .apply(next[0])
                        .thenComposeAsync(
                                chunk -> {
                                    next[0] = chunk.end();
                                    return sink.take(chunk);
                                },
                                site.worker()),
                site.worker());
    }

    private CompletableFuture<Chunk> nextOf(Queue<Extent> blocks, long from) {
        List<CompletableFuture<List<StoredBatch>>> reads = new ArrayList<>();
        long next = from;
        for (long bytes = 0; bytes < site.limits().readBytes() && !blocks.isEmpty(); ) {
            Extent block = blocks.remove();
            reads.add(unlessLost(archive.batchesOf(block, next), next, block.end()));
            bytes += block.bytes();
            next = block.end();
        }
        long end = next;
        return Futures.allJoined(reads, read -> read).thenApply(batches -> new Chunk(batches, end));
    }

    private CompletableFuture<Chunk> tailFrom(long offset) {
        Chunk known = remembered.get(offset);
        if (known != null) {
            return CompletableFuture.completedFuture(known);
        }
        CompletableFuture<Chunk> read = ifLost(
                tailFrom(offset, site.limits().readBytes()),
                () -> ifLost(tailFrom(offset, 1), () -> skipLossAt(offset)));
        return read.thenApplyAsync(
                chunk -> {
                    if (remembered.size() < READS_REMEMBERED) {
                        remembered.put(offset, chunk);
                    }
                    return chunk;
                },
                site.worker());
    }

    /** The tail has no gaps, so a read that leaves one mustn't become an archive without those records. */
    private CompletableFuture<Chunk> tailFrom(long offset, int maxBytes) {
        return view.readTail(site.logs(), offset, maxBytes).thenApply(batches -> {
            long next = offset;
            for (StoredBatch batch : batches) {
                Invariant.check(batch.offset() <= next && next < batch.end(), "a read of a topic's tail has a gap");
                next = batch.end();
            }
            Invariant.check(next > offset, "a read of a topic's tail gave nothing");
            return new Chunk(batches, next);
        });
    }

    private CompletableFuture<Chunk> skipLossAt(long offset) {
        return view.endOfLoss(site.logs(), offset, this::isLoss)
                .thenApply(end -> new Chunk(writeOff(offset, end), end));
    }

    private <T> CompletableFuture<List<T>> unlessLost(CompletableFuture<List<T>> read, long from, long to) {
        return ifLost(read, () -> CompletableFuture.completedFuture(writeOff(from, to)));
    }

    private <T> CompletableFuture<T> ifLost(CompletableFuture<T> read, Supplier<CompletableFuture<T>> instead) {
        return read.exceptionallyCompose(
                failure -> isLoss(failure) ? instead.get() : CompletableFuture.failedFuture(failure));
    }

    private boolean isLoss(Throwable failure) {
        return LostEntryException.caused(failure) || (isRestored && Expired.caused(failure));
    }

    private <T> List<T> writeOff(long from, long to) {
        if (isCompacted) {
            throw new IllegalStateException("it has lost its records at the offsets %d to %d".formatted(from, to - 1));
        }
        hasWrittenOff = true;
        site.writtenOff(from, to);
        return List.of();
    }
}
