package io.cleave.core.rewrite;

import io.cleave.core.Futures;
import io.cleave.core.archive.ArchiveReader;
import io.cleave.core.archive.Extent;
import io.cleave.core.topic.KeptView;
import io.cleave.core.topic.StoredBatch;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Takes one segment through a pass, and copies only the blocks that lose records. The others stay where they are, each as a segment
 * of its own, until a later rewrite gathers them again.
 */
final class SegmentThinner {
    private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

    private final ArchiveReader<StoredBatch> archive;
    private final ArchiveWriter writer;
    private final RewriteSite site;
    private final UnaryOperator<List<StoredBatch>> filter;

    /** Those since the last block that was copied. */
    private final Deque<Extent> unchanged = new ArrayDeque<>();

    private boolean hasCopied;

    SegmentThinner(KeptView view, ArchiveWriter writer, RewriteSite site, UnaryOperator<List<StoredBatch>> filter) {
        archive = view.archiveIn(site.logs());
        this.writer = writer;
        this.site = site;
        this.filter = filter;
    }

    /** @param isLast whether the tail follows it */
    CompletableFuture<Void> thin(Extent segment, long from, boolean isLast) {
        return archive.blocksFrom(List.of(segment), from, Long.MAX_VALUE)
                .thenComposeAsync(
                        blocks -> {
                            Queue<Extent> left = new ArrayDeque<>(blocks);
                            return Futures.repeatWhile(
                                    () -> !left.isEmpty(),
                                    () -> take(left.remove(), from, isLast && left.isEmpty()),
                                    site.worker());
                        },
                        site.worker())
                .thenCompose(read -> hasCopied ? keepUnchanged() : writer.keep(segment));
    }

    /** A scrap joins the copies next to it, or every pass would add one to the catalogue. */
    private CompletableFuture<Void> take(Extent block, long from, boolean isLast) {
        return archive.batchesOf(block, from)
                .thenComposeAsync(
                        batches -> {
                            List<StoredBatch> left = filter.apply(batches);
                            boolean joinsCopies = block.bytes() < site.limits().blockBytes() / 2
                                    && (isLast || (unchanged.isEmpty() && writer.wantsMore()));
                            if (!joinsCopies && areTheSame(left, batches)) {
                                unchanged.add(block);
                                return DONE;
                            }
                            hasCopied = true;
                            return keepUnchanged().thenCompose(kept -> writer.add(left));
                        },
                        site.worker());
    }

    private CompletableFuture<Void> keepUnchanged() {
        return Futures.repeatWhile(() -> !unchanged.isEmpty(), () -> writer.keep(unchanged.remove()), site.worker());
    }

    private static boolean areTheSame(List<StoredBatch> some, List<StoredBatch> others) {
        return some.size() == others.size()
                && IntStream.range(0, some.size())
                        .allMatch(i ->
                                Arrays.equals(some.get(i).batch(), others.get(i).batch()));
    }
}
