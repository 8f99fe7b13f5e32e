package io.cleave.server.log.builtin.disk;

import io.cleave.core.metrics.LatencyTotal;
import io.cleave.server.net.Sockets;
import io.cleave.server.process.FailStop;
import io.cleave.server.util.Alarm;
import io.cleave.server.util.HangDetector;
import io.cleave.server.util.Timers;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one thread that writes a bookie's disk. Between syncs it serves the writers' sockets. Whatever arrives during one sync shares the next. After any failure it
 * stops for good, since a sync that is tried again may report success for pages that the kernel has thrown away.
 */
public final class Syncer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Syncer.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration TIMEOUT_AT_CLOSE = Duration.ofSeconds(30);

    private static final Duration HANGS_AFTER = Duration.ofSeconds(5);
    private static final Duration FAILED_AFTER = Duration.ofSeconds(60);

    private static final int MAX_ENTRIES_AT_ONCE = 256;

    /** So that the number of queued entries is bounded too. */
    private static final int MIN_CHARGE_BYTES = 1024;

    interface Sink {
        void store(List<ByteBuf> entries) throws IOException;
    }

    private record Queued(ByteBuf entry, Runnable stored) {
        long charge() {
            return Math.max(MIN_CHARGE_BYTES, entry.readableBytes());
        }
    }

    final LatencyTotal latency = new LatencyTotal();

    private final Sink sink;
    private final long maxQueuedBytes;
    private final LongSupplier nanos;
    private final HangDetector hangDetector = new HangDetector();
    private final EventLoop thread = Sockets.thread("bookie-sync", true);
    private final Runnable turn = FailStop.guarded(this::takeTurn);

    // Only for the thread.
    private final SyncSchedule schedule = new SyncSchedule(System.nanoTime());
    private final Alarm endOfPatience = new Alarm(Timers.on(thread), this::askForTurn);

    // Guarded by this.
    private final Queue<Queued> queue = new ArrayDeque<>();
    private long queuedBytes;
    private long accepted;
    private long stored;
    private boolean turnDue;
    private volatile boolean running = true;

    Syncer(Sink sink, long maxQueuedBytes) {
        this(sink, maxQueuedBytes, System::nanoTime);
    }

    Syncer(Sink sink, long maxQueuedBytes, LongSupplier nanos) {
        this.nanos = nanos;
        this.sink = sink;
        this.maxQueuedBytes = maxQueuedBytes;
    }

    /** Whoever offers entries on this thread wakes nobody, and is called back on it. */
    public EventLoop thread() {
        return thread;
    }

    /** The {@link #thread} can't wait for room in the queue, so it calls this before each entry that it offers. */
    public void makeRoom() {
        while (running && isFull()) {
            storeBatch();
        }
    }

    /** A disk that hangs counts as failed, or its copies would go on counting as whole. That takes being asked every second or two. */
    boolean isRunning() {
        return running && hangDetector.waited(nanos.getAsLong()).compareTo(FAILED_AFTER) < 0;
    }

    /** How long the sync that is under way has taken. */
    Duration syncingFor() {
        return hangDetector.waited(nanos.getAsLong());
    }

    boolean hangs() {
        return syncingFor().compareTo(HANGS_AFTER) >= 0;
    }

    synchronized boolean offer(ByteBuf entry, Runnable whenStored) throws InterruptedException {
        if (!(thread.inEventLoop() || await(() -> !isFull())) || !running) {
            return false;
        }
        Queued queued = new Queued(entry.retain(), whenStored);
        queue.add(queued);
        queuedBytes += queued.charge();
        accepted++;
        long patience = thread.inEventLoop()
                ? schedule.patienceNanos(entry.getLong(entry.readerIndex()), System.nanoTime())
                : 0;
        if (patience == 0) {
            askForTurn();
        } else if (queue.size() == 1) {
            endOfPatience.set(System.nanoTime() + patience);
        }
        return true;
    }

    private synchronized void askForTurn() {
        if (!turnDue && running) {
            turnDue = true;
            thread.execute(turn);
        }
    }

    synchronized long accepted() {
        return accepted;
    }

    synchronized boolean awaitStored(long entries) throws InterruptedException {
        return await(() -> stored >= entries);
    }

    /** Stores what it has accepted first. */
    @Override
    public void close() throws IOException {
        stop();
        if (!thread.isShuttingDown()) {
            thread.execute(() -> {
                while (hasQueued()) {
                    storeBatch();
                }
            });
        }
        if (!thread.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly(TIMEOUT_AT_CLOSE.toMillis())) {
            throw new IOException("the bookie's disk doesn't answer");
        }
    }

    private void takeTurn() {
        endOfPatience.set(Alarm.NEVER);
        storeBatch();
        synchronized (this) {
            turnDue = running && hasQueued();
            if (turnDue) {
                // Unlike a plain task, this lets the sockets be served first.
                thread.schedule(turn, 0, TimeUnit.NANOSECONDS);
            }
        }
    }

    private void storeBatch() {
        List<Queued> batch = take();
        boolean sound = false;
        try {
            if (!batch.isEmpty()) {
                store(batch);
            }
            sound = true;
        } catch (IOException | RuntimeException e) {
            LOG.error("the bookie can't write its disk, and stops", e);
        } finally {
            if (!sound) {
                stop();
                dropQueued();
            }
        }
    }

    private synchronized boolean isFull() {
        return queuedBytes >= maxQueuedBytes;
    }

    private synchronized boolean hasQueued() {
        return !queue.isEmpty();
    }

    private void store(List<Queued> batch) throws IOException {
        List<ByteBuf> entries = new ArrayList<>(batch.size());
        long charge = 0;
        for (Queued queued : batch) {
            entries.add(queued.entry());
            charge += queued.charge();
        }
        try {
            long startNanos = nanos.getAsLong();
            hangDetector.writeBegan(startNanos);
            sink.store(entries);
            hangDetector.writeEnded();
            latency.record(nanos.getAsLong() - startNanos, 1);
            countStored(batch.size(), charge);
            batch.forEach(queued -> queued.stored().run());
        } finally {
            entries.forEach(ByteBuf::release);
        }
    }

    private synchronized List<Queued> take() {
        List<Queued> batch = new ArrayList<>();
        while (!queue.isEmpty() && batch.size() < MAX_ENTRIES_AT_ONCE) {
            batch.add(queue.remove());
        }
        return batch;
    }

    private synchronized void countStored(int entries, long charge) {
        stored += entries;
        queuedBytes -= charge;
        notifyAll();
    }

    private synchronized void stop() {
        running = false;
        notifyAll();
    }

    private synchronized void dropQueued() {
        queue.forEach(queued -> queued.entry().release());
        queue.clear();
    }

    private synchronized boolean await(BooleanSupplier condition) throws InterruptedException {
        long deadline = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            long left = deadline - System.nanoTime();
            if (left <= 0 || !running) {
                return false;
            }
            TimeUnit.NANOSECONDS.timedWait(this, left);
        }
        return true;
    }
}
