package io.cleave.core.node.recovery;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.log.EntryHeader;
import io.cleave.core.log.LogReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Feeds a log's entries to a {@link Replay}, off the node's thread. */
record Replayer(LogReader logs, Executor background) {
    /** About what the busiest log writes between two reads of its follower. */
    private static final int MAX_FRESH_ENTRIES = 256;

    /** As {@link #advance}, for a replay that is usually only a moment behind. */
    CompletableFuture<Replay> keepUp(Replay sofar, long end) {
        long from = sofar.next();
        if (from == 0 || end <= from || end - from > MAX_FRESH_ENTRIES) {
            return advance(sofar, end);
        }
        return applyFrom(
                sofar, new ArrayDeque<>(logs.readFreshEntries(sofar.logId(), from, (int) (end - from))), from, end);
    }

    /**
     * Brings a replay up to {@code end}, before which all entries must be durable. If it has yet to reach the entry
     * where a replay may start by now, starting afresh from there is less work. If a read fails, the replay keeps what
     * was applied before it, and can be advanced again.
     */
    CompletableFuture<Replay> advance(Replay sofar, long end) {
        if (end <= sofar.next()) {
            return CompletableFuture.completedFuture(sofar);
        }
        return logs.readEntry(sofar.logId(), end - 1).thenCompose(last -> {
            long start = EntryHeader.read(new ByteReader(last)).replayFrom();
            if (start > sofar.next()) {
                sofar.clear();
            }
            long from = Math.max(start, sofar.next());
            Deque<CompletableFuture<byte[]>> reads = new ArrayDeque<>();
            readMore(sofar, reads, from, end);
            return applyFrom(sofar, reads, from, end);
        });
    }

    /** Applies entries as they arrive, while later ones are read. A hot log's whole replay may be only a few dozen. */
    private CompletableFuture<Replay> applyFrom(
            Replay replay, Deque<CompletableFuture<byte[]>> reads, long from, long end) {
        if (reads.isEmpty()) {
            return CompletableFuture.completedFuture(replay);
        }
        if (replay.window.isClosed()) {
            return CompletableFuture.failedFuture(new CancellationException());
        }
        return reads.element()
                .thenComposeAsync(
                        first -> {
                            long next = from;
                            while (!reads.isEmpty() && reads.element().isDone() && !replay.window.isClosed()) {
                                apply(replay, next++, reads.remove().join());
                                readMore(replay, reads, next, end);
                            }
                            return applyFrom(replay, reads, next, end);
                        },
                        background);
    }

    private static void apply(Replay replay, long entry, byte[] bytes) {
        try {
            replay.apply(entry, bytes);
        } catch (RuntimeException halfApplied) {
            replay.clear();
            throw halfApplied;
        }
    }

    /** {@code reads} are of the entries from {@code from} on. */
    private void readMore(Replay replay, Deque<CompletableFuture<byte[]>> reads, long from, long end) {
        while (reads.size() < replay.window.reads() && from + reads.size() < end) {
            reads.add(logs.readEntry(replay.logId(), from + reads.size()));
        }
    }
}
