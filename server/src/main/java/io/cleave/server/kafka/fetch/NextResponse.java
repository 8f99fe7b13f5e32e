package io.cleave.server.kafka.fetch;

import io.cleave.common.SystemClock;
import io.cleave.core.ring.PartitionRef;
import io.cleave.server.kafka.memory.MemoryPool;
import io.netty.buffer.ByteBufAllocator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Records that are read before their fetch has come. They are only a cache: that fetch looks at its topics like any other, and
 * takes those records that it would have read itself. It belongs to the connection's thread.
 */
final class NextResponse implements AutoCloseable {
    private final Map<PartitionRef, PollResult> guesses = new HashMap<>();
    private final FetchedBytes fetched = new FetchedBytes(ByteBufAllocator.DEFAULT);
    private final MemoryPool pool;
    private final RecordReader reader;
    private final CompletableFuture<Void> read;
    private int reservedBytes;

    /** @param reservedBytes taken from the pool already */
    NextResponse(FetchApi api, List<PollResult> expected, MemoryPool pool, int reservedBytes) {
        this.pool = pool;
        this.reservedBytes = reservedBytes;
        expected.forEach(guess -> guesses.put(guess.cursor().partition(), guess));
        reader = new RecordReader(api.logs(), SystemClock.INSTANCE, api.aheadThreads(), fetched, reservedBytes);
        read = reader.readElsewhere(expected);
    }

    CompletableFuture<Void> read() {
        return read;
    }

    /** Tells it that a fetch has come. False if that isn't worth waiting for it, as after a seek. */
    boolean awaitFor(List<PollResult> backlogs) {
        reader.isAwaited();
        return backlogs.stream()
                .anyMatch(topic -> topic.beginsLike(guesses.get(topic.cursor().partition())));
    }

    /** Once it has been {@link #read}. It gives nothing if anything failed. Returns whether most of it was wanted. */
    boolean giveTo(List<PollResult> backlogs, int maxBytes) {
        int bytes = PollResult.bytesOf(guesses.values());
        if (read.isCompletedExceptionally()
                || bytes > maxBytes
                || !guesses.values().stream().allMatch(PollResult::hasBacklog)) {
            return false;
        }
        List<PollResult> takers = backlogs.stream()
                .filter(topic -> topic.isAnsweredBy(guesses.get(topic.cursor().partition())))
                .toList();
        long wanted = takers.stream().mapToInt(topic -> guessFor(topic).bytes()).sum();
        if (wanted > 0) {
            takers.forEach(topic -> topic.adopt(guessFor(topic)));
        }
        return 2 * wanted > bytes;
    }

    /** This also stops a read that is under way. */
    @Override
    public void close() {
        fetched.close();
        pool.giveBack(reservedBytes);
        reservedBytes = 0;
    }

    private PollResult guessFor(PollResult topic) {
        return Objects.requireNonNull(guesses.get(topic.cursor().partition()));
    }
}
