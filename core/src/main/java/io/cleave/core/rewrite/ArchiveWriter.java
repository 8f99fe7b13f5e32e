package io.cleave.core.rewrite;

import io.cleave.core.Futures;
import io.cleave.core.Invariant;
import io.cleave.core.archive.ArchiveRecords;
import io.cleave.core.archive.Extent;
import io.cleave.core.archive.Provenance;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.log.RecordKind;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.table.PackTiers;
import io.cleave.core.topic.StoredBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** Packs batches into blocks and blocks into segments, and lists the segments. Its caller awaits each call before the next. */
final class ArchiveWriter {
    private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

    private final ArchiveRecords records;
    private final RewriteSite site;
    private final LongFunction<Optional<Provenance>> provenances;
    private final List<Extent> segments = new ArrayList<>();
    private final List<CompletableFuture<Extent>> blocks = new ArrayList<>();
    private int tier = PackTiers.NONE;
    private ByteWriter block;
    private int blockBatches;
    private long blockFrom;
    private long blockBytes;
    private long blockTimestamp = Long.MIN_VALUE;
    private long segmentBytes;
    private long bytesAdded;
    private long end;

    /** @param provenances by the offset after the records that come before a block, what that is to say of itself */
    ArchiveWriter(ArchiveRecords records, RewriteSite site, LongFunction<Optional<Provenance>> provenances) {
        this.provenances = provenances;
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

    /** Where the next batches go. A segment lies in one log. */
    CompletableFuture<Void> useTier(int next) {
        return next == tier ? DONE : closeSegment().thenRun(() -> tier = next);
    }

    /** Lists a segment that stays where it is. */
    CompletableFuture<Void> keep(Extent segment) {
        return closeSegment().thenRun(() -> {
            segments.add(segment);
            end = segment.end();
        });
    }

    /** It completes when the blocks that the batches have filled are in the log. */
    CompletableFuture<Void> add(List<StoredBatch> batches) {
        Queue<StoredBatch> left = new ArrayDeque<>(batches);
        return Futures.repeatWhile(() -> !fillSegment(left), this::closeSegment, site.worker())
                .thenCompose(
                        filled -> blocks.isEmpty() ? DONE : CompletableFuture.allOf(blocks.get(blocks.size() - 1)));
    }

    CompletableFuture<Void> closeSegment() {
        if (blockBatches == 0) {
            return DONE;
        }
        closeBlock();
        return Futures.all(blocks, written -> written)
                .thenCompose(all -> list(all, Extent.DIRECTORY))
                .thenAccept(segment -> {
                    segments.add(segment);
                    blocks.clear();
                    segmentBytes = 0;
                });
    }

    /** Writes a catalogue of the segments if there are several, and gives the archive's root. */
    CompletableFuture<Extent> rootOver(List<Extent> all, int catalogueTier) {
        return rootOver(all, Extent.DIRECTORY + 1, catalogueTier);
    }

    private CompletableFuture<Extent> rootOver(List<Extent> parts, int level, int catalogueTier) {
        if (parts.size() == 1) {
            return CompletableFuture.completedFuture(parts.get(0));
        }
        int fanout = site.limits().catalogueFanout();
        List<List<Extent>> groups = IntStream.iterate(0, first -> first < parts.size(), first -> first + fanout)
                .mapToObj(first -> parts.subList(first, Math.min(parts.size(), first + fanout)))
                .toList();
        return Futures.all(groups, group -> writeList(group, level, catalogueTier))
                .thenCompose(lists -> rootOver(lists, level + 1, catalogueTier));
    }

    /** Says whether all of them went in. */
    private boolean fillSegment(Queue<StoredBatch> batches) {
        while (!batches.isEmpty() && segmentBytes < site.limits().segmentBytes()) {
            StoredBatch batch = batches.remove();
            Invariant.check(batch.offset() >= end, "a rewrite's batches are out of order");
            if (blockBatches > 0
                    && blockBytes + batch.batch().length > site.limits().blockBytes()) {
                closeBlock();
            }
            blockFrom = blockBatches == 0 ? end : blockFrom;
            ArchiveRecords.addBatch(block, batch.offset(), batch.records(), batch.batch());
            blockBatches++;
            blockBytes += batch.batch().length;
            segmentBytes += batch.batch().length;
            bytesAdded += batch.batch().length;
            blockTimestamp = Math.max(blockTimestamp, site.format().maxTimestamp(batch));
            end = batch.end();
        }
        return batches.isEmpty();
    }

    private void closeBlock() {
        long blockEnd = end;
        long timestamp = blockTimestamp;
        long bytes = blockBytes;
        provenances.apply(blockFrom).ifPresent(its -> ArchiveRecords.addProvenance(block, its));
        CompletableFuture<RecordPosition> written = tier == PackTiers.NONE
                ? site.write(tier, RecordKind.BLOCK, ArchiveRecords.finish(block))
                : site.write(tier, RecordKind.PACKED_BLOCK, records.finishPacked(block));
        blocks.add(written.thenApply(
                position -> new Extent(Extent.BLOCK, position, position.entry(), blockEnd, timestamp, bytes)));
        block = records.begin();
        blockBatches = 0;
        blockBytes = 0;
        blockTimestamp = Long.MIN_VALUE;
    }

    private CompletableFuture<Extent> list(List<Extent> parts, int level) {
        return parts.size() == 1 ? CompletableFuture.completedFuture(parts.get(0)) : writeList(parts, level, tier);
    }

    private CompletableFuture<Extent> writeList(List<Extent> parts, int level, int inTier) {
        return site.write(inTier, RecordKind.EXTENTS, records.listOf(parts))
                .thenApply(position -> Extent.over(parts, level, position));
    }
}
