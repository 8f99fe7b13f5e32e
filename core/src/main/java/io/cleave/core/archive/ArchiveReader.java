package io.cleave.core.archive;

import io.cleave.core.Futures;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.log.RecordPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads one partition's archive, from any of its extents down. */
public record ArchiveReader<B>(LogReader logs, ArchiveRecords records, ArchiveRecords.BatchFactory<B> factory) {
    /** What a directory or a part of the catalogue lists. */
    public CompletableFuture<List<Extent>> partsOf(Extent list) {
        return recordOf(list).thenApply(record -> records.partsIn(record, list));
    }

    public CompletableFuture<List<Extent>> segmentsOf(Extent root) {
        return root.isSegment()
                ? CompletableFuture.completedFuture(List.of(root))
                : partsOf(root).thenCompose(parts -> Futures.allJoined(parts, this::segmentsOf));
    }

    public CompletableFuture<List<B>> batchesOf(Extent block, long from) {
        return recordOf(block).thenApply(record -> records.batchesIn(record, block, from, factory));
    }

    /** The first block that reaches beyond the offset, and then those that fit into so many bytes. */
    public CompletableFuture<List<Extent>> blocksFrom(List<Extent> extents, long offset, long maxBytes) {
        List<Extent> needed = new ArrayList<>();
        long left = maxBytes;
        for (Extent extent : extents) {
            if (extent.end() <= offset) {
                continue;
            }
            if (!needed.isEmpty() && (extent.isGap() || left < (extent.level() == Extent.BLOCK ? extent.bytes() : 1))) {
                break;
            }
            // Nearly all of the first may lie before the offset.
            left -= needed.isEmpty() ? 0 : extent.bytes();
            needed.add(extent);
        }
        if (needed.stream().allMatch(extent -> extent.level() == Extent.BLOCK)) {
            return CompletableFuture.completedFuture(needed);
        }
        return Futures.allJoined(
                        needed,
                        extent -> extent.level() == Extent.BLOCK
                                ? CompletableFuture.completedFuture(List.of(extent))
                                : partsOf(extent))
                .thenCompose(parts -> blocksFrom(parts, offset, maxBytes));
    }

    /** The first block that reaches beyond the offset, and has a record that is stamped at or after that time. */
    public CompletableFuture<Optional<Extent>> firstBlockStamped(List<Extent> extents, long offset, long timestamp) {
        for (int i = 0; i < extents.size(); i++) {
            Extent extent = extents.get(i);
            if (extent.end() > offset && extent.maxTimestamp() >= timestamp) {
                List<Extent> later = extents.subList(i + 1, extents.size());
                return extent.level() == Extent.BLOCK
                        ? CompletableFuture.completedFuture(Optional.of(extent))
                        : partsOf(extent)
                                .thenCompose(parts -> firstBlockStamped(parts, offset, timestamp))
                                .thenCompose(found -> found.isPresent()
                                        ? CompletableFuture.completedFuture(found)
                                        : firstBlockStamped(later, offset, timestamp));
            }
        }
        return CompletableFuture.completedFuture(Optional.empty());
    }

    private CompletableFuture<byte[]> recordOf(Extent extent) {
        RecordPosition position = extent.position();
        return extent.isGap()
                ? CompletableFuture.failedFuture(new LostEntryException(position.logId(), position.entry()))
                : logs.readArchived(position, extent.expectedRecordBytes());
    }
}
