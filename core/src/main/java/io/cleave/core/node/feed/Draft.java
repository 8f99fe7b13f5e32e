package io.cleave.core.node.feed;

import io.cleave.core.Futures;
import io.cleave.core.log.LogReader;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.protocol.Fed;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.BatchFormat;
import io.cleave.core.topic.BatchPass;
import io.cleave.core.topic.FeedBatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** The contents of an offer. Unless they are few and in hand, they are read and put together off the node's thread. */
@SuppressWarnings("ArrayRecordComponent")
record Draft(List<Stretch> stretches, List<Fed.Span> spans, int records, long maxTimestamp, byte[] batch) {
    static final Draft EMPTY = new Draft(List.of(), List.of(), 0, 0, new byte[0]);

    /** Of members' batches. Their records grow on the way, and should still fit into one batch of the feed. */
    static final int FULL_BYTES = 768 << 10;

    /** What one may come to, however small its members' compressed batches are. */
    static final int LARGEST_BYTES = BatchFormat.MAX_FILTERED_BYTES;

    /** It takes less time to copy so much than to wake another thread. */
    private static final int SMALL_BYTES = 8 << 10;

    /** One pass in log order reads all that aren't in hand. */
    static CompletableFuture<Draft> read(List<Stretch> stretches, NodeEnvironment environment) {
        LogReader logs = environment.logs();
        BatchFormat format = environment.batches();
        long wallMillis = environment.clock().wallMillis();
        List<Stretch> unread =
                stretches.stream().filter(stretch -> !stretch.isInHand()).toList();
        if (unread.isEmpty()) {
            boolean isSmall =
                    stretches.stream().mapToLong(Stretch::estimatedBytes).sum() <= SMALL_BYTES;
            return CompletableFuture.supplyAsync(
                    () -> of(stretches, format.newFeedBatch(), wallMillis),
                    isSmall ? Runnable::run : environment.background());
        }
        AtomicLong room = new AtomicLong(2L * FULL_BYTES);
        return CompletableFuture.completedFuture(unread)
                .thenComposeAsync(
                        all -> Futures.all(all, stretch -> stretch.locate(logs, room)), environment.background())
                .thenCompose(runs -> BatchPass.read(logs, runs, room.get()))
                .thenCompose(passed -> Futures.all(unread, stretch -> stretch.finishReading(logs, format)))
                .thenApplyAsync(done -> of(stretches, format.newFeedBatch(), wallMillis), environment.background());
    }

    private static Draft of(List<Stretch> stretches, FeedBatch batch, long wallMillis) {
        for (int i = 0; i < stretches.size() && stretches.get(i).copyInto(batch, wallMillis); ) {
            i++;
        }
        List<Fed.Span> spans = stretches.stream()
                .filter(Stretch::hasAdvanced)
                .map(Stretch::span)
                .toList();
        return new Draft(stretches, spans, batch.records(), batch.maxTimestamp(), batch.build());
    }

    Fed.Offer offerTo(PartitionRef feed, long lossVersion, long receiptedTo, long id, long confirms) {
        return new Fed.Offer(
                feed.hash(), feed.life(), lossVersion, receiptedTo, spans, records, maxTimestamp, batch, id, confirms);
    }
}
