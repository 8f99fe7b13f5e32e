package io.cleave.core.node;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.log.EntryHeader;
import io.cleave.core.table.Incarnation;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Closes and replays evicted incarnations' logs, off the node's thread, and once for all the partitions that need one.
 */
final class Archives {
    private static final int ENTRIES_PER_READ = 48;
    private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();

    private final Surroundings world;
    private final Map<Incarnation, Replay> replayed = new HashMap<>();
    private final Set<Incarnation> reading = new HashSet<>();
    private long retryAtNanos;
    private String lastFailure = "";

    Archives(Surroundings world) {
        this.world = world;
        retryAtNanos = world.clock().nanos();
    }

    /** Null until the log has been read, which asking sets in motion. The table must have evicted its writer. */
    @Nullable
    Replay replayOf(Incarnation writer) {
        Replay replay = replayed.get(writer);
        if (replay == null && world.clock().nanos() >= retryAtNanos && reading.add(writer)) {
            long startNanos = world.clock().nanos();
            read(writer.logId())
                    .whenCompleteAsync(
                            (result, failure) -> finished(writer, result, failure, startNanos), world.mailbox());
        }
        return replay;
    }

    void release() {
        replayed.clear();
    }

    private void finished(Incarnation writer, @Nullable Replay replay, @Nullable Throwable failure, long startNanos) {
        reading.remove(writer);
        if (replay != null) {
            replayed.put(writer, replay);
            world.events()
                    .accept("replayed the log of " + writer + " in "
                            + (world.clock().nanos() - startNanos) / 1_000_000 + " ms");
            return;
        }
        retryAtNanos = world.clock().nanos() + RETRY_NANOS;
        String reason = "waiting to read the log of " + writer + ": " + failure;
        if (!reason.equals(lastFailure)) {
            lastFailure = reason;
            world.events().accept(reason);
        }
    }

    private CompletableFuture<Replay> read(long logId) {
        Replay replay = new Replay(logId);
        return world.logs().close(logId).thenCompose(end -> {
            if (end == 0) {
                return CompletableFuture.completedFuture(replay);
            }
            return world.logs().readEntry(logId, end - 1).thenCompose(last -> {
                long from = EntryHeader.read(new ByteReader(last)).replayFrom();
                return applyFrom(replay, logId, from, end, startReading(logId, from, end));
            });
        });
    }

    /** Reads the next entries while these are applied. */
    private CompletableFuture<Replay> applyFrom(
            Replay replay, long logId, long from, long end, List<CompletableFuture<byte[]>> entries) {
        if (entries.isEmpty()) {
            return CompletableFuture.completedFuture(replay);
        }
        long next = from + entries.size();
        return CompletableFuture.allOf(entries.toArray(CompletableFuture<?>[]::new))
                .thenComposeAsync(
                        done -> {
                            List<CompletableFuture<byte[]>> following = startReading(logId, next, end);
                            for (int i = 0; i < entries.size(); i++) {
                                replay.apply(from + i, entries.get(i).join());
                            }
                            return applyFrom(replay, logId, next, end, following);
                        },
                        world.background());
    }

    private List<CompletableFuture<byte[]>> startReading(long logId, long from, long end) {
        return LongStream.range(from, Math.min(end, from + ENTRIES_PER_READ))
                .mapToObj(entry -> world.logs().readEntry(logId, entry))
                .toList();
    }
}
