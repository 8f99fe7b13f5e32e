package io.cleave.core.node;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.log.EntryHeader;
import io.cleave.core.log.LogReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;

/** Feeds a log's entries to a {@link Replay}, off the node's thread. */
record Replayer(LogReader logs, Executor background) {
    /** Enough to keep several bookies at work, and to spend few round trips on a quiet log's many small entries. */
    private static final int ENTRIES_PER_READ = 128;

    /**
     * Brings a replay up to {@code end}, before which all entries must be durable. If it has yet to reach the entry
     * where a replay may start by now, a new one is less work, and is returned in its place.
     */
    CompletableFuture<Replay> advance(Replay sofar, long end) {
        if (end <= sofar.next()) {
            return CompletableFuture.completedFuture(sofar);
        }
        return logs.readEntry(sofar.logId(), end - 1).thenCompose(last -> {
            long start = EntryHeader.read(new ByteReader(last)).replayFrom();
            Replay replay = start <= sofar.next() ? sofar : new Replay(sofar.logId());
            long from = Math.max(start, sofar.next());
            return applyFrom(replay, from, end, startReading(replay, from, end));
        });
    }

    /** Reads the next entries while these are applied. */
    private CompletableFuture<Replay> applyFrom(
            Replay replay, long from, long end, List<CompletableFuture<byte[]>> entries) {
        if (entries.isEmpty()) {
            return CompletableFuture.completedFuture(replay);
        }
        long next = from + entries.size();
        return CompletableFuture.allOf(entries.toArray(CompletableFuture<?>[]::new))
                .thenComposeAsync(
                        done -> {
                            List<CompletableFuture<byte[]>> following = startReading(replay, next, end);
                            for (int i = 0; i < entries.size(); i++) {
                                replay.apply(from + i, entries.get(i).join());
                            }
                            return applyFrom(replay, next, end, following);
                        },
                        background);
    }

    private List<CompletableFuture<byte[]>> startReading(Replay replay, long from, long end) {
        return LongStream.range(from, Math.min(end, from + ENTRIES_PER_READ))
                .mapToObj(entry -> logs.readEntry(replay.logId(), entry))
                .toList();
    }
}
