package io.cleave.core.topic;

import io.cleave.core.Futures;
import io.cleave.core.archive.ArchiveReader;
import io.cleave.core.archive.Extent;
import io.cleave.core.log.LogReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Adds up the sizes of a partition's batches, from some offset back towards the start, until it has enough. It reads the tail's
 * batches, and takes an archive's sizes from its lists. It serves once.
 */
public final class BackwardMeasure {
    private static final int READ_BYTES = 256 << 10;
    private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

    /** The batches from this offset up to where the measuring began have so many bytes. */
    public record Result(long offset, long bytes) {}

    private final TopicView view;
    private final LogReader logs;
    private final Executor worker;
    private final long enoughBytes;
    private long start;
    private long offset;
    private long bytes;
    private long recordsPerStep = 1;

    /** @param from where a batch of the tail begins, or the tail ends */
    public BackwardMeasure(TopicView view, long from, long enoughBytes, LogReader logs, Executor worker) {
        this.view = view;
        this.logs = logs;
        this.worker = worker;
        this.enoughBytes = enoughBytes;
        offset = from;
    }

    /** Call it when all that the view leads to is durable. */
    public CompletableFuture<Result> run() {
        return DONE.thenComposeAsync(ready -> view.start(logs), worker)
                .thenComposeAsync(
                        found -> {
                            start = found;
                            long tailStart = view instanceof KeptView kept ? Math.max(start, kept.tailStart()) : start;
                            return Futures.repeatWhile(
                                    () -> wantsMore() && offset > tailStart,
                                    () -> stepBack(Math.max(tailStart, offset - recordsPerStep)),
                                    worker);
                        },
                        worker)
                .thenCompose(tail -> wantsMore()
                                && view instanceof KeptView kept
                                && kept.archive().root() != null
                        ? addUp(List.of(kept.archive().root()), 0, kept.archiveIn(logs))
                        : DONE)
                .thenApply(done -> new Result(offset, bytes));
    }

    private boolean wantsMore() {
        return bytes < enoughBytes && offset > start;
    }

    private CompletableFuture<Void> stepBack(long from) {
        List<Result> sizes = new ArrayList<>();
        long[] next = {from};
        long before = bytes;
        int readBytes = (int) Math.min(READ_BYTES, enoughBytes - bytes);
        return Futures.repeatWhile(
                        () -> next[0] < offset,
                        () -> view.read(logs, next[0], readBytes).thenAccept(batches -> {
                            sizes.addAll(sizesOf(batches));
                            next[0] = batches.get(batches.size() - 1).end();
                        }),
                        worker)
                .thenRun(() -> {
                    addUp(sizes);
                    recordsPerStep = bytes - before < READ_BYTES
                            ? 2 * Math.min(recordsPerStep, READ_BYTES)
                            : Math.max(1, recordsPerStep / 2);
                });
    }

    /** @param lowest no extent has an earlier offset */
    private CompletableFuture<Void> addUp(List<Extent> extents, long lowest, ArchiveReader<StoredBatch> archive) {
        Deque<Extent> left = new ArrayDeque<>(extents);
        return Futures.repeatWhile(
                () -> wantsMore() && !left.isEmpty() && left.getLast().end() > start,
                () -> {
                    Extent extent = left.removeLast();
                    long from = left.isEmpty() ? lowest : left.getLast().end();
                    if (extent.isGap() || (from >= start && extent.bytes() < enoughBytes - bytes)) {
                        bytes += extent.bytes();
                        offset = from;
                        return DONE;
                    }
                    return extent.level() == Extent.BLOCK
                            ? archive.batchesOf(extent, start).thenAccept(batches -> addUp(sizesOf(batches)))
                            : archive.partsOf(extent).thenComposeAsync(parts -> addUp(parts, from, archive), worker);
                },
                worker);
    }

    private void addUp(List<Result> batches) {
        for (int i = batches.size() - 1; i >= 0 && wantsMore(); i--) {
            if (batches.get(i).offset() < offset) {
                bytes += batches.get(i).bytes();
                offset = batches.get(i).offset();
            }
        }
    }

    private static List<Result> sizesOf(List<StoredBatch> batches) {
        return batches.stream()
                .map(batch -> new Result(batch.offset(), batch.batch().length))
                .toList();
    }
}
