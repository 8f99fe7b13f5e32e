package io.cleave.server.kafka.fetch;

import io.cleave.core.Futures;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.RecordRequest;
import io.cleave.core.log.RecordSink;
import io.cleave.core.topic.BatchPlace;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tells the log which batches one reader will want over its next few fetches, so that the disk is never waited for. Thread-safe. */
final class DiskLookahead {
    private static final int RESPONSES = 8;
    private static final int MOST_BYTES = 16 << 20;

    /** A response with more batches takes far longer to gather than to get from the disk, and finding them twice would add to that. */
    private static final int MOST_BATCHES_IN_A_RESPONSE = 1024;

    private final LogReader logs;
    private CompletableFuture<?> last = CompletableFuture.completedFuture(null);
    private long bytesUntilDue;

    DiskLookahead(LogReader logs) {
        this.logs = logs;
    }

    /** @param read the topics of the latest response that was read */
    synchronized void goBeyond(List<PollResult> read) {
        int bytes = PollResult.bytesOf(read);
        int batches = read.stream().mapToInt(PollResult::batches).sum();
        bytesUntilDue -= bytes;
        if (bytesUntilDue > 0
                || batches == 0
                || Math.max(batches, read.size()) > MOST_BATCHES_IN_A_RESPONSE
                || !last.isDone()) {
            return;
        }
        long aheadBytes = Math.min(MOST_BYTES, (long) RESPONSES * bytes);
        bytesUntilDue = aheadBytes / 4;
        List<PollResult> rest = PollResult.restOf(read);
        double fraction =
                aheadBytes / rest.stream().mapToDouble(PollResult::bytesBehind).sum();
        int mostBatches = 1 + RESPONSES * MOST_BATCHES_IN_A_RESPONSE / Math.max(1, rest.size());
        last = Futures.allJoined(
                        rest, topic -> topic.locate(logs, (long) Math.ceil(fraction * topic.backlog()), mostBatches))
                .thenCompose(places -> logs.readRecords(
                        new RecordRequest(
                                places.stream()
                                        .map(BatchPlace::position)
                                        .sorted()
                                        .toList(),
                                0,
                                bytes / batches),
                        RecordSink.NOBODY));
    }
}
