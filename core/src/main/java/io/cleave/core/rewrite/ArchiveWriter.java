package io.cleave.core.rewrite;

import io.cleave.core.Futures;
import io.cleave.core.Invariant;
import io.cleave.core.archive.ArchiveRecords;
import io.cleave.core.archive.Extent;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.log.RecordKind;
import io.cleave.core.topic.StoredBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
/** Packs batches into blocks and blocks into segments, and lists the segments. Its caller awaits each call before the next. */
final class ArchiveWriter {
    private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

    private final ArchiveRecords records;
    private final RewriteSite site;
    private final List<Extent> segments = new ArrayList<>();
    private final List<Extent> blocks = new ArrayList<>();
    private ByteWriter block;
    private long blockBytes;
    private long blockTimestamp = Long.MIN_VALUE;
    private long segmentBytes;
    private long bytesAdded;
    private long end;

    ArchiveWriter(ArchiveRecords records, RewriteSite site) {
        this.records = records;
        this.site = site;
        block = records.begin();
    }

    /** Those that are closed, in order. */
    List<Extent> segments() {
        return List.copyOf(segments);
    }

    /** The offset after the last record that it has. */
    long end() {
        return end;
    }

    long bytesAdded() {
        return bytesAdded;
    }

    /** Whether it has begun a segment that is still small. */
    boolean wantsMore() {
        return segmentBytes > 0 && segmentBytes < site.limits().smallSegmentBytes();
    }

    /** Lists a segment that stays where it is. */
    CompletableFuture<Void> keep(Extent segment) {
        return closeSegment().thenRun(() -> {
            segments.add(segment);
            end = segment.end();
        });
    }

    CompletableFuture<Void> add(List<StoredBatch> batches) {
        Queue<StoredBatch> left = new ArrayDeque<>(batches);
        return Futures.repeatWhile(() -> !fillBlock(left), () -> segmentBytes >= site.limits().segmentBytes() ? closeSegment() : closeBlock(), site.worker());
    }

    CompletableFuture<Void> closeSegment() {
        return segmentBytes == 0 ? DONE : closeBlock().thenCompose(closed -> list(blocks, Extent.DIRECTORY)).thenAccept(segment -> {
            segments.add(segment);
            blocks.clear();
            segmentBytes = 0;
        });
    }

    /** Writes a catalogue of the segments if there are several, and gives the archive's root. */
    CompletableFuture<Extent> rootOver(List<Extent> all) {
        return rootOver(all, Extent.DIRECTORY + 1);
    }

    private CompletableFuture<Extent> rootOver(List<Extent> parts, int level) {
        if (parts.size() == 1) {
            return CompletableFuture.completedFuture(parts.get(0));
        }
        int fanout = site.limits().catalogueFanout();
        List<List<Extent>> groups = IntStream.iterate(0, first -> first < parts.size(), first -> first + fanout)
                .mapToObj(first -> parts.subList(first, Math.min(parts.size(), first + fanout)))
                .toList();
        return Futures.all(groups, group -> writeList(group, level)).thenCompose(lists -> rootOver(lists, level + 1));
    }

    /** Says whether all of them went in. */
    private boolean fillBlock(Queue<StoredBatch> batches) {
        while (!batches.isEmpty() && (blockBytes == 0 || blockBytes + batches.element().batch().length <= site.limits().blockBytes())) {
            StoredBatch batch = batches.remove();
            Invariant.check(batch.offset() >= end, "a rewrite's batches are out of order");
            ArchiveRecords.addBatch(block, batch.offset(), batch.records(), batch.batch());
            blockBytes += batch.batch().length;
            segmentBytes += batch.batch().length;
            bytesAdded += batch.batch().length;
            blockTimestamp = Math.max(blockTimestamp, site.format().maxTimestamp(batch));
            end = batch.end();
        }
        return batches.isEmpty();
    }

    private CompletableFuture<Void> closeBlock() {
        return blockBytes == 0 ? DONE : site.write(RecordKind.BLOCK, ArchiveRecords.finish(block)).thenAccept(position -> {
            blocks.add(new Extent(Extent.BLOCK, position, position.entry(), end, blockTimestamp, blockBytes));
            block = records.begin();
            blockBytes = 0;
            blockTimestamp = Long.MIN_VALUE;
        });
    }

    private CompletableFuture<Extent> list(List<Extent> parts, int level) {
        return parts.size() == 1 ? CompletableFuture.completedFuture(parts.get(0)) : writeList(parts, level);
    }

    private CompletableFuture<Extent> writeList(List<Extent> parts, int level) {
        return site.write(RecordKind.EXTENTS, records.listOf(parts)).thenApply(position -> Extent.over(parts, level, position));
    }
}
