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

    /** Entries that are smaller on average cost more to ask for than to send, so they are asked for in runs. */
    private static final int SMALL_ENTRY_BYTES = 16 << 10;

    private static final int RUNS_AT_ONCE = 3;

    /** As {@link #advance}, for a replay that is usually only a moment behind. */
    CompletableFuture<Replay> keepUp(Replay sofar, long end) {
        long from = sofar.next();
        if (!isFresh(sofar, end)) {
            return advance(sofar, end);
        }
        return applyFrom(sofar, new ArrayDeque<>(logs.readEntries(sofar.logId(), from, (int) (end - from))), from, end);
    }

    /** As {@link #advance}, and a round trip quicker if little is left. What can't be read may lie before a later checkpoint. */
    CompletableFuture<Replay> finish(Replay sofar, long end) {
        return isFresh(sofar, end)
                ? keepUp(sofar, end).exceptionallyCompose(failure -> advance(sofar, end))
                : advance(sofar, end);
    }

    private static boolean isFresh(Replay sofar, long end) {
        return sofar.next() > 0 && end > sofar.next() && end - sofar.next() <= MAX_FRESH_ENTRIES;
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
        if (replay.window.mustStop()) {
            return CompletableFuture.failedFuture(new CancellationException());
        }
        return reads.element()
                .thenComposeAsync(
                        first -> {
                            long next = from;
                            while (!reads.isEmpty() && reads.element().isDone() && !replay.window.mustStop()) {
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
            replay.window.hasRead(bytes.length);
        } catch (RuntimeException halfApplied) {
            replay.clear();
            throw halfApplied;
        }
    }

    /** {@code reads} are of the entries from {@code from} on. */
    private void readMore(Replay replay, Deque<CompletableFuture<byte[]>> reads, long from, long end) {
        int window = replay.window.reads();
        boolean inRuns = replay.window.recentEntryBytes() < SMALL_ENTRY_BYTES;
        while (reads.size() <= (inRuns ? (RUNS_AT_ONCE - 1) * window : window - 1) && from + reads.size() < end) {
            long next = from + reads.size();
            if (inRuns) {
                reads.addAll(logs.readEntries(replay.logId(), next, (int) Math.min(window, end - next)));
            } else {
                reads.add(logs.readEntry(replay.logId(), next));
            }
        }
    }
}
