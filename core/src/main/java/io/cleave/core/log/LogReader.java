package io.cleave.core.log;

import java.util.concurrent.CompletableFuture;

/** Reads any incarnation's log. Futures may complete on any thread, and fail if no copy can be reached in time. */
public interface LogReader {
    /** A whole entry, which the caller knows to be durable. */
    CompletableFuture<byte[]> readEntry(long logId, long entry);

    /** The bytes that follow, and are counted by, the big-endian 32-bit length at {@code position} in an entry. */
    CompletableFuture<byte[]> readRecord(long logId, long entry, int position);

    /** The first entry that hasn't expired, as of a moment ago. Reading an earlier one fails with {@link Expired}. */
    CompletableFuture<Long> firstKept(long logId);
}
