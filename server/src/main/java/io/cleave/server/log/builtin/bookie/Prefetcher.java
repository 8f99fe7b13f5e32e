package io.cleave.server.log.builtin.bookie;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cleave.server.log.builtin.disk.EntrySpan;
import io.cleave.server.log.builtin.disk.EntryStore;
import io.cleave.server.log.builtin.disk.FileLocation;
import io.cleave.server.log.builtin.pace.ReadPace;
import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings entries from the disk into the {@link EntryCache}, several requests at a time and at the {@link ReadPace}. It promises
 * nothing: an entry that is damaged or can't be read just doesn't appear, and the {@link RecordCutter} finds out why.
 */
final class Prefetcher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Prefetcher.class);

    /** Orders the queue, so that what one reader waits for passes what others read ahead. */
    private static final int NANOS_PER_BYTE_AHEAD = 16;

    /** A load may be in the queue several times, and is done at its first turn. */
    private record Turn(long dueAtNanos, Runnable load) implements Runnable, Comparable<Turn> {
        @Override
        public void run() {
            load.run();
        }

        @Override
        public int compareTo(Turn other) {
            return Long.signum(dueAtNanos - other.dueAtNanos);
        }
    }

    private final class Load implements Runnable {
        final CompletableFuture<Void> ended = new CompletableFuture<>();
        final AtomicBoolean begun = new AtomicBoolean();
        final AtomicBoolean hastened = new AtomicBoolean();
        final EntrySpan span;

        Load(EntrySpan span) {
            this.span = span;
        }

        @Override
        public void run() {
            if (begun.getAndSet(true)) {
                return;
            }
            try {
                read(span);
            } finally {
                span.places().forEach(place -> loading.remove(keyOf(place), this));
                ended.complete(null);
            }
        }
    }

    private final EntryStore store;
    private final RecordCutter cutter;
    private final EntryCache cache;
    private final ReadPace pace;
    private final ThreadPoolExecutor threads;
    private final Map<EntryKey, Load> loading = new ConcurrentHashMap<>();

    Prefetcher(EntryStore store, RecordCutter cutter, EntryCache cache, int requestsAtOnce) {
        this.store = store;
        this.cutter = cutter;
        this.cache = cache;
        pace = new ReadPace(store.syncLatency(), System.nanoTime());
        threads = new ThreadPoolExecutor(
                requestsAtOnce,
                requestsAtOnce,
                1,
                TimeUnit.MINUTES,
                new PriorityBlockingQueue<>(),
                new DefaultThreadFactory("bookie-prefetch", true),
                new ThreadPoolExecutor.DiscardPolicy());
        threads.allowCoreThreadTimeOut(true);
    }

    /** @param aheadBytes how much its reader has to get through first */
    void load(EntrySpan span, long aheadBytes) {
        Load load = new Load(span);
        span.places().forEach(place -> loading.put(keyOf(place), load));
        threads.execute(new Turn(System.nanoTime() + aheadBytes * NANOS_PER_BYTE_AHEAD, load));
    }

    /** For an entry that was far ahead when it was queued, and that a reader has now nearly reached. */
    void hasten(EntryKey key) {
        Load load = loading.get(key);
        if (load != null && !load.begun.get() && !load.hastened.getAndSet(true)) {
            threads.execute(new Turn(System.nanoTime(), load));
        }
    }

    /** Completes when the attempt to load the entry ends. Null if there is none. */
    @Nullable
    CompletableFuture<Void> loadOf(EntryKey key) {
        Load load = loading.get(key);
        return load == null ? null : load.ended;
    }

    /** Whether so much is queued that the disk must have stopped. */
    boolean isSwamped() {
        return loading.size() > 100_000;
    }

    /** Waits for the reads that have begun, since the store is closed next. */
    @Override
    public void close() {
        threads.shutdown();
        threads.getQueue().clear();
        var unused = Uninterruptibles.awaitTerminationUninterruptibly(threads, 30, TimeUnit.SECONDS);
    }

    private void read(EntrySpan span) {
        try (EntryCache.Loan room = cache.reserve(span.bytes())) {
            store.read(span, room.bytes, bytes -> LockSupport.parkNanos(pace.admit(bytes, System.nanoTime())));
            for (FileLocation place : span.places()) {
                ByteBuf stored = span.entry(place, room.bytes);
                ByteBuf payload = stored == null ? null : cutter.check(place, stored);
                if (payload != null) {
                    room.publish(keyOf(place), payload.nioBuffer().slice());
                }
            }
        } catch (IOException e) {
            LOG.debug("can't read ahead", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static EntryKey keyOf(FileLocation place) {
        return new EntryKey(place.ledgerId(), place.id());
    }
}
