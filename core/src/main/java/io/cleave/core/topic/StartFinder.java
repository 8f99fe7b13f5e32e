package io.cleave.core.topic;

import io.cleave.core.log.Expired;
import io.cleave.core.log.RecordPosition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongFunction;

/**
 * Finds where a topic starts: just after its last expired batch. Each log loses its oldest entries in its own time, so
 * a topic that has moved may have older batches left beyond a gap. They don't count, or a reader that was sent back to
 * the start would meet the same gap for ever.
 *
 * <p>It walks the index from the right, and reads only the nodes that a log's first kept entry may cut through.
 */
final class StartFinder {
    private static final CompletableFuture<Long> NONE_EXPIRED = CompletableFuture.completedFuture(0L);

    private final LongFunction<CompletableFuture<Long>> firstKeptOf;
    private final long from;
    private final BiFunction<Pointer, Long, CompletableFuture<List<Pointer>>> childrenOf;

    /**
     * @param firstKeptOf by log id
     * @param from batches that end at or before this offset don't matter
     */
    StartFinder(
            LongFunction<CompletableFuture<Long>> firstKeptOf,
            long from,
            BiFunction<Pointer, Long, CompletableFuture<List<Pointer>>> childrenOf) {
        this.firstKeptOf = firstKeptOf;
        this.from = from;
        this.childrenOf = childrenOf;
    }

    /** Among the batches that the pointers lead to, which stop at {@code end}. Gives 0 if none has expired. */
    CompletableFuture<Long> find(List<Pointer> pointers, long end) {
        if (pointers.isEmpty() || end <= from) {
            return NONE_EXPIRED;
        }
        Pointer last = pointers.get(pointers.size() - 1);
        List<Pointer> before = pointers.subList(0, pointers.size() - 1);
        return firstKeptOf
                .apply(last.position().logId())
                .thenCompose(firstKept -> under(last, before, firstKept, end))
                .thenCompose(
                        start -> start > 0 ? CompletableFuture.completedFuture(start) : find(before, last.offset()));
    }

    private CompletableFuture<Long> under(Pointer pointer, List<Pointer> before, long firstKept, long end) {
        // An index node is never older than what it points to, so all of that was old enough to go with it.
        if (pointer.position().entry() < firstKept) {
            return CompletableFuture.completedFuture(end);
        }
        if (pointer.level() == 0 || (!pointer.mixed() && writtenFrom(pointer, before) >= firstKept)) {
            return NONE_EXPIRED;
        }
        return childrenOf
                .apply(pointer, end)
                .thenCompose(children -> find(children, end))
                .exceptionallyCompose(failure -> Expired.caused(failure)
                        ? CompletableFuture.completedFuture(end)
                        : CompletableFuture.failedFuture(failure));
    }

    /** All that a pointer leads to was written after its left neighbour. */
    private static long writtenFrom(Pointer pointer, List<Pointer> before) {
        RecordPosition neighbour =
                before.isEmpty() ? null : before.get(before.size() - 1).position();
        return neighbour != null && neighbour.logId() == pointer.position().logId() ? neighbour.entry() : 0;
    }
}
