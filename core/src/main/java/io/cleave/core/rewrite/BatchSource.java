package io.cleave.core.rewrite;

import io.cleave.core.Futures;
import io.cleave.core.Invariant;
import io.cleave.core.archive.ArchiveReader;
import io.cleave.core.archive.Extent;
import io.cleave.core.archive.Gaps;
import io.cleave.core.log.Expired;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.topic.KeptView;
import io.cleave.core.topic.StoredBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Reads a partition's batches for a rewrite, a little at a time. A read that fails ends the rewrite, unless the records are
 * known to be lost: an operator has given up their disks, or they had expired before a restore brought their pointers back.
 * Even then they are written off only if there are no {@link OtherCopies}.
 *
 * <p>It stops at the stable offset, and leaves out aborted batches and markers. So a rewrite sees only committed records.
 */
final class BatchSource {
    /** Compaction goes through the tail twice, and its batches are scattered. So the first reads of it are kept. */
    static final int READS_REMEMBERED = 4;

    /**
     * Batches in order, and the offset up to which there are no others.
     *
     * @param lost what has been written off just before them
     */
    record Chunk(List<StoredBatch> batches, long end, Gaps lost) {
        Chunk(List<StoredBatch> batches, long end) {
            this(batches, end, Gaps.NONE);
        }

        /** @param offset where a batch begins */
        Chunk before(long offset) {
            return end <= offset || lost.reachBeyond(offset)
                    ? this
                    : new Chunk(
                            batches.stream()
                                    .filter(batch -> batch.offset() < offset)
                                    .toList(),
                            offset,
                            lost);
        }
    }

    /** It is called as a task of the worker. */
    interface Sink {
        CompletableFuture<?> take(Chunk chunk);
    }

    private final KeptView view;
    private final RewriteSite site;
    private final ArchiveReader<StoredBatch> archive;
    private final OtherCopies otherCopies;
    private final boolean mayHaveOldPointers;
    private final Map<Long, Chunk> remembered = new HashMap<>();
    private final boolean isCompacted;
    private Gaps lost = Gaps.NONE;
    private volatile boolean hasTakenOlderCopies;

    BatchSource(RewritePlan plan, RewriteSite site) {
        this.site = site;
        view = plan.view();
        isCompacted = plan.isCompacted();
        otherCopies = new OtherCopies(view, site);
        archive = view.archiveIn(site.logs());
        mayHaveOldPointers =
                plan.followsLoss() || (plan.standing() != RewritePlan.Standing.SECURED && plan.tableEpoch() > 0);
    }

    synchronized boolean hasWrittenOff() {
        return lost.reachBeyond(0);
    }

    /** Whether it may have given records that compaction had removed. */
    boolean hasTakenOlderCopies() {
        return hasTakenOlderCopies;
    }

    boolean differsFromView() {
        return hasTakenOlderCopies || hasWrittenOff();
    }

    /** For a topic that can't go on without what has been written off. */
    synchronized String describeLoss() {
        return lost.describeFrom(view.deletedBefore());
    }

    /** Without those that lie wholly before the start. A part of the catalogue that is lost stands for its segments. */
    CompletableFuture<List<Extent>> segments() {
        Extent root = view.archive().root();
        return root == null || root.end() <= view.deletedBefore()
                ? CompletableFuture.completedFuture(List.of())
                : segmentsOf(root)
                        .thenApply(all -> all.stream()
                                .filter(segment -> segment.end() > view.deletedBefore())
                                .toList());
    }

    private CompletableFuture<List<Extent>> segmentsOf(Extent extent) {
        CompletableFuture<List<Extent>> itself = CompletableFuture.completedFuture(List.of(extent));
        return extent.isSegment()
                ? itself
                : ifLost(
                        archive.partsOf(extent).thenCompose(parts -> Futures.allJoined(parts, this::segmentsOf)),
                        () -> itself);
    }

    /** Goes through the segments and then the tail, for as long as the offset that comes next is wanted. */
    CompletableFuture<Void> readAll(List<Extent> segments, long from, LongPredicate isWanted, Sink sink) {
        Queue<Extent> left = new ArrayDeque<>(segments);
        left.removeIf(segment -> segment.end() <= from);
        long[] next = {from};
        return Futures.repeatWhile(
                        () -> !left.isEmpty() && isWanted.test(next[0]),
                        () -> readNext(left, next[0], isWanted, chunk -> {
                            next[0] = chunk.end();
                            return sink.take(chunk);
                        }),
                        site.worker())
                .thenCompose(done -> readTail(Math.max(from, view.tailStart()), isWanted, sink));
    }

    /** Segments of one block each are read together, since a pass may go through thousands of them many times. */
    private CompletableFuture<Void> readNext(Queue<Extent> segments, long from, LongPredicate isWanted, Sink sink) {
        List<Extent> blocks = new ArrayList<>();
        while (!segments.isEmpty()
                && segments.element().level() == Extent.BLOCK
                && !segments.element().isGap()) {
            blocks.add(segments.remove());
        }
        return blocks.isEmpty()
                ? readSegment(segments.remove(), from, isWanted, sink)
                : read(blocks, from, isWanted, sink);
    }

    private CompletableFuture<Void> read(List<Extent> blocks, long from, LongPredicate isWanted, Sink sink) {
        Queue<Extent> left = new ArrayDeque<>(blocks);
        return read(from, next -> !left.isEmpty() && isWanted.test(next), next -> nextOf(left, next), sink);
    }

    CompletableFuture<Void> readSegment(Extent segment, long from, LongPredicate isWanted, Sink sink) {
        return ifLost(
                        archive.blocksFrom(List.of(segment), from, Long.MAX_VALUE),
                        () -> CompletableFuture.completedFuture(List.of(segment)))
                .thenComposeAsync(blocks -> read(blocks, from, isWanted, sink), site.worker());
    }

    CompletableFuture<Void> readTail(long from, LongPredicate isWanted, Sink sink) {
        return read(from, next -> next < view.stable() && isWanted.test(next), this::tailFrom, sink);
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

    /** @param blocks may instead be one list of blocks that is lost */
    private CompletableFuture<Chunk> nextOf(Queue<Extent> blocks, long from) {
        Extent first = blocks.element();
        if (first.isGap()) {
            blocks.remove();
            return CompletableFuture.completedFuture(
                    new Chunk(List.of(), first.end(), writeOff(Math.max(from, first.gapFrom()), first.end())));
        }
        CompletableFuture<Chunk> read = first.level() != Extent.BLOCK
                ? rescue(from, first.end())
                : ifLost(
                        readBlocks(blocks, from, site.limits().readBytes()),
                        () -> ifLost(readBlocks(blocks, from, 1), () -> rescue(from, first.end())));
        return read.thenApply(chunk -> {
            while (!blocks.isEmpty() && blocks.element().end() <= chunk.end()) {
                blocks.remove();
            }
            return chunk;
        });
    }

    private CompletableFuture<Chunk> readBlocks(Queue<Extent> blocks, long from, int maxBytes) {
        Iterator<Extent> left = blocks.iterator();
        List<CompletableFuture<List<StoredBatch>>> reads = new ArrayList<>();
        long next = from;
        for (long bytes = 0; bytes < maxBytes && left.hasNext(); ) {
            Extent block = left.next();
            reads.add(archive.batchesOf(block, next));
            bytes += Math.max(1, block.bytes());
            next = block.end();
        }
        long end = next;
        return Futures.allJoined(reads, read -> read)
                .thenApply(batches -> new Chunk(
                        withStableEnd(
                                batches.stream()
                                        .filter(batch -> !site.format().isMarker(batch))
                                        .toList(),
                                batches),
                        end));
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
        return view.tail().read(site.logs(), offset, maxBytes).thenCompose(read -> {
            List<StoredBatch> batches = read.stream()
                    .takeWhile(batch -> batch.end() <= view.stable())
                    .toList();
            long next = offset;
            for (StoredBatch batch : batches) {
                Invariant.check(batch.offset() <= next && next < batch.end(), "a read of a topic's tail has a gap");
                next = batch.end();
            }
            Invariant.check(next > offset, "a read of a topic's tail gave nothing");
            long end = next;
            return view.tail()
                    .committedAmong(site.logs(), site.format(), batches)
                    .thenApply(committed -> new Chunk(withStableEnd(committed, batches), end));
        });
    }

    /** Readers know that they have read everything by the last batch, so something stays in its place. */
    private List<StoredBatch> withStableEnd(List<StoredBatch> left, List<StoredBatch> read) {
        StoredBatch last = read.isEmpty() ? null : read.get(read.size() - 1);
        if (last == null
                || last.end() != view.stable()
                || (!left.isEmpty() && left.get(left.size() - 1).end() == last.end())) {
            return left;
        }
        return Stream.concat(
                        left.stream(),
                        Stream.of(
                                site.format().isMarker(last)
                                        ? last
                                        : site.format().empty(last.end() - 1)))
                .toList();
    }

    private CompletableFuture<Chunk> skipLossAt(long offset) {
        return view.endOfLoss(site.logs(), offset, this::isLoss).thenCompose(end -> rescue(offset, end));
    }

    /** For offsets whose records aren't where they should be. It may cover only the first of them. */
    private CompletableFuture<Chunk> rescue(long from, long to) {
        return otherCopies.between(from, to, this::asAppended).thenApply(chunk -> {
            if (!chunk.batches().isEmpty() && from < view.archive().cleaned().thinnedTo()) {
                hasTakenOlderCopies = true;
            }
            if (chunk.lost().reachBeyond(from)) {
                writeOff(from, chunk.lost().to());
            }
            return chunk;
        });
    }

    private CompletableFuture<Chunk> asAppended(long offset) {
        return tailFrom(offset, 1)
                .exceptionallyCompose(failure -> LostEntryException.isGoneForGood(failure)
                        ? view.endOfLoss(site.logs(), offset, LostEntryException::isGoneForGood)
                                .thenApply(end -> new Chunk(List.of(), end))
                        : CompletableFuture.failedFuture(failure));
    }

    private <T> CompletableFuture<T> ifLost(CompletableFuture<T> read, Supplier<CompletableFuture<T>> instead) {
        return read.exceptionallyCompose(
                failure -> isLoss(failure) ? instead.get() : CompletableFuture.failedFuture(failure));
    }

    private boolean isLoss(Throwable failure) {
        return LostEntryException.costsRecords(failure) || (mayHaveOldPointers && Expired.caused(failure));
    }

    private synchronized Gaps writeOff(long from, long to) {
        lost = lost.with(from, to);
        if (!isCompacted) {
            site.writtenOff(from, to);
        }
        return new Gaps(from, to);
    }
}
