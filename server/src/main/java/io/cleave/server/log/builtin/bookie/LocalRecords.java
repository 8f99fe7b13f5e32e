package io.cleave.server.log.builtin.bookie;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cleave.server.log.builtin.disk.EntryStore;
import io.cleave.server.log.builtin.wire.LogResources;
import io.cleave.server.log.builtin.wire.RecordOrder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Serves orders for records from this process's bookie, to its own node and to others. Thread-safe. */
public final class LocalRecords implements AutoCloseable {
    /** Of all unfinished orders together. Their readers give up on a disk that hangs, but the orders stay. */
    private static final int MAX_RECORDS = 1 << 21;

    private static final int LEAST_COST = 256;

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
            Runnable fromMemory = () -> {
                finished.run();
                fresh.serve(order, delivery);
            };
            threads.execute(order.isForFreshEntries() ? fromMemory : new DiskPass(parts, order, delivery, finished));
        } else {
            delivery.ended(RecordOrder.End.UNAVAILABLE);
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
