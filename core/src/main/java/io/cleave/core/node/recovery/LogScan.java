package io.cleave.core.node.recovery;

import io.cleave.core.Futures;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.LostEntryException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/** Reads what is left of a log. It passes over entries that are gone for good, and fails at one that is only out of reach. */
record LogScan(LogReader logs, long logId, Executor background) {
    private static final int READS_AT_ONCE = 32;

    /** It is called in the background, for one entry at a time, and returns whether to go on. */
    interface Visitor {
        /** @param bytes empty if the entry is lost or has expired */
        boolean visit(long entry, Optional<byte[]> bytes);
    }

    CompletableFuture<Void> forwards(long from, long to, Visitor visitor) {
        return scan(to - from, step -> from + step, visitor);
    }

    CompletableFuture<Void> backwards(long from, long to, Visitor visitor) {
        return scan(to - from, step -> to - 1 - step, visitor);
    }

    private CompletableFuture<Void> scan(long steps, LongUnaryOperator entryAt, Visitor visitor) {
        long[] taken = {0};
        return Futures.repeatWhile(
                () -> taken[0] < steps,
                () -> {
                    List<Long> entries = LongStream.range(taken[0], steps)
                            .limit(READS_AT_ONCE)
                            .map(entryAt)
                            .boxed()
                            .toList();
                    return Futures.all(entries, this::read)
                            .thenAcceptAsync(
                                    read -> {
                                        for (int i = 0; i < read.size() && taken[0] < steps; i++) {
                                            taken[0] =
                                                    visitor.visit(entries.get(i), read.get(i)) ? taken[0] + 1 : steps;
                                        }
                                    },
                                    background);
                },
                background);
    }

    private CompletableFuture<Optional<byte[]>> read(long entry) {
        return logs.readEntry(logId, entry)
                .thenApply(Optional::of)
                .exceptionallyCompose(failure -> LostEntryException.isGoneForGood(failure)
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
    }
}
