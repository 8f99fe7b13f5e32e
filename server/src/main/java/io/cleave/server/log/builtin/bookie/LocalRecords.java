package io.cleave.server.log.builtin.bookie;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cleave.server.log.builtin.disk.EntryStore;
import io.cleave.server.log.builtin.disk.FileLocation;
import io.cleave.server.log.builtin.disk.ReadAheadBuffer;
import io.cleave.server.log.builtin.wire.LogResources;
import io.cleave.server.log.builtin.wire.RecordOrder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Serves orders for records from this process's bookie, to its own node and to others. Thread-safe. */
public final class LocalRecords implements AutoCloseable {
    /** Of all unfinished orders together. Their readers give up on a disk that hangs, but the orders stay. */
    private static final int MAX_RECORDS = 1 << 21;

    private static final int LEAST_COST = 256;

    /** For one order of whole entries. Large ones are better read singly, at a pace that suits the link. */
    private static final int ENTRY_BYTES_FROM_DISK = 4 << 20;

    private final Semaphore room = new Semaphore(MAX_RECORDS);
    private final ThreadPoolExecutor threads;
    private final DiskPass.Parts parts;
    private final FreshEntries fresh;

    LocalRecords(EntryStore store, RecordCutter cutter, FreshEntries fresh, LogResources budget) {
        this.fresh = fresh;
        threads = new ThreadPoolExecutor(
                2 * budget.threads(),
                2 * budget.threads(),
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("bookie-records", true),
                new ThreadPoolExecutor.DiscardPolicy());
        threads.allowCoreThreadTimeOut(true);
        EntryCache cache = new EntryCache(budget.cacheBytes());
        parts = new DiskPass.Parts(
                store, cutter, cache, new Prefetcher(store, cutter, cache, 2 * budget.threads()), threads);
    }

    public void serve(RecordOrder order, RecordOrder.Delivery delivery) {
        int cost = Math.max(LEAST_COST, order.size());
        if (!threads.isShutdown() && room.tryAcquire(cost)) {
            Runnable finished = () -> room.release(cost);
            threads.execute(
                    order.isForEntries()
                            ? () -> serveEntries(order, delivery, finished)
                            : new DiskPass(parts, order, delivery, finished));
        } else {
            delivery.ended(RecordOrder.End.UNAVAILABLE);
        }
    }

    private void serveEntries(RecordOrder order, RecordOrder.Delivery delivery, Runnable finished) {
        finished.run();
        long[] bytesLeft = {ENTRY_BYTES_FROM_DISK};
        try (ReadAheadBuffer visit = parts.store().beginVisit()) {
            fresh.serve(order, delivery, key -> {
                try {
                    FileLocation place =
                            parts.store().find(key.ledgerId(), key.entry()).orElse(null);
                    bytesLeft[0] -= place == null ? 0 : place.length();
                    return place == null || bytesLeft[0] < 0
                            ? RecordOrder.End.LACKING
                            : FreshEntries.deliver(key, parts.store().read(visit, place), delivery);
                } catch (IOException | RuntimeException e) {
                    return RecordOrder.End.LACKING;
                }
            });
        }
    }

    /** Waits for the reads that have begun, since the store is closed next. */
    @Override
    public void close() {
        threads.shutdown();
        threads.getQueue().clear();
        var unused = Uninterruptibles.awaitTerminationUninterruptibly(threads, 30, TimeUnit.SECONDS);
        parts.prefetcher().close();
        fresh.close();
    }
}
