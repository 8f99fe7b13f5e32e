package io.cleave.core.sim;

import io.cleave.core.log.Expired;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.LostEntryException;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * Reads the {@link FakeLogs} for a check, in no time and without faults.
 *
 * @param starts by log id, the first entry that hasn't expired
 */
record InstantReads(FakeLogs logs, LongUnaryOperator starts) implements LogReader {
    @Override
    public CompletableFuture<Long> firstKept(long logId) {
        return CompletableFuture.completedFuture(starts.applyAsLong(logId));
    }

    @Override
    public CompletableFuture<byte[]> readEntry(long logId, long entry) {
        return unlessGone(logId, entry, () -> logs.durableEntry(logId, entry));
    }

    @Override
    public CompletableFuture<byte[]> readRecord(long logId, long entry, int position) {
        return unlessGone(logId, entry, () -> logs.record(logId, entry, position));
    }

    private CompletableFuture<byte[]> unlessGone(long logId, long entry, Supplier<byte[]> read) {
        if (entry >= logs.endOfPacks(logId)) {
            return CompletableFuture.failedFuture(new LostEntryException(logId, entry));
        }
        byte[] bytes = read.get();
        return entry < starts.applyAsLong(logId)
                ? CompletableFuture.failedFuture(new Expired(logId, entry))
                : CompletableFuture.completedFuture(bytes);
    }
}
