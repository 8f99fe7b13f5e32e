package io.cleave.core.rewrite;

import io.cleave.core.archive.ArchiveReader;
import io.cleave.core.archive.Cleaned;
import io.cleave.core.archive.Extent;
import io.cleave.core.archive.Gaps;
import io.cleave.core.archive.Provenance;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.log.Remains;
import io.cleave.core.topic.BatchFormat;
import io.cleave.core.topic.KeptView;
import io.cleave.core.topic.StoredBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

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
     * Batches from that offset on, and the offsets before them of which no copy is left.
     *
     * @param original reads the batch that was appended at an offset, or finds where the loss of it ends
     */
    CompletableFuture<BatchSource.Chunk> between(
            long from, long to, LongFunction<CompletableFuture<BatchSource.Chunk>> original) {
        Cleaned cleaned = view.archive().cleaned();
        return site.logs().remainsOf(archive.records().hash(), view.life()).thenCompose(remains -> {
            long nextCopy = LongStream.concat(
                            remains.archived().stream()
                                    .mapToLong(each -> each.piece().from()),
                            LongStream.of(cleaned.purgedTo(), cleaned.thinnedTo()))
                    .filter(first -> first > from)
                    .reduce(to, Math::min);
            return fromBlocks(remains, from).thenCompose(found -> {
                if (!found.isEmpty()) {
                    // Only compaction can explain that a block lacks some of its offsets.
                    boolean isThinned = found.get(0).offset() <= cleaned.thinnedTo();
                    return CompletableFuture.completedFuture(within(found, from, to, isThinned));
                }
                // As it was appended, a record may be a value whose tombstone has been dropped since.
                return from < cleaned.purgedTo()
                        ? CompletableFuture.completedFuture(nothing(from, nextCopy))
                        : original.apply(from)
                                .thenApply(chunk -> chunk.batches().isEmpty()
                                        ? nothing(from, Math.min(chunk.end(), nextCopy))
                                        : within(chunk.batches(), from, to, false));
            });
        });
    }

    /** The newest come first, since they have the fewest records that others have replaced. */
    private CompletableFuture<List<StoredBatch>> fromBlocks(Remains remains, long from) {
        Cleaned cleaned = view.archive().cleaned();
        CompletableFuture<List<StoredBatch>> read = CompletableFuture.completedFuture(List.of());
        for (int i = remains.archived().size() - 1; i >= 0; i--) {
            Remains.Archived copy = remains.archived().get(i);
            Remains.Piece piece = copy.piece();
            Provenance provenance = new Provenance(piece.from(), copy.appliedTo(), copy.purgedTo());
            if (piece.from() <= from
                    && from < piece.to()
                    && (from >= cleaned.thinnedTo() || provenance.fits(cleaned, from))) {
                read = read.thenCompose(
                        found -> found.isEmpty() ? batchesOf(piece, from) : CompletableFuture.completedFuture(found));
            }
        }
        return read;
    }

    /** A thinned batch ends sooner than its older copies do, so one of those may reach over either offset. */
    private BatchSource.Chunk within(List<StoredBatch> found, long from, long to, boolean isThinned) {
        StoredBatch first = found.get(0);
        if (first.offset() < from && from > view.deletedBefore()) {
            return nothing(from, Math.min(to, first.end()));
        }
        List<StoredBatch> batches = new ArrayList<>();
        long end = to;
        for (StoredBatch batch : found) {
            if (batch.offset() >= to) {
                break;
            }
            try {
                batches.addAll(
                        batch.end() <= to
                                ? List.of(batch)
                                : site.format().filter(batch, record -> record.offset() < to));
                end = Math.min(to, batch.end());
            } catch (BatchFormat.GrowsTooLarge e) {
                if (batches.isEmpty()) {
                    return nothing(from, to);
                }
            }
        }
        long lostUntil = isThinned ? from : Math.min(to, first.offset());
        return new BatchSource.Chunk(batches, end, lostUntil > from ? new Gaps(from, lostUntil) : Gaps.NONE);
    }

    private static BatchSource.Chunk nothing(long from, long to) {
        return new BatchSource.Chunk(List.of(), to, new Gaps(from, to));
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
