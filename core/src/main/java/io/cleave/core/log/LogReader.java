package io.cleave.core.log;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Reads any incarnation's log. Futures may complete on any thread, and fail if no copy can be reached in time. */
public interface LogReader {
    /** A whole entry, which the caller knows to be durable. */
    CompletableFuture<byte[]> readEntry(long logId, long entry);

    /** As {@link #readEntry}, for a run of entries that are small, or have become durable within the last moments. */
    default List<CompletableFuture<byte[]>> readEntries(long logId, long first, int count) {
        return LongStream.range(first, first + count)
                .mapToObj(entry -> readEntry(logId, entry))
                .toList();
    }

    /** The bytes that follow, and are counted by, the big-endian 32-bit length at {@code position} in an entry. */
    CompletableFuture<byte[]> readRecord(long logId, long entry, int position);

    /** As {@link #readRecord}, for part of an archive. An object store can then be asked for about the right number of bytes. */
    default CompletableFuture<byte[]> readArchived(RecordPosition position, int expectedBytes) {
        return readRecord(position.logId(), position.entry(), position.at());
    }

    /** As {@link #readRecord}, for a node of a topic's index, which is likely to be asked for again. */
    default CompletableFuture<byte[]> readIndexNode(RecordPosition position) {
        return readRecord(position.logId(), position.entry(), position.at());
    }

    /**
     * Gives many records to a sink, without keeping them. It completes after the sink's last call, and fails only if the sink
     * throws.
     */
    default CompletableFuture<Void> readRecords(RecordRequest request, RecordSink sink) {
        return SingleReads.deliver(
                position -> readRecord(position.logId(), position.entry(), position.at()),
                request.positions().subList(0, request.wanted()),
                sink);
    }

    /** The first entry that hasn't expired, as of a moment ago. Reading an earlier one fails with {@link Expired}. */
    CompletableFuture<Long> firstKept(long logId);

    /**
     * For a partition that has lost a part of its index or its archive. Asking begins a search, which reads whole logs. Until that
     * has ended, this fails at once.
     */
    default CompletableFuture<Remains> remainsOf(long hash, long life) {
        return CompletableFuture.completedFuture(Remains.NONE);
    }

    /** It fails while that can't be told yet. */
    default CompletableFuture<SoundEntries> soundEntries(long logId) {
        return CompletableFuture.completedFuture(SoundEntries.ALL);
    }

    /** As {@link #firstKept}, and also past what had expired before a restore listed it again. */
    default CompletableFuture<Long> firstLeft(long logId) {
        return firstKept(logId);
    }
}
