package io.cleave.core.rewrite;

import io.cleave.core.archive.ArchiveReader;
import io.cleave.core.archive.Extent;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.log.Remains;
import io.cleave.core.topic.KeptView;
import io.cleave.core.topic.StoredBatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Looks for other copies of records that a rewrite can't read where they should be. The blocks of an archive outlive a lost
 * directory or catalogue. Earlier blocks, and the batches as they were appended, last until their entries expire.
 */
final class OtherCopies {
    private final KeptView view;
    private final RewriteSite site;
    private final ArchiveReader<StoredBatch> archive;

    OtherCopies(KeptView view, RewriteSite site) {
        this.view = view;
        this.site = site;
        archive = view.archiveIn(site.logs());
    }

    /**
     * Batches from that offset on, or else none and the offset up to which there are none.
     *
     * @param original reads the batch that was appended at an offset, or finds where the loss of it ends
     */
    CompletableFuture<BatchSource.Chunk> between(
            long from, long to, LongFunction<CompletableFuture<BatchSource.Chunk>> original) {
        long thinnedTo = view.archive().cleaned().thinnedTo();
        if (from < thinnedTo) {
            // Another copy may have a value whose tombstone compaction has removed since.
            return CompletableFuture.completedFuture(new BatchSource.Chunk(List.of(), Math.min(to, thinnedTo)));
        }
        return site.logs().remainsOf(archive.records().hash(), view.life()).thenCompose(remains -> {
            long nextBlock = remains.archived().stream()
                    .mapToLong(Remains.Piece::from)
                    .filter(first -> first > from)
                    .reduce(to, Math::min);
            CompletableFuture<List<StoredBatch>> read = CompletableFuture.completedFuture(List.of());
            for (Remains.Piece piece : remains.archived()) {
                if (piece.from() <= from && from < piece.to()) {
                    read = read.thenCompose(found ->
                            found.isEmpty() ? batchesOf(piece, from) : CompletableFuture.completedFuture(found));
                }
            }
            return read.thenCompose(found -> found.isEmpty()
                    ? original.apply(from)
                            .thenApply(chunk -> within(chunk.batches(), to, Math.min(chunk.end(), nextBlock)))
                    : CompletableFuture.completedFuture(within(found, to, nextBlock)));
        });
    }

    private static BatchSource.Chunk within(List<StoredBatch> found, long to, long endIfNone) {
        List<StoredBatch> batches =
                found.stream().takeWhile(batch -> batch.end() <= to).toList();
        return new BatchSource.Chunk(
                batches,
                batches.isEmpty() ? endIfNone : batches.get(batches.size() - 1).end());
    }

    private CompletableFuture<List<StoredBatch>> batchesOf(Remains.Piece piece, long from) {
        Extent extent =
                new Extent(piece.level(), piece.position(), piece.position().entry(), piece.to(), 0, 0);
        return archive.blocksFrom(List.of(extent), from, 0)
                .thenCompose(blocks -> archive.batchesOf(blocks.get(0), from))
                .exceptionallyCompose(failure -> LostEntryException.isGoneForGood(failure)
                        ? CompletableFuture.completedFuture(List.of())
                        : CompletableFuture.failedFuture(failure));
    }
}
